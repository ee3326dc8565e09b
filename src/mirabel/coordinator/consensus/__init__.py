"""The metadata store, and the procedure by which a replica safely joins it."""
