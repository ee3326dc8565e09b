"""Run a blocking function in a thread without blocking the event loop."""

import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")


def run_in_background(function: Callable[[], T], wake_descriptor: int) -> Future[T]:
    """Start `function`, and write to the eventfd `wake_descriptor` once the result is set.

    The thread ends with the function, so an idle server has one thread.
    """
    future: Future[T] = Future()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)
        os.eventfd_write(wake_descriptor, 1)

    threading.Thread(target=run_function, daemon=True).start()
    return future
