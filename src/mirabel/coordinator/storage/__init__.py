"""What a replica keeps on its own disk: the spool, models and manifests."""
