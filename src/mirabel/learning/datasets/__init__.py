"""Readers of users' datasets and images."""
