"""Delays between retries."""

import random
from collections.abc import Callable, Iterator


def generate_backoffs(
    first_s: float, last_s: float, draw_fraction: Callable[[], float] = random.random
) -> Iterator[float]:
    """Yield delays that double from `first_s` to `last_s`, each with 50% jitter."""
    while True:
        yield first_s * (0.5 + draw_fraction())
        first_s = min(2 * first_s, last_s)
