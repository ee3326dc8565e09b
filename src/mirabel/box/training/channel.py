"""Messages between the agent and the trainer. Neither ever blocks on the other.

The supervisor creates the channel before it forks, so it outlives a restart of either process. The
agent repeats the whole assignment regularly, so a lost message or a new trainer needs no
handshake. An update travels as a memory file descriptor: one system call delivers it, however
little CPU time the trainer gets afterwards.
"""

import contextlib
import ctypes
import mmap
import os
import select
import socket
from typing import NamedTuple

import msgspec

from mirabel.common.files import Bytes
from mirabel.scheduling.demand import TaskGuidance

_MESSAGE_BYTES_MAX = 1 << 14
_libc = ctypes.CDLL(None, use_errno=True)


class RoundKey(NamedTuple):
    round: int
    base_version: int


class Assignment(msgspec.Struct, frozen=True, array_like=True):
    key: RoundKey
    base_path: str
    guidance: TaskGuidance
    stop_time_s: float  # on the monotonic clock
    compress: bool


class CheckpointHeader(msgspec.Struct, frozen=True, array_like=True):
    key: RoundKey
    is_final: bool
    is_step_pending: bool  # the learner had work for which no idle units were left


class Checkpoint(NamedTuple):
    header: CheckpointHeader
    payload: Bytes | None  # `None` if nothing is worth sending


class TrainerChannel:
    def __init__(self) -> None:
        self.agent_socket, self._trainer_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.agent_socket.setblocking(False)
        self._trainer_socket.setblocking(False)

    def close(self) -> None:
        self.agent_socket.close()
        self._trainer_socket.close()

    # Called in the agent.

    def send_assignment(self, assignment: Assignment | None) -> None:
        """Wake the trainer. With `None` it stops training."""
        with contextlib.suppress(BlockingIOError):
            self.agent_socket.send(msgspec.msgpack.encode(assignment))

    def receive_checkpoint(self) -> Checkpoint | None:
        try:
            message, descriptors, _, _ = socket.recv_fds(self.agent_socket, _MESSAGE_BYTES_MAX, 1)
        except BlockingIOError:
            return None
        payload = None
        for descriptor in descriptors:
            payload = memoryview(mmap.mmap(descriptor, 0, prot=mmap.PROT_READ))
            os.close(descriptor)
        return Checkpoint(_header_decoder.decode(message), payload)

    # Called in the trainer.

    def wait_for_assignment(self, timeout_s: float | None) -> bool:
        poller = select.poll()
        poller.register(self._trainer_socket, select.POLLIN)
        return bool(poller.poll(None if timeout_s is None else 1000 * max(timeout_s, 0.0)))

    def receive_assignment(self) -> Assignment | None:
        """Return the newest assignment. Call it after `wait_for_assignment` has returned true."""
        message = self._trainer_socket.recv(_MESSAGE_BYTES_MAX)
        with contextlib.suppress(BlockingIOError):
            while True:
                message = self._trainer_socket.recv(_MESSAGE_BYTES_MAX)
        return _assignment_decoder.decode(message)

    def send_checkpoint(self, checkpoint: Checkpoint) -> None:
        message = msgspec.msgpack.encode(checkpoint.header)
        with (
            os.fdopen(_create_memory_file(), "wb") as file,
            contextlib.suppress(BlockingIOError),
        ):
            file.write(checkpoint.payload or b"")
            file.flush()
            descriptors = [file.fileno()] if checkpoint.payload else []
            socket.send_fds(self._trainer_socket, [message], descriptors)


def _create_memory_file() -> int:
    # Some Python builds, such as conda-forge's, lack `os.memfd_create`.
    descriptor: int = _libc.memfd_create(b"update", 0)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), "memfd_create failed")
    return descriptor


_header_decoder = msgspec.msgpack.Decoder(CheckpointHeader)
_assignment_decoder: msgspec.msgpack.Decoder[Assignment | None] = msgspec.msgpack.Decoder(
    Assignment | None
)
