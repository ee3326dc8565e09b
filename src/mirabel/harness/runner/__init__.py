"""Plays a scenario against a real cluster and records its history."""
