"""A seeded simulation of the replicated store, in virtual time."""
