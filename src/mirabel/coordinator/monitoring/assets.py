"""The static files and the series encoding that the dashboard and report.html share."""

from functools import cache
from importlib.resources import files
from typing import Any

import numpy as np
from numpy.typing import ArrayLike


@cache
def read_asset(name: str) -> str:
    return files(__package__).joinpath("static", name).read_text(encoding="utf-8")


def encode_series(numerators: ArrayLike, denominators: ArrayLike = 1) -> Any:
    """Divide arrays whose first axis is time, and return lists whose last axis is time.

    0 / 0 is NaN, which msgspec encodes as null and charts.js draws as a gap.
    """
    with np.errstate(divide="ignore", invalid="ignore"):
        return np.true_divide(numerators, denominators).round(5).T.tolist()
