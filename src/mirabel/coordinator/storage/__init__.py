"""What a replica keeps on its own disk: uploads, fences, models and manifests."""
