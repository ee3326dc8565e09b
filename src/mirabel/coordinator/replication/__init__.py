"""What the replicas know of each other: heartbeats, health and signed versions."""
