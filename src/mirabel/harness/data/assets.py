"""What a new fleet starts from: the model's spec, version 1 and the validation set."""

import pkgutil
import sys
from dataclasses import dataclass
from pathlib import Path

import msgspec

from mirabel.common.files import compute_digest
from mirabel.harness.data.cache import get_cached_directory
from mirabel.harness.data.sources import Part, Source, draw_part, open_source
from mirabel.learning.central import train_centrally
from mirabel.learning.datasets import read_dataset_for_model, write_dataset
from mirabel.learning.model import Model, load_model
from mirabel.learning.settings import CentralSettings
from mirabel.learning.spec import ModelSpec

_TRAINING_ROWS_PER_TASK = 25_000
_VALIDATION_ROWS_PER_TASK = 1000
_TRAINING = CentralSettings(step_count=1200, batch_size=128, learning_rate=0.002, weight_decay=0.1)
# A small dataset needs fewer steps.
_EPOCH_COUNT_MAX = 20


@dataclass(frozen=True, slots=True)
class Assets:
    """The files may be in the cache, so a deployment keeps its own copies."""

    spec: ModelSpec
    initial_model_file: Path
    validation_file: Path


def prepare_assets(
    source: str | Path,
    seed: int,
    model_factory: str | None = None,
    validation_file: Path | None = None,
) -> Assets:
    """Train version 1 on `source`, "synthetic" or a dataset file, unless it is in the cache."""
    examples = open_source(source, seed)
    spec = examples.spec
    if model_factory is not None:
        spec = msgspec.structs.replace(spec, factory=model_factory)
    model = load_model(spec)
    if validation_file is not None:
        read_dataset_for_model(validation_file, spec)  # fails before the slow training
    directory = get_cached_directory(
        "assets",
        [examples.cache_key, spec, _TRAINING, _compute_architecture_digests(model)],
        lambda directory: _create_assets(directory, examples, model, seed),
    )
    return Assets(
        spec, directory / "model.safetensors", validation_file or directory / "validation.npz"
    )


def _compute_architecture_digests(model: Model) -> list[str]:
    """Return digests that change when a user edits the model's module or its tensors change."""
    module = sys.modules[pkgutil.resolve_name(model.spec.factory).__module__]
    module_file = getattr(module, "__file__", None)
    code = Path(module_file).read_bytes() if module_file else b""
    return [compute_digest(code), compute_digest(model.serialize(model.initialize_weights(0)))]


def _create_assets(directory: Path, source: Source, model: Model, seed: int) -> None:
    validation = draw_part(source, Part.VALIDATION, _VALIDATION_ROWS_PER_TASK)
    write_dataset(directory / "validation.npz", model.spec, validation)
    data = draw_part(source, Part.VERSION_1, _TRAINING_ROWS_PER_TASK)
    step_count = min(
        _TRAINING.step_count, 100 + _EPOCH_COUNT_MAX * len(data) // _TRAINING.batch_size
    )
    settings = msgspec.structs.replace(_TRAINING, step_count=step_count)
    weights = model.initialize_weights(seed)
    weights = train_centrally(model, weights, data, settings, seed, update_buffers=True)
    (directory / "model.safetensors").write_bytes(model.serialize(weights))
