"""Scenarios, load generation, fault injection, promise checks, simulation and reports."""
