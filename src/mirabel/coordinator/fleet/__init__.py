"""The boxes as a coordinator sees them: access, inventory and guidance."""
