"""When a round closes, which replica closes it, and the order of operator commands."""
