"""A box of an earlier release cannot load a detection task, and would not serve after a restart."""

import pytest
from msgspec.structs import replace

from mirabel.common.errors import OperationError
from mirabel.learning.model.model import load_model
from tests.coordinator.api.test_base_weights import send_report
from tests.coordinator.api.test_publishing import run_command
from tests.support.coordinators import run_embedded_replica
from tests.support.detection import HEIGHT, SPEC, WIDTH


async def test_detection_task_needs_force_only_if_an_old_box_would_get_it(tmp_path):
    model, path = load_model(SPEC), tmp_path / "published"
    first = model.replace_tasks(SPEC.tasks[:1])
    path.write_bytes(model.serialize(model.initialize_weights(1)))
    async with run_embedded_replica(tmp_path, spec=first.spec) as replica:
        await send_report(replica, "box-a", model_format=4)
        await send_report(replica, "box-b", model_format=3)
        with pytest.raises(OperationError, match=r"older release \(1, such as box-b\)"):
            await run_command(replica, "publish", path)
        await run_command(replica, "publish", path, "--canary", "depot=north")
        with pytest.raises(OperationError, match="older release"):
            await run_command(replica, "promote")
        await send_report(replica, "box-b", model_format=4)
        assert (await run_command(replica, "promote"))["version"] == 3


async def test_rollback_to_a_detection_task_needs_force_only_if_an_old_box_would_get_it(tmp_path):
    model, path = load_model(SPEC), tmp_path / "published"
    first = model.replace_tasks(SPEC.tasks[:1])
    path.write_bytes(model.serialize(model.initialize_weights(1)))
    async with run_embedded_replica(tmp_path, spec=first.spec) as replica:
        await run_command(replica, "publish", path, "--canary", "depot=north")
        await run_command(replica, "promote")
        await send_report(replica, "box-b", model_format=3)
        await run_command(replica, "rollback", 1)
        await run_command(replica, "rollback", 2)  # box-b lacks the canary's tag
        with pytest.raises(OperationError, match=r"older release \(1, such as box-b\).*--force"):
            await run_command(replica, "rollback", 3)
        await run_command(replica, "rollback", 3, "--force")
        await run_command(replica, "rollback", 1)
        await run_command(replica, "tag", "box-b", "depot=north")
        assert not (await run_command(replica, "rollback", 2))["model"]["variants"]  # it has ended
        await send_report(replica, "box-b", model_format=4)
        assert (await run_command(replica, "rollback", 3))["model"]["version"] == 9


async def test_no_tag_gives_an_old_box_a_detection_canary(tmp_path):
    model, path = load_model(SPEC), tmp_path / "published"
    path.write_bytes(model.serialize(model.initialize_weights(1)))
    async with run_embedded_replica(
        tmp_path, spec=model.replace_tasks(SPEC.tasks[:1]).spec
    ) as replica:
        await send_report(replica, "box-a", model_format=4)
        await send_report(replica, "box-b", model_format=3)
        await run_command(replica, "publish", path, "--canary", "depot=north")
        for command in (("tag", "box-b"), ("enroll", "box-b", "--accept-small-steps", "--tag")):
            with pytest.raises(OperationError, match="box-b runs an older release"):
                await run_command(replica, *command, "depot=north")
        await run_command(replica, "tag", "box-b", "depot=south")
        await run_command(replica, "tag", "box-a", "depot=north")


@pytest.mark.parametrize("shape", [(WIDTH, HEIGHT, 3), (2 * HEIGHT, 2 * WIDTH, 3)])
async def test_publish_refuses_a_feature_map_of_another_image_size(tmp_path, shape):
    """The file is what `fit --image-size` of 0.5.0 wrote."""
    stale = load_model(replace(load_model(SPEC).spec, input_shape=shape))
    (path := tmp_path / "model").write_bytes(stale.serialize(stale.initialize_weights(1)))
    spec = replace(SPEC, input_shape=shape, tasks=SPEC.tasks[:1])
    async with run_embedded_replica(tmp_path, spec=spec) as replica:
        for options in ((), ("--force",), ("--canary", "depot=north")):
            with pytest.raises(OperationError, match="fitted for a feature map of"):
                await run_command(replica, "publish", path, *options)
