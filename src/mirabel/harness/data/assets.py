"""What a new fleet starts from: the model's spec, version 1 and the validation set."""

import pkgutil
import sys
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from mirabel.common.errors import InputError
from mirabel.common.files import compute_digest, write_atomically
from mirabel.harness.data.cache import get_cached_directory
from mirabel.harness.data.sources import DataSettings, Part, Source, draw_part, open_source
from mirabel.learning.datasets.datasets import read_dataset_for_model, write_dataset
from mirabel.learning.fitting.anchoring import anchor_model_file
from mirabel.learning.fitting.certification import certify_model
from mirabel.learning.fitting.initial_model import ModelSources, create_weights, read_model_inputs
from mirabel.learning.fitting.initial_training import (
    INITIAL_TRAINING,
    train_initial_model,
)
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model, load_model
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.policy.settings import TrainingSettings

_TRAINING_ROWS_PER_TASK = 25_000
_VALIDATION_ROWS_PER_TASK = 2000
# With `data.weights` the model is usually large, and every row costs a pass of it.
_HEAD_ROWS_PER_TASK = 4000
_GATE_ROW_COUNT = 1000


@dataclass(frozen=True, slots=True)
class Assets:
    """The files may be in the cache, so a deployment keeps its own copies."""

    spec: ModelSpec
    initial_model_file: Path
    validation_file: Path


def prepare_assets(
    settings: DataSettings, seed: int, validation_file: Path | None = None
) -> Assets:
    """Import `settings.weights`, or train version 1 on the source unless it is in the cache."""
    examples = open_source(settings, seed)
    if settings.weights is not None:
        return _import_weights(examples, settings, seed, validation_file)
    if settings.precision not in (None, "fp32"):
        raise InputError(f"data.precision = {settings.precision!r} needs data.weights or --weights")
    spec, step_count = examples.spec, settings.initial_step_count
    if settings.model is not None:
        spec = msgspec.structs.replace(spec, factory=settings.model)
    spec = (model := load_model(spec)).spec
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


def anchor_assets(assets: Assets, settings: TrainingSettings) -> Assets:
    """Return `assets` with the version 1 that a fleet with `settings` starts from."""
    model, weights, _ = anchor_model_file(
        assets.spec, assets.initial_model_file, assets.validation_file, settings
    )
    if model.anchoring is None:
        return assets
    return replace(assets, initial_model_file=_cache_model(model.serialize_version(weights)))


def _import_weights(
    source: Source, settings: DataSettings, seed: int, validation_file: Path | None
) -> Assets:
    """Make version 1 as `mirabel init` does."""

    def write_datasets(directory: Path) -> None:
        for part, count in (
            (Part.VERSION_1, _HEAD_ROWS_PER_TASK),
            (Part.VALIDATION, _GATE_ROW_COUNT),
        ):
            write_dataset(
                directory / f"{part.name}.npz", source.spec, draw_part(source, part, count)
            )

    datasets = get_cached_directory("datasets", source.cache_key, write_datasets)
    validation_file = validation_file or datasets / f"{Part.VALIDATION.name}.npz"
    sources = ModelSources(
        dataset=datasets / f"{Part.VERSION_1.name}.npz",
        validation=validation_file,
        weights_file=Path(settings.weights or ""),
        factory=settings.model,
        precision=settings.precision,
        seed=seed,
    )
    inputs = read_model_inputs(sources)
    if (task_names := inputs.model.spec.task_names) != source.spec.task_names:
        raise InputError(
            f"{settings.weights}: with its tasks the model has {', '.join(task_names)}, "
            f"expected {', '.join(source.spec.task_names)}"
        )
    content = inputs.model.serialize_version(create_weights(sources, inputs))
    return Assets(inputs.model.spec, _cache_model(content), validation_file)


def _cache_model(content: bytes) -> Path:
    directory = get_cached_directory(
        "model",
        compute_digest(content),
        lambda directory: write_atomically(directory / "model.safetensors", content),
    )
    return directory / "model.safetensors"


def _compute_architecture_digests(model: Model) -> list[str]:
    """Return digests that change when a user edits the model's module or its tensors change."""
    module = sys.modules[pkgutil.resolve_name(model.spec.factory).__module__]
    module_file = getattr(module, "__file__", None)
    code = Path(module_file).read_bytes() if module_file else b""
    return [
        compute_digest(code),
        compute_digest(model.serialize_version(model.initialize_weights(0))),
    ]


def draw_initial_data(source: Source) -> LabelledData:
    """Return the examples that version 1 is trained on."""
    return draw_part(source, Part.VERSION_1, _TRAINING_ROWS_PER_TASK)


def _create_assets(
    directory: Path, source: Source, model: Model, seed: int, step_count: int
) -> None:
    validation = draw_part(source, Part.VALIDATION, _VALIDATION_ROWS_PER_TASK)
    write_dataset(directory / "validation.npz", model.spec, validation)
    weights = train_initial_model(model, draw_initial_data(source), seed, step_count)
    weights, _ = certify_model(model, weights)
    (directory / "model.safetensors").write_bytes(model.serialize_version(weights))
