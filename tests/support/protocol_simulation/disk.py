"""A disk with a volatile cache. A crash can interrupt a write at any block."""

import errno

from mirabel.coordinator.storage.buffers import BLOCK_BYTES
from mirabel.coordinator.storage.segments import pad_size


class SimulatedDisk:
    """`reach_step(label)` may inject a fault. If it returns true, the write stops there."""

    def __init__(self, random, reach_step=lambda label: None):
        self._random = random
        self._reach_step = reach_step
        self.cached = {}
        self.durable = {}

    def list_files(self):
        return {name: len(content) for name, content in self.cached.items()}

    def read_file(self, name):
        if name not in self.cached:
            raise FileNotFoundError(errno.ENOENT, "No such file or directory", name)
        return self.cached[name]

    def read_blocks(self, name, offset, size):
        return self.read_file(name)[offset : offset + size]

    def replace_file(self, name, content):
        self._check_step("create")
        self._check_step("rename", lambda: self.cached.update({name: bytes(content)}))
        self.durable[name] = self.cached[name]
        self._check_step("synced")

    def remove_file(self, name):
        self.cached.pop(name, None)

    def write_blocks(self, name, offset, chunks):
        old = (self.read_file(name) if offset else b"").ljust(offset, b"\0")
        data = b"".join(bytes(chunk).ljust(pad_size(len(chunk)), b"\0") for chunk in chunks)
        new = old[:offset] + data + old[offset + len(data) :]
        self._check_step("write", lambda: self.cached.update({name: self._mix_blocks(old, new)}))
        self._check_step("fsync", lambda: self.cached.update({name: new}))
        self.durable[name] = new
        self._check_step("synced")

    def sync_files(self, names):
        self.durable = dict(self.cached)

    def lose_power(self):
        """Keep an arbitrary part of what was not synced."""
        for name in list(self.durable | self.cached):
            old, new = self.durable.get(name), self.cached.get(name)
            if old is new or self._random.random() < 0.7:
                continue
            if new is None:
                del self.durable[name]
            else:
                is_segment = name.endswith(".segment")
                self.durable[name] = self._mix_blocks(old or b"", new) if is_segment else new
        self.cached = dict(self.durable)

    def replace_contents(self, files):
        self.cached, self.durable = dict(files), dict(files)

    def corrupt_byte(self, name, index):
        content = bytearray(self.cached[name])
        content[index] ^= 0xFF
        self.cached[name] = self.durable[name] = bytes(content)

    def _check_step(self, label, apply_effect=lambda: None):
        apply_effect()
        if self._reach_step(label):
            raise OSError(errno.ENOSPC, "No space left on device")

    def _mix_blocks(self, old, new):
        versions = (old.ljust(len(new), b"\0"), new)
        return b"".join(
            self._random.choice(versions)[start : start + BLOCK_BYTES]
            for start in range(0, len(new), BLOCK_BYTES)
        )
