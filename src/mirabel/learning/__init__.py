"""Models, local training, aggregation, update encoding and validation. No I/O and no clock."""
