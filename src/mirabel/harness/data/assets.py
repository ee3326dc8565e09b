"""What a new fleet starts from: the model's spec, version 1 and the validation set."""

import pkgutil
import sys
from dataclasses import dataclass
from pathlib import Path

import msgspec

from mirabel.common.files import compute_digest
from mirabel.harness.data.cache import get_cached_directory
from mirabel.harness.data.sources import Part, Source, draw_part, open_source
from mirabel.learning.datasets.datasets import read_dataset_for_model, write_dataset
from mirabel.learning.fitting.initial_training import (
    INITIAL_STEP_COUNT,
    INITIAL_TRAINING,
    train_initial_model,
)
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model, load_model
from mirabel.learning.model.spec import ModelSpec

_TRAINING_ROWS_PER_TASK = 25_000
_VALIDATION_ROWS_PER_TASK = 2000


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
    step_count: int = INITIAL_STEP_COUNT,
) -> Assets:
    """Train version 1 on `source`, "synthetic" or a dataset file, unless it is in the cache."""
    examples = open_source(source, seed)
    spec = examples.spec
    if model_factory is not None:
        spec = msgspec.structs.replace(spec, factory=model_factory)
    model = load_model(spec)
    if validation_file is not None:
        read_dataset_for_model(validation_file, spec)  # fails before the slow training
    digests = _compute_architecture_digests(model)
    directory = get_cached_directory(
        "assets",
        [examples.cache_key, spec, INITIAL_TRAINING, step_count, digests],
        lambda directory: _create_assets(directory, examples, model, seed, step_count),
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


def draw_initial_data(source: Source) -> LabelledData:
    """Return the examples that version 1 is trained on."""
    return draw_part(source, Part.VERSION_1, _TRAINING_ROWS_PER_TASK)


def _create_assets(
    directory: Path, source: Source, model: Model, seed: int, step_count: int
) -> None:
    validation = draw_part(source, Part.VALIDATION, _VALIDATION_ROWS_PER_TASK)
    write_dataset(directory / "validation.npz", model.spec, validation)
    weights = train_initial_model(model, draw_initial_data(source), seed, step_count)
    (directory / "model.safetensors").write_bytes(model.serialize(weights))
