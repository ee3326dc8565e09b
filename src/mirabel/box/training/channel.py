"""The transport between the agent and the trainer. Neither ever blocks on the other.

The supervisor creates the channel before it forks, so it outlives a restart of either process. The
agent repeats the whole job regularly, so a lost message or a new trainer needs no
handshake. An update travels as a memory file descriptor: one system call delivers it, however
little CPU time the trainer gets afterwards.

After each step the trainer also overwrites the older of two snapshot files, which wakes nobody. If
it is stopped or killed during that write, the other file has the step before.
"""

import contextlib
import errno
import math
import mmap
import os
import select
import socket
import struct

import msgspec
import numpy as np

from mirabel.box.training.messages import (
    Checkpoint,
    CheckpointHeader,
    Snapshot,
    SnapshotHeader,
    TrainerMessage,
    TrainingJob,
)
from mirabel.common.memory_files import create_memory_file
from mirabel.learning.variants.trials import TrialResult

_MESSAGE_BYTES_MAX = 1 << 16
# A snapshot file's sequence number, which is 0 during a write, and the sizes of its two parts.
_SNAPSHOT_PREFIX = struct.Struct("qqq")
_SNAPSHOT_READ_COUNT_MAX = 10


class TrainerChannel:
    def __init__(self) -> None:
        self.agent_socket, self._trainer_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.agent_socket.setblocking(False)
        self._trainer_socket.setblocking(False)
        self._snapshot_descriptors = [create_memory_file("snapshot") for _ in range(2)]

    def close(self) -> None:
        self.agent_socket.close()
        self._trainer_socket.close()
        while self._snapshot_descriptors:
            os.close(self._snapshot_descriptors.pop())

    def _list_snapshots(self) -> list[tuple[int, ...]]:
        """Return each file's prefix and descriptor, oldest first."""
        size = _SNAPSHOT_PREFIX.size
        return sorted(
            (*_SNAPSHOT_PREFIX.unpack(os.pread(item, size, 0).ljust(size, b"\0")), item)
            for item in self._snapshot_descriptors
        )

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

    def read_snapshot(self) -> Snapshot | None:
        """Return a copy of the newest complete snapshot, which may be of an earlier job."""
        for _ in range(_SNAPSHOT_READ_COUNT_MAX):
            newest = self._list_snapshots()[-1]
            _, parameter_bytes, header_bytes, descriptor = newest
            if header_bytes == 0:
                break
            parameters, header = np.empty(parameter_bytes // 4, np.float32), bytearray(header_bytes)
            os.preadv(descriptor, [parameters.data, header], _SNAPSHOT_PREFIX.size)
            if newest in self._list_snapshots():
                return Snapshot(msgspec.msgpack.decode(header, type=SnapshotHeader), parameters)
        return None

    # Called in the trainer.

    def write_snapshot(self, snapshot: Snapshot) -> None:
        (*_, descriptor), (sequence, *_) = self._list_snapshots()
        parameters, header = snapshot.parameters, msgspec.msgpack.encode(snapshot.header)
        os.pwrite(descriptor, bytes(_SNAPSHOT_PREFIX.size), 0)
        byte_count = os.pwritev(descriptor, [parameters.data, header], _SNAPSHOT_PREFIX.size)
        if byte_count == parameters.nbytes + len(header):
            prefix = _SNAPSHOT_PREFIX.pack(sequence + 1, parameters.nbytes, len(header))
            os.pwrite(descriptor, prefix, 0)

    def clear_snapshots(self) -> None:
        """Write an empty one. A reused sequence number would hide a write from `read_snapshot`."""
        (*_, descriptor), (sequence, *_) = self._list_snapshots()
        os.pwrite(descriptor, _SNAPSHOT_PREFIX.pack(sequence + 1, 0, 0), 0)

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
