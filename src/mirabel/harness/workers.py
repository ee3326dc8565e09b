"""Forked worker processes of a run, which report readiness and failure to their parent."""

import os
import signal
from collections.abc import Callable
from typing import Self

from mirabel.common.errors import InputError, OperationError
from mirabel.common.processes import fork_process

_READY = b"\n"


class Workers:
    """A context manager that kills the workers on exit. They also die with their parent."""

    def __init__(self) -> None:
        self._running: dict[int, tuple[str, int]] = {}  # by pid: the name and a pipe from it

    def fork_worker(self, name: str, prepare: Callable[[], Callable[[], object]]) -> None:
        """In a child, call `prepare` and then its result. Fork before starting any thread."""
        reader, writer = os.pipe()

        def run_worker() -> None:
            signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent decides when to stop
            try:
                run = prepare()
                os.write(writer, _READY)
                run()
            except (InputError, OperationError, OSError) as error:
                os.write(writer, str(error).encode())
                os._exit(1)

        self._running[fork_process(run_worker)] = (name, reader)
        os.close(writer)

    def wait_until_ready(self) -> None:
        for name, reader in self._running.values():
            if (first_byte := os.read(reader, 1)) != _READY:
                raise _create_failure(name, first_byte + os.read(reader, 4096))

    def count_running(self) -> int:
        """Reap the workers that have finished. Raise an `OperationError` if one failed."""
        for pid in list(self._running):
            finished_pid, status = os.waitpid(pid, os.WNOHANG)
            if finished_pid:
                name, reader = self._running.pop(pid)
                with os.fdopen(reader, "rb") as pipe:
                    if status != 0:
                        raise _create_failure(name, pipe.read())
        return len(self._running)

    def list_pids(self) -> list[int]:
        return list(self._running)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for pid, (_name, reader) in self._running.items():
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
            os.close(reader)
        self._running.clear()


def _create_failure(name: str, message: bytes) -> OperationError:
    return OperationError(f"{name} failed: {message.decode() or 'it exited unexpectedly'}")
