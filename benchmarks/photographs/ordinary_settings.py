"""The ordinary stack's settings, and the files through which its processes communicate."""

import os
from pathlib import Path

import msgspec
import numpy as np

import mirabel

SETTINGS_VARIABLE = "ORDINARY_STACK"
RING_FRAME_COUNT = 4096  # 16 s of a surge, and labels take 11 s


class Tuning(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """journal/photograph-benchmark.md has the search for these values."""

    precision: str
    batch_size: int
    batch_wait_ms: int
    queue_capacity: int
    training_s: float  # a box trains for this long at the end of each round, on the newest labels
    trainer_niceness: int  # above 19, the trainer runs only while the core is idle
    learning_rate: float
    epoch_count_max: float = 4


TUNINGS = {
    "mosec-fp32": Tuning("fp32", 8, 1, 8, 4, 0, 3e-4),
    "mosec-int8": Tuning("int8", 8, 15, 16, 50, 20, 1e-3),
}


class Settings(msgspec.Struct, frozen=True):
    tuning: Tuning
    spec: mirabel.ModelSpec
    directory: str
    gate_file: str
    box_count: int
    round_period_s: float

    def get_model_file(self, version):
        return Path(self.directory, f"version-{version}.safetensors")

    def get_update_file(self, version, box_index):
        return Path(self.directory, f"update-{version}-{box_index}.npz")

    def get_example_file(self, box_index):
        return Path(self.directory, f"examples-{box_index}")

    def get_start_file(self):
        """The file holds the Unix time at which round 1 starts."""
        return Path(self.directory, "start-time")

    def get_example_dtype(self):
        labels = ("labels", np.int64, len(self.spec.tasks))
        return np.dtype([("frame", np.uint8, self.spec.input_shape), labels])

    def open_frame_ring(self, box_index, mode="r+"):
        """Return the ids and the frames of a box's latest requests, in shared memory."""
        prefix = f"{self.directory}/ring-{box_index}"
        shape = (RING_FRAME_COUNT, *self.spec.input_shape)
        ids = np.memmap(f"{prefix}-ids", np.int64, mode, shape=RING_FRAME_COUNT)
        return np.asarray(ids), np.asarray(np.memmap(prefix, np.uint8, mode, shape=shape))


def read_settings():
    return msgspec.json.decode(os.environ[SETTINGS_VARIABLE], type=Settings)
