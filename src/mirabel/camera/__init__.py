"""`mirabel camera`: a client that sends a video to a box. It needs the `camera` extra."""
