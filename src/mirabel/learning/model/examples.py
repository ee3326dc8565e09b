"""Labelled examples, as a box collects them and as a dataset file holds them."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from mirabel.learning.model.backbone import Array


@dataclass(frozen=True, slots=True)
class Examples:
    """Answered requests whose label has arrived. Every array has one row per example."""

    inputs: Array
    task_indices: Array
    labels: Array
    is_wrong: Array  # whether the box answered wrongly
    # The model that answered.
    versions: Array
    variants: Array

    def __len__(self) -> int:
        return len(self.labels)

    def list_columns(self) -> list[Array]:
        return [getattr(self, name) for name in self.__match_args__]

    def select_rows(self, rows: Array | slice) -> Self:
        return type(self)(*[column[rows] for column in self.list_columns()])

    def remove_rows(self, is_removed: Array) -> Self:
        """Return `self`, and no copy, if `is_removed` marks no row."""
        return self.select_rows(~is_removed) if np.count_nonzero(is_removed) else self


@dataclass(frozen=True, slots=True)
class CameraExamples(Examples):
    """As the agent gets them from the server. The label log does not store the cameras."""

    cameras: Array


@dataclass(frozen=True, slots=True)
class LabelledData:
    """Inputs with a label for each task. A negative label means that the task has none."""

    inputs: Array
    labels: tuple[Array, ...]  # one integer array per task, in the order of the model's tasks

    def __len__(self) -> int:
        return len(self.inputs)

    def select_rows(self, rows: Array | slice) -> "LabelledData":
        return LabelledData(self.inputs[rows], tuple(labels[rows] for labels in self.labels))

    def sample_rows(self, row_count_max: int, seed: int) -> "LabelledData":
        return self.select_rows(np.random.default_rng(seed).permutation(len(self))[:row_count_max])

    def get_labelled_rows(self, task_index: int) -> Array:
        return np.flatnonzero(self.labels[task_index] >= 0)
