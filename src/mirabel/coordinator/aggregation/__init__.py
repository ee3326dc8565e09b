"""The weighted sums of a round's updates, and the next model that they produce."""
