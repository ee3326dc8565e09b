"""Where undrifted examples come from, divided into parts that share no example."""

import enum
import itertools
from pathlib import Path
from typing import Annotated, Literal, Protocol

import msgspec
import numpy as np

from mirabel.common.errors import InputError
from mirabel.common.files import compute_digest
from mirabel.common.structs import Fraction, Settings
from mirabel.harness.data.mosaics import (
    CLASS_COUNT_MIN,
    MosaicComposer,
    count_counted_classes,
    create_camera,
    create_mosaic_tasks,
)
from mirabel.harness.data.scenes import SYNTHETIC_SPEC, render_scenes
from mirabel.learning.datasets.datasets import DatasetOptions, read_dataset
from mirabel.learning.fitting.initial_training import INITIAL_STEP_COUNT
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.detections import narrow_labels, pack_labels
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import NO_LABEL, ModelSpec

SYNTHETIC_SOURCE = "synthetic"
CHUNK_ROW_COUNT = 256  # keeps the temporary arrays of rendering in the CPU's cache


class Part(enum.IntEnum):
    VERSION_1 = 0
    VALIDATION = 1
    LABELLED_REQUESTS = 2
    UNLABELLED_REQUESTS = 3


# How a dataset file is divided among the parts.
_PART_SHARES = (0.3, 0.05, 0.5, 0.15)
_CLASS_PHOTOGRAPH_COUNT_MIN = 20  # gives the smallest part one


class DataSettings(Settings, frozen=True):
    """The `[data]` table of a scenario."""

    source: str = SYNTHETIC_SOURCE
    # The side in pixels of frames that are composed of the source's photographs.
    mosaic_size: Annotated[int, msgspec.Meta(ge=24, le=512)] | None = None
    mosaic_boxes: bool = False  # adds the detection task `objects`: each photograph and its class
    model: str | None = None  # MODULE:FACTORY; the reference model by default
    weights: str | None = None  # version 1, or a checkpoint of its backbone
    precision: Literal["auto", "fp32", "int8"] | None = None  # of `weights`, as in `mirabel init`
    # 0 keeps the factory's weights, such as pretrained ones, and only fits the heads.
    initial_step_count: Annotated[int, msgspec.Meta(ge=0, le=1_000_000)] = INITIAL_STEP_COUNT
    # By task: the share of its examples whose true labels are shuffled, which makes the task hard.
    shuffled_label_fraction: dict[str, Fraction] | None = None


class Source(Protocol):
    """A route is a task's index, or the task count for requests to all tasks."""

    spec: ModelSpec
    cache_key: str
    camera_count: int

    def draw_examples(
        self, part: Part, route: int, count: int, camera_index: int | None = None
    ) -> tuple[Array, Array]:
        """Return up to `count` distinct inputs, the same each time, with labels `[rows, tasks]`.

        Each has a label for the tasks of `route`. Without `camera_index` the cameras vary.
        """


class SyntheticSource:
    camera_count = 1

    def __init__(self, seed: int) -> None:
        self.spec = SYNTHETIC_SPEC
        self.cache_key = f"{SYNTHETIC_SOURCE} {seed}"
        self._seed = seed

    def draw_examples(
        self, part: Part, route: int, count: int, camera_index: int | None = None
    ) -> tuple[Array, Array]:
        task_count = len(self.spec.tasks)
        if route == task_count:
            raise InputError(
                "requests to '_all' need a dataset, since a synthetic scene shows only one task"
            )
        generator = np.random.default_rng([self._seed, part, route, 1])
        labels = np.full((count, task_count), NO_LABEL)
        labels[:, route] = np.arange(count) % self.spec.tasks[route].class_count
        chunks = np.split(labels[:, route], range(CHUNK_ROW_COUNT, count, CHUNK_ROW_COUNT))
        return np.concatenate([render_scenes(route, chunk, generator) for chunk in chunks]), labels


class FileSource:
    camera_count = 1

    def __init__(self, path: Path, seed: int) -> None:
        self._path = path
        self.spec, data = read_dataset(path)
        self._inputs, self._labels = data.inputs, np.column_stack(data.labels)
        self.cache_key = f"{_compute_data_digests(data)} {self.spec} {seed}"
        # Tasks share the division: an image that trained the backbone for one task must not be
        # scored for another.
        self._part_rows = _divide_rows(np.random.default_rng(seed).permutation(len(data)))

    def draw_examples(
        self, part: Part, route: int, count: int, camera_index: int | None = None
    ) -> tuple[Array, Array]:
        tasks = list(list_route_tasks(route, len(self.spec.tasks)))
        is_labelled = self._labels[:, tasks].min(axis=1) >= 0
        rows = self._part_rows[part]
        rows = rows[is_labelled[rows]][:count]
        if len(rows) == 0:
            keys = " with ".join(f"labels_{self.spec.task_names[index]}" for index in tasks)
            raise InputError(
                f"{self._path}: {keys} has {np.count_nonzero(is_labelled)} labels, too few to "
                "hold some out for validation and requests; provide a few hundred or more"
            )
        return self._inputs[rows], self._labels[rows]


class MosaicSource:
    """The division of the photographs ignores the seed, so one version 1 serves every seed."""

    camera_count = 8

    def __init__(self, path: Path, side: int, seed: int, has_boxes: bool = False) -> None:
        # A photograph in a mosaic is at most two thirds of its side.
        options = DatasetOptions(image_shape=None if path.suffix == ".npz" else (side, side, 3))
        spec, data = read_dataset(path, options)
        task = spec.tasks[0]
        if spec.input_shape[2:] != (3,) or spec.input_name != "image":
            raise InputError(f"{path}: inputs are {list(spec.input_shape)}, expected colour images")
        if task.kind != "classification" or task.class_count < CLASS_COUNT_MIN:
            raise InputError(
                f"{path}: the first task, {task.name}, is a {task.kind} with {task.class_count} "
                f"classes; a mosaic needs a classification with at least {CLASS_COUNT_MIN}"
            )
        self.spec = ModelSpec(create_mosaic_tasks(task, has_boxes), input_shape=(side, side, 3))
        self.cache_key = f"{_compute_data_digests(data)} {self.spec} {seed}"
        self._seed, self._has_boxes = seed, has_boxes
        generator, parts_by_class = np.random.default_rng(0), []
        for index in range(task.class_count):
            rows = generator.permutation(np.flatnonzero(data.labels[0] == index))
            if len(rows) < _CLASS_PHOTOGRAPH_COUNT_MIN:
                name = task.class_names[index] if task.class_names else index
                raise InputError(
                    f"{path}: class {name!r} has {len(rows)} photographs, "
                    f"expected at least {_CLASS_PHOTOGRAPH_COUNT_MIN}"
                )
            parts_by_class.append(_divide_rows(rows))
        self._composers = [
            MosaicComposer(data.inputs, list(rows_by_class), count_counted_classes(task), side)
            for rows_by_class in zip(*parts_by_class, strict=True)
        ]

    def draw_examples(
        self, part: Part, route: int, count: int, camera_index: int | None = None
    ) -> tuple[Array, Array]:
        generator = np.random.default_rng([self._seed, part, route, 1, camera_index or 0])
        camera = None
        if camera_index is not None:
            camera = create_camera(np.random.default_rng([self._seed, camera_index]))
        inputs = np.empty((count, *self.spec.input_shape), np.uint8)
        labels = np.empty((count, len(self.spec.tasks)), object if self._has_boxes else np.int64)
        for row in range(count):
            inputs[row], labels[row] = self._composers[part].compose_frame(
                camera or create_camera(generator), generator, self._has_boxes
            )
        return inputs, labels


class ShuffledLabelSource:
    """Unlike label noise, this also applies to version 1, the gate's data and the scoring."""

    camera_count = 1

    def __init__(self, source: Source, fractions: dict[str, float], seed: int) -> None:
        names = source.spec.task_names
        if unknown_names := fractions.keys() - names:
            raise InputError(
                f"data.shuffled_label_fraction key = {min(unknown_names)!r}: "
                f"expected one of {', '.join(names)}"
            )
        self._source, self._seed = source, seed
        self._fractions = [fractions.get(name, 0.0) for name in names]
        self.spec, self.cache_key = source.spec, f"{source.cache_key} {self._fractions}"

    def draw_examples(
        self, part: Part, route: int, count: int, camera_index: int | None = None
    ) -> tuple[Array, Array]:
        inputs, labels = self._source.draw_examples(part, route, count, camera_index)
        generator = np.random.default_rng([self._seed, part, route, 0, 1])
        for index in list_route_tasks(route, len(self._fractions)):
            rows = np.flatnonzero(generator.random(len(labels)) < self._fractions[index])
            labels[rows, index] = labels[generator.permutation(rows), index]
        return inputs, labels


def open_source(settings: DataSettings, seed: int) -> Source:
    if settings.mosaic_boxes and settings.mosaic_size is None:
        raise InputError("data.mosaic_boxes needs data.mosaic_size")
    if fractions := settings.shuffled_label_fraction:
        if settings.mosaic_size is not None:
            raise InputError("data.shuffled_label_fraction is not valid with data.mosaic_size")
        source = open_source(DataSettings(settings.source), seed)
        return ShuffledLabelSource(source, fractions, seed)
    if settings.source == SYNTHETIC_SOURCE:
        if settings.mosaic_size is not None:
            raise InputError("data.mosaic_size needs photographs; pass --dataset")
        return SyntheticSource(seed)
    if settings.mosaic_size is not None:
        return MosaicSource(
            Path(settings.source), settings.mosaic_size, seed, settings.mosaic_boxes
        )
    return FileSource(Path(settings.source), seed)


def list_route_tasks(route: int, task_count: int) -> range:
    return range(task_count) if route == task_count else range(route, route + 1)


def draw_part(source: Source, part: Part, count_per_task: int) -> LabelledData:
    """Return examples of every task. A row is labelled for one task, or a mosaic for all."""
    task_count = len(source.spec.tasks)
    if isinstance(source, MosaicSource):
        inputs, labels = source.draw_examples(part, task_count, count_per_task)
        return _create_data(source.spec, inputs, labels)
    examples = [source.draw_examples(part, index, count_per_task) for index in range(task_count)]
    inputs, labels = map(np.concatenate, zip(*examples, strict=True))
    row_tasks = np.repeat(range(task_count), [len(task_inputs) for task_inputs, _ in examples])
    is_own = row_tasks[:, None] == np.arange(task_count)
    return _create_data(source.spec, inputs, np.where(is_own, labels, NO_LABEL))


def _create_data(spec: ModelSpec, inputs: Array, labels: Array) -> LabelledData:
    columns = zip(spec.tasks, labels.T.copy(), strict=True)
    return LabelledData(
        inputs, tuple(x if task.kind == "detection" else narrow_labels(x) for task, x in columns)
    )


def _compute_data_digests(data: LabelledData) -> list[str]:
    label_digests = [compute_digest(pack_labels(labels.tolist())) for labels in data.labels]
    return [compute_digest(data.inputs.data.cast("B")), *label_digests]


def _divide_rows(rows: Array) -> list[Array]:
    """Return the rows of each `Part`."""
    ends = [round(share * len(rows)) for share in itertools.accumulate(_PART_SHARES)]
    return np.split(rows, ends[:-1])
