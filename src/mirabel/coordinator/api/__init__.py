"""The HTTP endpoints for boxes, operators and other replicas."""
