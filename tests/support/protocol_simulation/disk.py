"""A disk with a volatile cache. A crash can interrupt a write at any step."""

import errno
import itertools
from types import SimpleNamespace


class SimulatedDisk:
    """`reach_step(label)` may inject a fault. If it returns true, the write stops there."""

    def __init__(self, random, reach_step=lambda label: None):
        self._random = random
        self._reach_step = reach_step
        self._numbers = itertools.count()
        self.cached = {}
        self.durable = {}

    def list_files(self):
        return {name: len(content) for name, content in self.cached.items()}

    def read_file(self, name):
        if name not in self.cached:
            raise FileNotFoundError(errno.ENOENT, "No such file or directory", name)
        return self.cached[name]

    def evict_file(self, name):
        """`corrupt_byte` also changes the cache, so there is nothing to drop."""

    def read_blocks(self, name, offset, size):
        return self.read_file(name)[offset : offset + size]

    def replace_file(self, name, content):
        self._check_step("create")
        self._check_step("rename", lambda: self.cached.update({name: bytes(content)}))
        self.durable[name] = self.cached[name]
        self._check_step("synced")

    def remove_file(self, name):
        self.cached.pop(name, None)

    def write_payload(self, payload):
        """Like the spool, which syncs nothing."""
        name = f"{next(self._numbers)}.upload"
        self._check_step("spool", lambda: self.cached.update({name: bytes(payload)}))
        return SimpleNamespace(
            read_payload=lambda: self.read_file(name), remove=lambda: self.remove_file(name)
        )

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
                self.durable[name] = new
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
