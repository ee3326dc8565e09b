"""Fleet telemetry, Prometheus metrics and the dashboard. Nothing here affects a decision."""
