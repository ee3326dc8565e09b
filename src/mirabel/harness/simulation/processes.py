"""Forked worker processes that exchange MessagePack messages with their parent."""

import contextlib
import os
import signal
from collections.abc import Callable, Iterator, Sequence
from multiprocessing import connection
from typing import Any, TypeVar

import msgspec

from mirabel.common.errors import InputError, OperationError
from mirabel.common.processes import fork_process

T = TypeVar("T")


class Channel:
    """One end of a socket pair."""

    def __init__(self, endpoint: "connection.Connection[Any, Any]") -> None:
        self.endpoint = endpoint

    def send(self, message: object) -> None:
        self.endpoint.send_bytes(msgspec.msgpack.encode((None, message)))

    def send_error(self, error: InputError) -> None:
        self.endpoint.send_bytes(msgspec.msgpack.encode((str(error), None)))

    def receive(self, message_type: type[T]) -> T:
        try:
            content = self.endpoint.recv_bytes()
        except (EOFError, ConnectionError):
            raise OperationError("a simulation process exited; memory may have run out") from None
        error, message = msgspec.msgpack.decode(content, type=tuple[str | None, msgspec.Raw])
        if error is not None:
            raise InputError(error)
        return msgspec.msgpack.decode(message, type=message_type)


def count_available_cores() -> int:
    return len(os.sched_getaffinity(0))


@contextlib.contextmanager
def start_worker(target: Callable[[Channel], None]) -> Iterator[Channel]:
    """Run `target` in a child. Leaving the context kills it, so first receive its last message."""
    parent_endpoint, child_endpoint = connection.Pipe()

    def run_target() -> None:
        channel = Channel(child_endpoint)
        try:
            target(channel)
        except InputError as error:
            channel.send_error(error)

    with child_endpoint:
        pid = fork_process(run_target)
    try:
        yield Channel(parent_endpoint)
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        parent_endpoint.close()


def run_in_processes(
    jobs: Sequence[Callable[[], T]], result_type: type[T], process_count: int
) -> Iterator[tuple[int, T]]:
    """Run each job in its own process, and yield its index and result as it finishes."""
    waiting = list(enumerate(jobs))[::-1]
    running: dict[object, tuple[int, Channel, contextlib.ExitStack]] = {}
    with contextlib.ExitStack() as all_workers:
        while waiting or running:
            while waiting and len(running) < process_count:
                index, job = waiting.pop()
                worker = all_workers.enter_context(contextlib.ExitStack())
                channel = worker.enter_context(start_worker(_send_result_of(job)))
                running[channel.endpoint] = (index, channel, worker)
            for endpoint in connection.wait([entry[1].endpoint for entry in running.values()]):
                index, channel, worker = running.pop(endpoint)
                with worker:
                    result = channel.receive(result_type)
                yield index, result


def _send_result_of(job: Callable[[], object]) -> Callable[[Channel], None]:
    return lambda channel: channel.send(job())
