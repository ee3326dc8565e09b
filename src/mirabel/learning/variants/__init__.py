"""The variants' lifecycle on the coordinator, and the choice among them on a box."""
