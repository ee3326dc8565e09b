"""Benchmarks of the coordinators. Run each from the repository's root with `python -m`."""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
