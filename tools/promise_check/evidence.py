"""A recorded run with its exported models, and the result of checking it."""

from collections import defaultdict
from dataclasses import dataclass, field, replace
from pathlib import Path

import blake3
import msgspec
import numpy as np
import safetensors.numpy

from tools.promise_check import model
from tools.promise_check.history import History


@dataclass
class Export:
    digest: str  # of the stored file, which `export` folds if the model trains scales
    content: str  # `compute_content_digest` of the exported file
    is_int8: bool
    markers: np.ndarray  # the weights that only the check's own updates change
    probabilities: dict[str, np.ndarray]  # by task, for every image of the traffic
    variants: dict[int, "Export"] = field(default_factory=dict)  # only of a stable model
    statistics: bytes = b""  # the running means of a model that trains scales
    backbone: str = ""  # `compute_content_digest` of all but the heads

    def get_model(self, variant: int | None) -> "Export | None":
        return self if variant == 0 else self.variants.get(variant)

    def list_models(self) -> dict[int, "Export"]:
        return {0: self, **self.variants}


@dataclass
class Result:
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    host_misses: list[str] = field(default_factory=list)  # late, and explained by a host stall
    figures: dict[str, str] = field(default_factory=dict)

    def add_violation(self, rule: str, description: str) -> None:
        self.violations[rule].append(description)


def read_history(directory: Path) -> History:
    return msgspec.msgpack.decode((directory / "history.msgpack").read_bytes(), type=History)


def read_export(path: Path, images: np.ndarray) -> Export:
    content = path.read_bytes()
    weights = safetensors.numpy.load(content)
    stored = {}
    if (stored_path := path.with_suffix(".stored")).exists():
        stored = safetensors.numpy.load_file(stored_path)
        if all(np.array_equal(stored[key], weights[key]) for key in stored.keys() & weights.keys()):
            content = stored_path.read_bytes()
    return Export(
        blake3.blake3(content).hexdigest(),
        model.compute_content_digest(weights),
        model.has_int8_ranges(weights),
        model.get_markers(weights).copy(),
        model.compute_probabilities(weights, images),
        statistics=stored.get("statistics.mean", np.zeros(0)).tobytes(),
        backbone=model.compute_content_digest(
            {name: item for name, item in weights.items() if not name.startswith("heads.")}
        ),
    )


def read_exports(directory: Path) -> dict[int, Export]:
    images, exports = model.generate_traffic_dataset()["images"], {}
    by_inode: dict[int, Export] = {}
    paths = (directory / "models").glob("*.safetensors")
    for version, variant, path in sorted((*map(int, p.stem.split("-")), p) for p in paths):
        if (inode := path.stat().st_ino) not in by_inode:
            by_inode[inode] = read_export(path, images)
        export = replace(by_inode[inode], variants={})
        if variant:
            exports[version].variants[variant] = export
        else:
            exports[version] = export
    return exports
