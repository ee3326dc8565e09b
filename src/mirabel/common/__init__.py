"""Errors, files, logs and process utilities that every other package uses."""
