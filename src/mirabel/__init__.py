"""Deadline-aware inference and demand-weighted federated learning for vehicle fleets."""
