"""The files in the data directory of a box."""
