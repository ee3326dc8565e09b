"""The part of creating a fleet that `up` and `init` share."""

import contextlib
import secrets
import tempfile
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from mirabel.box.config import DeviceSettings
from mirabel.cli.model_setup import create_model
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.plan import BoxPlan, CoordinatorPlan, FleetPlan
from mirabel.common.errors import InputError, OperationError
from mirabel.learning.datasets.array_datasets import encode_dataset
from mirabel.learning.datasets.datasets import DatasetOptions, read_dataset_for_model
from mirabel.learning.exchange.variants import needs_small_steps
from mirabel.learning.fitting.acceptance import require_force
from mirabel.learning.fitting.anchoring import anchor_model_file
from mirabel.learning.fitting.initial_model import ModelSources
from mirabel.learning.fitting.initial_training import QUICK_INITIAL_STEP_COUNT
from mirabel.learning.fitting.reproducibility import check_row_independence
from mirabel.learning.model.model import load_model
from mirabel.learning.model.quality import assess_model
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.model.speed import describe_capacity
from mirabel.learning.policy.policies import get_policy, split_deployable_policy
from mirabel.wire.fleet import FleetSettings

SMALL_STEPS_NOTICE = (
    "shares_small_steps is on, so that one or two boxes can learn. Every box can reconstruct "
    "the others' images from their steps; `mirabel small-steps off` ends that"
)


@dataclass(frozen=True, kw_only=True)
class FleetOptions:
    sources: ModelSources
    policy: str
    round_period_s: float
    deadline_ms: float
    device: DeviceSettings


@contextlib.contextmanager
def plan_fleet(
    options: FleetOptions,
    coordinators: Sequence[CoordinatorPlan],
    box_ports: Sequence[int],
    print_line: Callable[[str], None],
) -> Iterator[FleetPlan]:
    """Create version 1 and describe its fleet. The plan's files exist until the block ends."""
    policy_name, policy_overrides = split_deployable_policy(options.policy)
    with tempfile.TemporaryDirectory(prefix="mirabel-") as directory:
        spec, model_file, validation_file = _create_files(
            options.sources, Path(directory), print_line
        )
        policy = get_policy(policy_name, policy_overrides)
        model, weights, note = anchor_model_file(spec, model_file, validation_file, policy.training)
        print_line(note)
        if options.device.kind == "native":
            print_line(describe_capacity(model, weights))
        if needs_small_steps(len(box_ports)) or policy.variants.shares_small_steps:
            print_line(SMALL_STEPS_NOTICE)
        elif not box_ports:
            print_line("To learn with only one or two boxes, run `mirabel small-steps on`")
        if model.anchoring is not None:
            model_file = Path(directory) / "anchored.safetensors"
            model_file.write_bytes(model.serialize_version(weights))
        yield FleetPlan(
            fleet=FleetSettings(
                fleet_id=f"fleet-{secrets.token_hex(4)}",
                model=spec,
                policy=policy_name,
                policy_overrides=policy_overrides,
                deadline_ms=options.deadline_ms,
                round_period_s=options.round_period_s,
            ),
            initial_model_file=model_file,
            validation_file=validation_file,
            coordinators=tuple(coordinators),
            boxes=tuple(
                BoxPlan(port=port, device=options.device, seed=index)
                for index, port in enumerate(box_ports)
            ),
            default_device=options.device,
        )


def migrate_small_steps(
    client: OperatorClient, layout: FleetLayout, print_line: Callable[[str], None]
) -> None:
    """Store `shares_small_steps` for a local cluster of one or two boxes from before 0.5.0."""
    box_ids = {path.parent.name for path in layout.list_config_files("box")}
    if not needs_small_steps(len(box_ids)):
        return
    try:
        if client.read_small_steps().is_stored:
            return
        # Revoked boxes count, since they keep their models and may be enrolled again.
        if needs_small_steps(len(box_ids | {box.id for box in client.list_boxes()})):
            client.set_small_steps(True)
            print_line(SMALL_STEPS_NOTICE)
    except OperationError as error:  # the cluster still serves
        print_line(f"Cannot check shares_small_steps; see `mirabel status`: {error}")


def _create_files(
    sources: ModelSources, directory: Path, print_line: Callable[[str], None]
) -> tuple[ModelSpec, Path, Path | None]:
    """Return the model's spec, version 1's file and the gate's file."""
    if sources.dataset is None and sources.weights_file is None:
        return _prepare_demonstration(sources, print_line)
    model, weights, validation, *_ = create_model(sources, print_line)
    model_file, validation_file = directory / "model.safetensors", directory / "validation.npz"
    model_file.write_bytes(model.serialize_version(weights))
    if not validation:
        return model.spec, model_file, None
    validation_file.write_bytes(encode_dataset(model.spec, validation))
    return model.spec, model_file, validation_file


def _prepare_demonstration(
    sources: ModelSources, print_line: Callable[[str], None]
) -> tuple[ModelSpec, Path, Path]:
    """A trial with neither data nor weights uses the scenes that the bundled scenarios send."""
    from mirabel.harness.data.assets import prepare_assets
    from mirabel.harness.data.sources import DataSettings

    if sources.dataset_options != DatasetOptions() or sources.precision == "int8":
        raise InputError("--task, --image-size and --precision need --dataset")
    print_line("Version 1 is trained on synthetic scenes; --dataset and --weights bring your own")
    step_count = sources.training_step_count or QUICK_INITIAL_STEP_COUNT
    settings = DataSettings(model=sources.factory, initial_step_count=step_count)
    assets = prepare_assets(settings, sources.seed, sources.validation)
    model = load_model(assets.spec)
    prepared = model.prepare(model.deserialize(assets.initial_model_file.read_bytes()))
    validation = read_dataset_for_model(assets.validation_file, assets.spec)
    check_row_independence(model, prepared.weights, validation)
    require_force(assess_model(prepared, validation).defects, sources.force)
    return assets.spec, assets.initial_model_file, assets.validation_file
