"""Staged rollouts: their members, the evidence about a canary, and the decisions."""
