"""Labelled images for scenarios: sources, drifts, request pools and version 1."""
