"""The fleet in virtual time, driven by the scheduling and learning code of the product."""
