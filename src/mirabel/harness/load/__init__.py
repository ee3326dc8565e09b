"""The open-loop load generator: one process for each shard of the boxes."""
