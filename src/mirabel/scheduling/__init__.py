"""Admission, batching, metering and task weights. No I/O and no clock."""
