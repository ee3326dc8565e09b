"""The process that trains, at idle priority."""
