"""The process that does all of the coordinator traffic, hashing and fsync of a box."""
