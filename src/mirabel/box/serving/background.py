"""Threads for the work that may block, so that the event loop never does."""

import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any, TypeVar

from mirabel.box.serving.priority import (
    SERVER_REAL_TIME_PRIORITY,
    is_real_time,
    lower_priority,
    set_real_time_level,
)

T = TypeVar("T")

# A starved thread gets one turn in each interval. The margin of every server covers it.
_STARVATION_INTERVAL_S, _TURN_S = 0.1, 0.015


class BackgroundWorker:
    """One thread, which writes to the eventfd `wake_descriptor` whenever a result is set."""

    def __init__(self, wake_descriptor: int, niceness: int = 0) -> None:
        """`niceness` is added to that of the calling thread."""
        self._wake_descriptor = wake_descriptor
        self._cpu_clock_id: int | None = None
        self._thread_id = 0
        self._executor = ThreadPoolExecutor(1, "", self._initialize_thread, (niceness,))

    def submit(self, function: Callable[[], T]) -> Future[T]:
        future = self._executor.submit(function)
        future.add_done_callback(lambda _: os.eventfd_write(self._wake_descriptor, 1))
        return future

    def prevent_starvation(self, future: Future[Any]) -> None:
        """Wait for `future`, and raise the thread above the servers whenever it is starved.

        Real-time levels are strict, so it otherwise runs only while they leave a core idle.
        """
        if not is_real_time():
            return
        set_real_time_level(0, SERVER_REAL_TIME_PRIORITY + 2)  # to end each turn on time
        cpu_s = self._read_cpu_time()
        while not wait([future], _STARVATION_INTERVAL_S).done:
            if self._thread_id and self._read_cpu_time() - cpu_s < _TURN_S / 2:
                set_real_time_level(self._thread_id, SERVER_REAL_TIME_PRIORITY + 1)
                wait([future], _TURN_S)
                set_real_time_level(self._thread_id, SERVER_REAL_TIME_PRIORITY - 1)
            cpu_s = self._read_cpu_time()
        set_real_time_level(0, SERVER_REAL_TIME_PRIORITY)

    def _read_cpu_time(self) -> float:
        return 0.0 if self._cpu_clock_id is None else time.clock_gettime(self._cpu_clock_id)

    def _initialize_thread(self, niceness: int) -> None:
        self._cpu_clock_id = time.pthread_getcpuclockid(threading.get_ident())
        self._thread_id = threading.get_native_id()
        lower_priority(niceness)
