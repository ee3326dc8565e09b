"""Makes a model file from a user's dataset and weights."""
