"""Where undrifted examples come from, divided into parts that share no example."""

import enum
import itertools
from pathlib import Path
from typing import Protocol

import numpy as np

from mirabel.common.errors import InputError
from mirabel.common.files import compute_digest
from mirabel.harness.data.scenes import SYNTHETIC_SPEC, render_scenes
from mirabel.learning.datasets.datasets import read_dataset
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import ModelSpec

SYNTHETIC_SOURCE = "synthetic"
CHUNK_ROW_COUNT = 256  # keeps the temporary arrays of rendering in the CPU's cache


class Part(enum.IntEnum):
    VERSION_1 = 0
    VALIDATION = 1
    LABELLED_REQUESTS = 2
    UNLABELLED_REQUESTS = 3


# How a dataset file is divided among the parts.
_PART_SHARES = (0.3, 0.05, 0.5, 0.15)


class Source(Protocol):
    spec: ModelSpec
    cache_key: str

    def draw_examples(self, part: Part, task_index: int, count: int) -> tuple[Array, Array]:
        """Return the inputs and labels of up to `count` distinct examples, the same each time."""


class SyntheticSource:
    def __init__(self, seed: int) -> None:
        self.spec = SYNTHETIC_SPEC
        self.cache_key = f"{SYNTHETIC_SOURCE} {seed}"
        self._seed = seed

    def draw_examples(self, part: Part, task_index: int, count: int) -> tuple[Array, Array]:
        generator = np.random.default_rng([self._seed, part, task_index, 1])
        labels = np.arange(count) % self.spec.tasks[task_index].class_count
        chunks = np.split(labels, range(CHUNK_ROW_COUNT, count, CHUNK_ROW_COUNT))
        images = [render_scenes(task_index, chunk, generator) for chunk in chunks]
        return np.concatenate(images), labels


class FileSource:
    def __init__(self, path: Path, seed: int) -> None:
        self._path = path
        self.spec, self._data = read_dataset(path)
        arrays = (self._data.inputs, *self._data.labels)
        digests = [compute_digest(array.data.cast("B")) for array in arrays]
        self.cache_key = f"{digests} {self.spec} {seed}"
        # Tasks share the division: an image that trained the backbone for one task must not be
        # scored for another.
        order = np.random.default_rng(seed).permutation(len(self._data))
        ends = [round(share * len(order)) for share in itertools.accumulate(_PART_SHARES)]
        self._part_rows = np.split(order, ends[:-1])

    def draw_examples(self, part: Part, task_index: int, count: int) -> tuple[Array, Array]:
        labels = self._data.labels[task_index]
        rows = self._part_rows[part]
        rows = rows[labels[rows] >= 0][:count]
        if len(rows) == 0:
            raise InputError(
                f"{self._path}: labels_{self.spec.task_names[task_index]} has "
                f"{np.count_nonzero(labels >= 0)} labels, too few to hold some out for validation "
                "and requests; provide a few hundred or more"
            )
        return self._data.inputs[rows], labels[rows]


def open_source(source: str | Path, seed: int) -> Source:
    """Open "synthetic" or the path of a dataset file."""
    if source == SYNTHETIC_SOURCE:
        return SyntheticSource(seed)
    return FileSource(Path(source), seed)


def draw_part(source: Source, part: Part, count_per_task: int) -> LabelledData:
    """Return examples of every task. Each row is labelled for one task."""
    task_indices = range(len(source.spec.tasks))
    inputs, labels = zip(
        *(source.draw_examples(part, index, count_per_task) for index in task_indices), strict=True
    )
    row_tasks = np.repeat(task_indices, [len(array) for array in labels])
    all_labels = np.concatenate(labels)
    task_labels = tuple(np.where(row_tasks == index, all_labels, -1) for index in task_indices)
    return LabelledData(np.concatenate(inputs), task_labels)
