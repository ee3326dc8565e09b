"""The transport between the agent and the trainer. Neither ever blocks on the other.

The supervisor creates the channel before it forks, so it outlives a restart of either process. The
agent repeats the whole job regularly, so a lost message or a new trainer needs no
handshake. An update travels as a memory file descriptor: one system call delivers it, however
little CPU time the trainer gets afterwards.
"""

import contextlib
import errno
import math
import mmap
import os
import select
import socket

import msgspec

from mirabel.box.memory_files import create_memory_file
from mirabel.box.training.messages import (
    Checkpoint,
    CheckpointHeader,
    TrainerMessage,
    TrainingJob,
)
from mirabel.learning.variants.trials import TrialResult

_MESSAGE_BYTES_MAX = 1 << 14


class TrainerChannel:
    def __init__(self) -> None:
        self.agent_socket, self._trainer_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.agent_socket.setblocking(False)
        self._trainer_socket.setblocking(False)

    def close(self) -> None:
        self.agent_socket.close()
        self._trainer_socket.close()

    # Called in the agent.

    def send_job(self, job: TrainingJob | None) -> None:
        """Wake the trainer. With `None` it stops."""
        with contextlib.suppress(BlockingIOError):
            self.agent_socket.send(msgspec.msgpack.encode(job))

    def receive_message(self) -> TrainerMessage | None:
        try:
            content, descriptors, flags, _ = socket.recv_fds(
                self.agent_socket, _MESSAGE_BYTES_MAX, 1
            )
        except BlockingIOError:
            return None
        if flags & socket.MSG_CTRUNC:
            raise OSError(errno.EMFILE, "no descriptor is free for the trainer's checkpoint")
        payload = None
        for descriptor in descriptors:
            try:
                payload = memoryview(mmap.mmap(descriptor, 0, prot=mmap.PROT_READ))
            finally:
                os.close(descriptor)
        header = _header_decoder.decode(content)
        return header if isinstance(header, TrialResult) else Checkpoint(header, payload)

    # Called in the trainer.

    def wait_for_job(self, timeout_s: float) -> bool:
        poller = select.poll()
        poller.register(self._trainer_socket, select.POLLIN)
        return bool(poller.poll(None if timeout_s == math.inf else 1000 * max(timeout_s, 0.0)))

    def receive_job(self) -> TrainingJob | None:
        """Return the newest job. Call it after `wait_for_job` has returned true."""
        content = self._trainer_socket.recv(_MESSAGE_BYTES_MAX)
        with contextlib.suppress(BlockingIOError):
            while True:
                content = self._trainer_socket.recv(_MESSAGE_BYTES_MAX)
        return _job_decoder.decode(content)

    def send_message(self, message: TrainerMessage) -> None:
        header, payload = message if isinstance(message, Checkpoint) else (message, None)
        with (
            os.fdopen(create_memory_file("update"), "wb") as file,
            contextlib.suppress(BlockingIOError),
        ):
            file.write(payload or b"")
            file.flush()
            descriptors = [file.fileno()] if payload else []
            socket.send_fds(self._trainer_socket, [msgspec.msgpack.encode(header)], descriptors)


_header_decoder: msgspec.msgpack.Decoder[CheckpointHeader | TrialResult] = msgspec.msgpack.Decoder(
    CheckpointHeader | TrialResult
)
_job_decoder: msgspec.msgpack.Decoder[TrainingJob | None] = msgspec.msgpack.Decoder(
    TrainingJob | None
)
