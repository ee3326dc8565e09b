"""A coordinator replica: uploads, rounds, replication, metadata and the dashboard."""
