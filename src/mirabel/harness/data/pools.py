"""The inputs that a scenario's requests are drawn from, as one memory-mapped table.

There is a pool for each route, distribution and camera. Requests that will be labelled draw from
one part of it and all others from another, so the accuracy of the latter is measured on inputs that
no model has trained on.
"""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np

from mirabel.common.errors import InputError
from mirabel.harness.data.cache import get_cached_directory
from mirabel.harness.data.drifts import TILT_DEGREES, apply_drift, create_drift, rotate_images
from mirabel.harness.data.frame_files import encode_jpeg
from mirabel.harness.data.photograph_drifts import PHOTOGRAPH_DRIFTS, apply_photograph_drift
from mirabel.harness.data.sources import CHUNK_ROW_COUNT, MosaicSource, Part, Source, open_source
from mirabel.harness.events import ALL_TASKS, Drift, Surge
from mirabel.harness.scenario import Distribution, Scenario
from mirabel.learning.datasets.images import decode_image
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.detections import join_wide_labels, split_wide_labels
from mirabel.learning.model.spec import ModelSpec

UNDRIFTED = 0  # a distribution index

_UNLABELLED_ROW_COUNT = 4096
# A labelled part has about as many rows as the scenario has labels for it, within these bounds.
_LABELLED_ROW_COUNT_MIN = 4096
_LABELLED_ROW_COUNT_MAX = 65_536
# A mosaic has at least 35 times the bytes of a synthetic scene, and a pool for each camera.
_MOSAIC_ROW_COUNT_MIN = 256
_MOSAIC_UNLABELLED_ROW_COUNT_MAX = 1024
_MOSAIC_LABELLED_ROW_COUNT_MAX = 2048
_DISTRIBUTION_COUNT_MAX = 256


class PoolKey(NamedTuple):
    route: int  # a task's index, or the task count for requests to all tasks
    distribution: Distribution | None  # None is undrifted
    labelled: bool
    camera_index: int = 0


@dataclass(frozen=True)
class ScenePools:
    spec: ModelSpec
    inputs: Array  # as the model gets them
    labels: Array  # [rows, tasks]; negative where a row has none
    rows_by_pool: dict[PoolKey, range]
    camera_count: int = 1  # box i has camera i modulo this
    jpeg_files: Sequence[memoryview] | None = None  # by row, if requests carry JPEG files
    # Schedules hold INT64 labels, so a detection task's in `labels` is an index of this array.
    box_lists: Array | None = None

    def resolve_labels(self, labels: Array, task_indices: Array) -> Array:
        """Return values of `labels` as a model's labels."""
        if self.box_lists is None:
            return labels
        has_boxes = np.array([task.kind == "detection" for task in self.spec.tasks])[task_indices]
        return np.where(has_boxes & (labels >= 0), self.box_lists.take(labels, mode="clip"), labels)

    def get_rows(
        self, route: int, distribution: Distribution | None, labelled: bool, box_index: int = 0
    ) -> range:
        key = PoolKey(route, distribution, labelled, box_index % self.camera_count)
        return self.rows_by_pool[key]

    def compute_distribution_indices(self) -> Array:
        """Return an index for each row's distribution, which is the same on every route."""
        indices: dict[Distribution | None, int] = {None: UNDRIFTED}
        by_pool = [indices.setdefault(key.distribution, len(indices)) for key in self.rows_by_pool]
        return np.repeat(by_pool, [len(rows) for rows in self.rows_by_pool.values()])


def load_pools(scenario: Scenario) -> ScenePools:
    """Map the scenario's pools, creating them first unless they are in the cache."""
    source = open_source(scenario.data, scenario.seed)
    spec, jpeg_size = source.spec, scenario.traffic.jpeg_size
    if scenario.data.model is not None:
        spec = msgspec.structs.replace(spec, factory=scenario.data.model)
    _check_scenario(scenario, spec)
    plan = _plan_pools(scenario, source)
    directory = get_cached_directory(
        "pools",
        [source.cache_key, list(plan.items()), jpeg_size],
        lambda directory: _create_pools(directory, source, plan, scenario.seed, jpeg_size),
    )
    with np.load(directory / "index.npz") as index:
        labels, offsets = index["labels"], index["offsets"].tolist()
        file_offsets, box_lists = index["file_offsets"].tolist(), None
        if "box_values" in index:
            values, content = index["box_values"].tolist(), index["box_bytes"].tobytes()
            box_lists = np.array(join_wide_labels(values, content), object)
    dtype = np.uint8 if spec.input_datatype == "UINT8" else np.float32
    inputs = np.memmap(directory / "inputs", dtype, "r", shape=(len(labels), *spec.input_shape))
    rows = {key: range(offsets[index], offsets[index + 1]) for index, key in enumerate(plan)}
    files = None
    if jpeg_size is not None:
        content = memoryview((directory / "jpeg").read_bytes())
        files = [content[start:end] for start, end in itertools.pairwise(file_offsets)]
    # Indexing a plain array is much faster than indexing the memmap subclass.
    return ScenePools(spec, np.asarray(inputs), labels, rows, source.camera_count, files, box_lists)


def _check_scenario(scenario: Scenario, spec: ModelSpec) -> None:
    source = f"scenario {scenario.name!r}"
    scenario.check_tasks(spec.task_names, source)
    count = len(scenario.list_distributions())
    if count > _DISTRIBUTION_COUNT_MAX:
        raise InputError(
            f"{source}: {count} distinct drifts, the limit is {_DISTRIBUTION_COUNT_MAX}"
        )
    if count > 0 and spec.input_name != "image":
        raise InputError(f"{source}: a drift needs images, but {scenario.data.source} has inputs")
    has_tilt = any(item.name in TILT_DEGREES for _, item in scenario.list_distributions())
    if has_tilt and any(task.kind == "detection" for task in spec.tasks):
        raise InputError(f"{source}: a tilt would move the objects of a detection task's labels")
    if scenario.traffic.jpeg_size and spec.input_name != "image":
        raise InputError(f"{source}: jpeg_size needs images, but {scenario.data.source} has inputs")


def _plan_pools(scenario: Scenario, source: Source) -> dict[PoolKey, int]:
    """Return the row count of each pool that a request may draw from."""
    plan = {}
    route_names = (*source.spec.task_names, ALL_TASKS)
    shares = scenario.get_route_mix(source.spec.task_names)
    for route, (name, share) in enumerate(zip(route_names, shares, strict=True)):
        surges = [surge for surge in scenario.select_events(Surge) if surge.task == name]
        if share == 0 and not surges:
            continue
        fraction = scenario.traffic.get_label_fraction(name)
        for (distribution, camera_index), count in _estimate_request_counts(
            scenario, name, share, surges, source.camera_count
        ).items():
            limits = [
                (_UNLABELLED_ROW_COUNT,) * 2,
                (_LABELLED_ROW_COUNT_MIN, _LABELLED_ROW_COUNT_MAX),
            ]
            if isinstance(source, MosaicSource):
                limits = [
                    (_MOSAIC_ROW_COUNT_MIN, _MOSAIC_UNLABELLED_ROW_COUNT_MAX),
                    (_MOSAIC_ROW_COUNT_MIN, _MOSAIC_LABELLED_ROW_COUNT_MAX),
                ]
            for labelled, (lowest, highest) in zip((False, True), limits, strict=True):
                # Powers of two let similar scenarios share a cache entry.
                row_count = 2 ** round(math.log2(max(count * fraction**labelled, lowest)))
                plan[PoolKey(route, distribution, labelled, camera_index)] = min(row_count, highest)
    return plan


def _estimate_request_counts(
    scenario: Scenario, route_name: str, share: float, surges: list[Surge], camera_count: int
) -> dict[tuple[Distribution | None, int], float]:
    """Return an upper estimate for each distribution and camera of one route."""

    def count_boxes(boxes: range, camera_index: int) -> int:
        return len(boxes[(camera_index - boxes.start) % camera_count :: camera_count])

    spans: list[tuple[Distribution | None, range, float]] = [
        (None, range(scenario.box_count), scenario.duration_s)
    ]
    spans += [
        (scenario.get_distribution(drift), drift.select_boxes(scenario.box_count), drift.duration_s)
        for drift in scenario.select_events(Drift)
        if drift.affects_route(route_name)
    ]
    counts: dict[tuple[Distribution | None, int], float] = {}
    for camera_index in range(camera_count):
        surge_count = sum(
            count_boxes(surge.select_boxes(scenario.box_count), camera_index)
            * surge.duration_s
            * surge.rate_per_s
            for surge in surges
        )
        for distribution, boxes, duration_s in spans:
            if box_count := count_boxes(boxes, camera_index):
                key = (distribution, camera_index)
                base_count = box_count * duration_s * scenario.traffic.rate_per_s * share
                counts[key] = counts.get(key, surge_count) + base_count
    return counts


def _create_pools(
    directory: Path,
    source: Source,
    plan: dict[PoolKey, int],
    seed: int,
    jpeg_size: tuple[int, int] | None,
) -> None:
    all_labels, file_offsets = [], [0]
    with (directory / "inputs").open("wb") as file, (directory / "jpeg").open("wb") as jpeg_file:
        for (route, distribution, labelled, camera_index), row_count in plan.items():
            part = Part.LABELLED_REQUESTS if labelled else Part.UNLABELLED_REQUESTS
            inputs, labels = source.draw_examples(part, route, row_count, camera_index)
            if distribution is not None:
                generator = np.random.default_rng([seed, part, route, 2 + camera_index])
                inputs = drift_images(inputs, source, distribution, seed, generator)
            if jpeg_size is not None:
                for pixels in inputs:
                    content = encode_jpeg(pixels, jpeg_size)
                    file_offsets.append(file_offsets[-1] + jpeg_file.write(content))
                    pixels[:] = decode_image(content, pixels.shape)
            file.write(inputs.data)
            all_labels.append(labels)
    labels, boxes = np.concatenate(all_labels), dict[str, Any]()
    has_boxes = (labels >= 0) & [task.kind == "detection" for task in source.spec.tasks]
    if has_boxes.any():
        values, content = split_wide_labels(labels[has_boxes].tolist())
        boxes = {"box_values": values, "box_bytes": np.frombuffer(content, np.uint8)}
        labels[has_boxes] = np.arange(len(values))
    np.savez(
        directory / "index.npz",
        **boxes,
        labels=labels.astype(np.int64),
        offsets=np.cumsum([0, *map(len, all_labels)]),
        file_offsets=file_offsets,
    )


def drift_images(
    images: Array,
    source: Source,
    distribution: Distribution,
    seed: int,
    generator: np.random.Generator,
) -> Array:
    """Apply the drift that `distribution.name` and `seed` select. `generator` varies each image."""
    chunks = np.split(images, range(CHUNK_ROW_COUNT, len(images), CHUNK_ROW_COUNT))
    if distribution.name in TILT_DEGREES:
        degrees = distribution.severity * TILT_DEGREES[distribution.name]
        return np.concatenate([rotate_images(chunk, degrees) for chunk in chunks])
    drift_generator = np.random.default_rng([seed, *distribution.name.encode()])
    if isinstance(source, MosaicSource):
        name = distribution.name
        if name not in PHOTOGRAPH_DRIFTS:
            name = str(drift_generator.choice(list(PHOTOGRAPH_DRIFTS)))
        return apply_photograph_drift(name, distribution.severity, images, generator)
    sample, _ = source.draw_examples(Part.VALIDATION, 0, CHUNK_ROW_COUNT)
    drift = create_drift(distribution.name, sample, drift_generator)
    return np.concatenate(
        [apply_drift(drift, distribution.severity, chunk, generator) for chunk in chunks]
    )
