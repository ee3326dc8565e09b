"""Gradient training: a box's local learner and its optimisers, and central training."""
