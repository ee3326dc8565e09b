"""The inputs that a scenario's requests are drawn from, as one memory-mapped table.

There is a pool for each task and distribution. Requests that will be labelled draw from one part
of it and all others from another, so the accuracy of the latter is measured on inputs that no
model has trained on.
"""

import math
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from mirabel.common.errors import InputError
from mirabel.harness.data.cache import get_cached_directory
from mirabel.harness.data.drifts import TILT_DEGREES, apply_drift, create_drift, rotate_images
from mirabel.harness.data.sources import CHUNK_ROW_COUNT, Part, Source, open_source
from mirabel.harness.events import Drift, Surge
from mirabel.harness.scenario import Distribution, Scenario
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.spec import ModelSpec

_UNLABELLED_ROW_COUNT = 4096
# A labelled part has about as many rows as the scenario has labels for it, within these bounds.
_LABELLED_ROW_COUNT_MIN = 4096
_LABELLED_ROW_COUNT_MAX = 65_536
_DISTRIBUTION_COUNT_MAX = 256


class PoolKey(NamedTuple):
    task_index: int
    distribution: Distribution | None  # None is undrifted
    labelled: bool


@dataclass(frozen=True)
class ScenePools:
    spec: ModelSpec
    inputs: Array
    labels: Array  # for the task of the row's pool
    rows_by_pool: dict[PoolKey, range]

    def get_rows(self, task_index: int, distribution: Distribution | None, labelled: bool) -> range:
        return self.rows_by_pool[PoolKey(task_index, distribution, labelled)]


def load_pools(scenario: Scenario) -> ScenePools:
    """Map the scenario's pools, creating them first unless they are in the cache."""
    source = open_source(scenario.data.source, scenario.seed)
    spec = source.spec
    if scenario.data.model is not None:
        spec = msgspec.structs.replace(spec, factory=scenario.data.model)
    _check_scenario(scenario, spec)
    plan = _plan_pools(scenario, spec)
    directory = get_cached_directory(
        "pools",
        [source.cache_key, list(plan.items())],
        lambda directory: _create_pools(directory, source, plan, scenario.seed),
    )
    with np.load(directory / "index.npz") as index:
        labels, offsets = index["labels"], index["offsets"].tolist()
    dtype = np.uint8 if spec.input_datatype == "UINT8" else np.float32
    inputs = np.memmap(directory / "inputs", dtype, "r", shape=(len(labels), *spec.input_shape))
    rows = {key: range(offsets[index], offsets[index + 1]) for index, key in enumerate(plan)}
    # Indexing a plain array is much faster than indexing the memmap subclass.
    return ScenePools(spec, np.asarray(inputs), labels, rows)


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


def _plan_pools(scenario: Scenario, spec: ModelSpec) -> dict[PoolKey, int]:
    """Return the row count of each pool."""
    pairs: list[tuple[str, Distribution | None]] = [(name, None) for name in spec.task_names]
    plan = {}
    for task_name, distribution in [*pairs, *scenario.list_distributions()]:
        label_count = _estimate_label_count(scenario, spec, task_name, distribution)
        # Powers of two let similar scenarios share a cache entry.
        row_count = 2 ** round(math.log2(max(label_count, _LABELLED_ROW_COUNT_MIN)))
        task_index = spec.task_names.index(task_name)
        plan[PoolKey(task_index, distribution, False)] = _UNLABELLED_ROW_COUNT
        plan[PoolKey(task_index, distribution, True)] = min(row_count, _LABELLED_ROW_COUNT_MAX)
    return plan


def _estimate_label_count(
    scenario: Scenario, spec: ModelSpec, task_name: str, distribution: Distribution | None
) -> float:
    share = scenario.get_task_mix(spec.task_names)[spec.task_names.index(task_name)]
    box_seconds = scenario.box_count * scenario.duration_s
    if distribution is not None:
        box_seconds = sum(
            len(drift.select_boxes(scenario.box_count)) * drift.duration_s
            for drift in scenario.select_events(Drift)
            if drift.task == task_name and scenario.get_distribution(drift) == distribution
        )
    surge_request_count = sum(
        len(surge.select_boxes(scenario.box_count)) * surge.duration_s * surge.rate_per_s
        for surge in scenario.select_events(Surge)
        if surge.task == task_name
    )
    request_count = box_seconds * scenario.traffic.rate_per_s * share + surge_request_count
    return request_count * scenario.traffic.get_label_fraction(task_name)


def _create_pools(directory: Path, source: Source, plan: dict[PoolKey, int], seed: int) -> None:
    all_labels = []
    with (directory / "inputs").open("wb") as file:
        for key, row_count in plan.items():
            part = Part.LABELLED_REQUESTS if key.labelled else Part.UNLABELLED_REQUESTS
            inputs, labels = source.draw_examples(part, key.task_index, row_count)
            if key.distribution is not None:
                generator = np.random.default_rng([seed, part, key.task_index, 2])
                inputs = drift_images(inputs, source, key.distribution, seed, generator)
            file.write(inputs.data)
            all_labels.append(labels)
    offsets = np.cumsum([0, *map(len, all_labels)])
    np.savez(directory / "index.npz", labels=np.concatenate(all_labels), offsets=offsets)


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
    sample, _ = source.draw_examples(Part.VALIDATION, 0, CHUNK_ROW_COUNT)
    drift = create_drift(distribution.name, sample, drift_generator)
    return np.concatenate(
        [apply_drift(drift, distribution.severity, chunk, generator) for chunk in chunks]
    )
