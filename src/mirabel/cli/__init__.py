"""The `mirabel` command."""
