"""What boxes and coordinators exchange: updates, deltas and the table of variants."""
