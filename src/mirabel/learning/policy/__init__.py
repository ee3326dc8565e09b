"""The named policies and their learning settings."""
