"""`publish` and `promote` compare a model with the one that it replaces."""

import pytest
from msgspec.structs import replace
from PIL import Image
from torch import nn

from mirabel.common.errors import InputError, OperationError
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.fitting.certification import certify_model
from mirabel.learning.fitting.precision import choose_precision
from mirabel.learning.model.backbone import CERTIFICATE
from mirabel.learning.model.base_weights import export_model
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.policy.settings import TrainingSettings
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from tests.coordinator.api.test_publishing import label_random_inputs, run_command, write_model
from tests.support.anchored_fleets import FRAMES
from tests.support.commands import invoke_command
from tests.support.coordinators import run_embedded_replica

SPEC = ModelSpec((TaskSpec("kind", 3),), f"{__name__}:create_backbone", input_shape=(8, 8, 3))
MODEL = Model(SPEC)
CANARY = ("--canary", "depot=north")


class PooledConvolution(nn.Conv2d):
    """Takes images of any size."""

    def forward(self, images):
        return super().forward(images.permute(0, 3, 1, 2)).mean((2, 3))


def create_backbone(spec):
    return TorchBackbone(lambda: PooledConvolution(3, 16, 3), spec)


@pytest.fixture
async def torch_replica(tmp_path):
    async with run_embedded_replica(tmp_path, spec=SPEC) as replica:
        await run_command(replica, "export", 1, "-o", tmp_path / "current")
        yield replica


def fit_model(directory, *options):
    files = ("--weights", directory / "current", "-o", directory / "next")
    return invoke_command("fit", "--model", SPEC.factory, "--force", *files, *options)


def write_images(directory):
    for level in (0, 1):
        (directory / "light" / str(level)).mkdir(parents=True)
        for index in range(10):
            Image.new("L", (20, 20), 200 * level).save(directory / f"light/{level}/{index}.png")
    return directory / "light"


async def test_removing_a_task_needs_force_except_in_a_rollback(replica):
    await run_command(replica, "publish", write_model(replica, "wider", TaskSpec("doors", 2))[1])
    _, path = write_model(replica, "narrower")
    for options in ((), CANARY):
        with pytest.raises(OperationError, match=r"lacks the task doors.*--force"):
            await run_command(replica, "publish", path, *options)
    await run_command(replica, "publish", path, *CANARY, "--force")
    with pytest.raises(OperationError, match="lacks the task doors"):
        await run_command(replica, "promote")
    await run_command(replica, "rollback", 1)
    assert (await run_command(replica, "publish", path))["version"] == 5


async def test_a_removed_class_needs_force_and_its_rows_count_as_wrong(replica, tmp_path):
    first, *others = replica.model.spec.tasks
    wider = replica.model.replace_tasks((replace(first, class_count=40), *others))
    (tmp_path / "wider").write_bytes(wider.serialize(wider.initialize_weights(7)))
    await run_command(replica, "publish", tmp_path / "wider")
    model, path = write_model(replica, "narrower")
    data = label_random_inputs(model, model.initialize_weights(7))
    data.labels[0][:50] = 39
    write_dataset(tmp_path / "gate.npz", wider.spec, data)
    await run_command(replica, "gate-data", tmp_path / "gate.npz")

    with pytest.raises(OperationError, match=f"lacks {40 - first.class_count} of the 40 classes"):
        await run_command(replica, "publish", path)
    publication = await run_command(replica, "publish", path, "--force")
    assert publication["gate_accuracies"][first.name] == 0.75


async def test_publish_certifies_a_model_that_was_written_in_python(torch_replica, tmp_path):
    (tmp_path / "plain").write_bytes(MODEL.serialize(MODEL.initialize_weights(1)))
    await run_command(torch_replica, "publish", tmp_path / "plain", "--force")
    await run_command(torch_replica, "export", 2, "-o", tmp_path / "exported")
    assert CERTIFICATE in MODEL.deserialize((tmp_path / "exported").read_bytes())


async def test_the_fleet_keeps_its_precision_without_force(torch_replica, tmp_path):
    weights = choose_precision(MODEL, MODEL.initialize_weights(1), FRAMES, "int8").weights
    (tmp_path / "int8").write_bytes(MODEL.serialize(weights))
    with pytest.raises(OperationError, match=r"is in INT8.*--force"):
        await run_command(torch_replica, "publish", tmp_path / "int8")
    await run_command(torch_replica, "publish", tmp_path / "int8", "--force")
    await run_command(torch_replica, "publish", tmp_path / "int8")


async def test_int8_can_be_requested_and_losing_it_needs_force(torch_replica, tmp_path):
    write_dataset(tmp_path / "gate.npz", SPEC, FRAMES)
    fit_model(tmp_path, "--precision", "int8", "--validation", tmp_path / "gate.npz")
    await run_command(torch_replica, "publish", tmp_path / "next", *CANARY)
    await run_command(torch_replica, "promote")

    with pytest.raises(OperationError, match=r"served in float32.*--force"):
        await run_command(torch_replica, "publish", tmp_path / "current")
    await run_command(torch_replica, "publish", tmp_path / "current", *CANARY, "--force")
    with pytest.raises(OperationError, match="served in float32"):
        await run_command(torch_replica, "promote")


async def test_a_model_that_was_fitted_at_another_size_is_refused(torch_replica, tmp_path):
    options = ("--dataset", write_images(tmp_path))
    fit_model(tmp_path, *options, "--image-size", 16)
    with pytest.raises(OperationError, match=r"\[16, 16, 3\], expected UINT8 \[8, 8, 3\]"):
        await run_command(torch_replica, "publish", tmp_path / "next", "--force")
    fit_model(tmp_path, *options, "--image-size", 8)
    assert (await run_command(torch_replica, "publish", tmp_path / "next"))["version"] == 2


async def test_a_model_that_was_serialized_at_another_size_is_refused(torch_replica, tmp_path):
    model = Model(replace(SPEC, input_shape=(16, 16, 3)))
    (tmp_path / "next").write_bytes(model.serialize(model.initialize_weights(7)))
    with pytest.raises(OperationError, match=r"\[16, 16, 3\], expected UINT8 \[8, 8, 3\]"):
        await run_command(torch_replica, "publish", tmp_path / "next", "--force")


async def test_a_version_omits_the_metadata_that_fit_adds(torch_replica, tmp_path):
    fit_model(tmp_path, "--image-size", 8, "--precision", "fp32")
    await run_command(torch_replica, "publish", tmp_path / "next")
    await run_command(torch_replica, "export", 2, "-o", tmp_path / "stored")
    weights, _ = certify_model(MODEL, MODEL.deserialize((tmp_path / "current").read_bytes()))
    assert (tmp_path / "stored").read_bytes() == MODEL.serialize_version(weights)


def test_fit_does_not_guess_the_image_size_of_a_model_file(tmp_path):
    weights, options = MODEL.initialize_weights(1), ("--dataset", write_images(tmp_path))
    (tmp_path / "current").write_bytes(MODEL.serialize_version(weights))
    with pytest.raises(InputError, match="--image-size"):
        fit_model(tmp_path, *options)
    model, weights, _ = anchor_model(MODEL, weights, FRAMES, TrainingSettings(parameters="scales"))
    (tmp_path / "current").write_bytes(export_model(model.serialize(weights), None))
    assert "rows of UINT8 [8, 8, 3]" in fit_model(tmp_path, *options)


async def test_the_gate_takes_a_file_from_fit_that_labels_only_a_new_task(torch_replica, tmp_path):
    options = ("--image-size", 8, "--validation-output", tmp_path / "gate.npz")
    fit_model(tmp_path, "--dataset", write_images(tmp_path), *options)
    result = await run_command(torch_replica, "gate-data", tmp_path / "gate.npz")
    assert result["label_counts"] == {"kind": 0, "light": 2}
    publication = await run_command(torch_replica, "publish", tmp_path / "next")
    assert list(publication["gate_accuracies"]) == ["light"]


async def test_a_rollback_to_a_model_that_boxes_cannot_download_is_refused(replica, monkeypatch):
    await run_command(replica, "publish", write_model(replica, "wider", TaskSpec("doors", 2))[1])
    monkeypatch.setattr(
        "mirabel.coordinator.aggregation.fleet_aggregator.MODEL_GROWTH_BYTES_MAX", 0
    )
    await run_command(replica, "rollback", 1)
    with pytest.raises(OperationError, match="boxes download at most"):
        await run_command(replica, "rollback", 2, "--force")


def create_wide_backbone(spec):
    return TorchBackbone(lambda: PooledConvolution(3, 4200, 1), spec)


async def test_a_model_that_boxes_cannot_download_is_always_refused(tmp_path):
    spec = replace(SPEC, factory=f"{__name__}:create_wide_backbone")
    async with run_embedded_replica(tmp_path, spec=spec) as replica:
        _, path = write_model(replica, "large", TaskSpec("routes", 4096))
        with pytest.raises(OperationError, match="boxes download at most"):
            await run_command(replica, "publish", path, "--force")


async def test_changing_a_task_that_the_gate_has_no_labels_for_needs_force(replica, tmp_path):
    model, path = write_model(replica, "other")
    data = label_random_inputs(model, model.initialize_weights(7))
    data.labels[0][:] = -1
    write_dataset(tmp_path / "gate.npz", model.spec, data)
    await run_command(replica, "gate-data", tmp_path / "gate.npz")
    with pytest.raises(OperationError, match=rf"no label for {model.spec.task_names[0]}.*--force"):
        await run_command(replica, "publish", path)
    await run_command(replica, "publish", path, "--force")
    await run_command(replica, "publish", path)
