"""The progress of a command's long steps, on standard error, whether or not it is a terminal."""

import contextlib
import sys
import time
from collections.abc import Callable, Collection, Iterator
from typing import TypeVar

T = TypeVar("T")

_TERMINAL_INTERVAL_S = 0.2
_LOG_INTERVAL_S = 5.0
_ERASE_LINE = "\r\x1b[K"


def print_step(description: str) -> None:
    print(description, file=sys.stderr, flush=True)


@contextlib.contextmanager
def report_progress(description: str, total: float) -> Iterator[Callable[[float], None]]:
    """Yield a function that takes the amount just completed. A short step prints nothing.

    A terminal's line is overwritten, and a log gets a new one every few seconds. No thread runs,
    so the caller may fork.
    """
    is_terminal = sys.stderr.isatty()
    interval_s = _TERMINAL_INTERVAL_S if is_terminal else _LOG_INTERVAL_S
    started_at_s = printed_at_s = time.monotonic()
    completed = 0.0

    def print_line(suffix: str) -> None:
        line = f"{description}: {completed:,.0f} of {total:,.0f}{suffix}"
        sys.stderr.write(_ERASE_LINE + line if is_terminal else line + "\n")
        sys.stderr.flush()

    def advance(amount: float) -> None:
        nonlocal completed, printed_at_s
        completed = min(completed + amount, total)
        if (now_s := time.monotonic()) >= printed_at_s + interval_s and completed:
            printed_at_s = now_s
            print_line(
                f", {_format_duration((now_s - started_at_s) * (total / completed - 1))} left"
            )

    try:
        yield advance
    finally:
        if printed_at_s != started_at_s:
            print_line(f" in {_format_duration(time.monotonic() - started_at_s)}")
            sys.stderr.write("\n" if is_terminal else "")


def track_progress(description: str, items: Collection[T]) -> Iterator[T]:
    with report_progress(description, len(items)) as advance:
        for item in items:
            yield item
            advance(1)


def _format_duration(duration_s: float) -> str:
    return f"{duration_s:.0f} s" if duration_s < 120 else f"{duration_s / 60:.0f} min"
