"""A recorded run with its exported models, and the result of checking it."""

from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import blake3
import msgspec
import numpy as np
import safetensors.numpy

from tools.promise_check import model
from tools.promise_check.history import History


@dataclass
class Export:
    digest: str
    markers: np.ndarray  # the weights that only the check's own updates change
    probabilities: dict[str, np.ndarray]  # by task, for every image of the traffic
    variants: dict[int, "Export"] = field(default_factory=dict)  # only of a stable model

    def get_model(self, variant: int | None) -> "Export | None":
        return self if variant == 0 else self.variants.get(variant)


@dataclass
class Result:
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    host_misses: list[str] = field(default_factory=list)  # late, and explained by a host stall
    figures: dict[str, str] = field(default_factory=dict)

    def add_violation(self, rule: str, description: str) -> None:
        self.violations[rule].append(description)


def read_history(directory: Path) -> History:
    return msgspec.msgpack.decode((directory / "history.msgpack").read_bytes(), type=History)


def read_exports(directory: Path) -> dict[int, Export]:
    images, exports = model.generate_traffic_dataset()["images"], {}
    # A version's stable model, "VERSION-0", sorts before its variants.
    for path in sorted((directory / "models").glob("*.safetensors")):
        version, variant = map(int, path.stem.split("-"))
        content = path.read_bytes()
        weights = safetensors.numpy.load(content)
        export = Export(
            blake3.blake3(content).hexdigest(),
            weights[model.MARKER_TENSOR][0].copy(),
            model.compute_probabilities(weights, images),
        )
        if variant:
            exports[version].variants[variant] = export
        else:
            exports[version] = export
    return exports
