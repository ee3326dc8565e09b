"""A fleet that trains scales stores its base weights once, on one real replica."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.cluster.backups import write_backup
from mirabel.common.errors import OperationError
from mirabel.common.files import compute_digest
from mirabel.coordinator.consensus.membership import bootstrap_replica
from mirabel.coordinator.fleet import guidance
from mirabel.coordinator.node import HEARTBEAT_INTERVAL_S
from mirabel.coordinator.storage.blobs import BlobStore
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.learning.exchange.deltas import apply_delta
from mirabel.learning.exchange.updates import create_random_update
from mirabel.learning.model.base_weights import ModelFiles
from mirabel.learning.model.model_files import BASE_DIGEST, decode_tensors, get_base_digest
from mirabel.learning.policy import early_commits
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from tests.coordinator.api.test_publishing import commit_updates, run_command
from tests.support.anchored_fleets import FRAMES, MODEL, create_anchored_model
from tests.support.coordinators import restore_replica, run_embedded_replica
from tests.support.waiting import wait_until_async


@pytest.fixture
async def replica(tmp_path):
    """Its version 1 is an ordinary model, as in a fleet that an older release created."""
    async with run_embedded_replica(tmp_path, spec=MODEL.spec) as replica:
        await replica.stop()
        fleet = replace(replica.config.fleet, policy_overrides={"training.parameters": "scales"})
        write_dataset(tmp_path / "gate.npz", MODEL.spec, FRAMES)
        replica.config = replace(replica.config, fleet=fleet, validation_file=tmp_path / "gate.npz")
        await replica.start()
        yield replica


async def publish_seed(replica, seed, *options):
    path = replica.layout.directory / "published"
    path.write_bytes(MODEL.serialize(MODEL.initialize_weights(seed)))
    return await run_command(replica, "publish", path, "--force", *options)


async def download_file(replica, path):
    status, content = await replica.send_request("GET", path, "box-a", "box")
    assert status == 200
    return content


async def train_scales(replica):
    """Commit a round, and return the new version's file, which its delta must rebuild."""
    pointer = await replica.create_client("box-a").read_current_model()
    previous = await download_file(replica, f"/v1/models/{pointer.digest}")
    model = MODEL.read_architecture(previous)
    assert model.trains_scales
    manifest = await commit_updates(replica, {"box-a": create_random_update(model, 0, 8)})
    content = await download_file(replica, f"/v1/models/{manifest.model_digest}")
    delta = await download_file(replica, f"/v1/deltas/{manifest.model_digest}")
    assert previous != content == apply_delta(model, previous, delta)
    assert decode_tensors(content).keys() == {*model.parameter_shapes, BASE_DIGEST}
    return content


async def send_report(replica, box_id, model_format):
    demand = DemandReport(1, 1, 1.0, *[(0,)] * 5)
    report = Report(box_id, demand, 1, 0, 0, software_version="0.2.0", model_format=model_format)
    return await replica.create_client(box_id).send_report(report)


def count_bases(replica):
    return len(list(replica.config.data_dir.glob("blobs/*.base")))


async def test_versions_share_a_base_through_publishes_rollbacks_and_a_restore(
    replica, tmp_path, monkeypatch
):
    decoded, decode_weights = [], ModelFiles.decode_weights
    monkeypatch.setattr(
        ModelFiles, "decode_weights", lambda *args: decoded.append(args[0]) or decode_weights(*args)
    )
    note = (await publish_seed(replica, 2))["note"]
    assert "train scales" in note
    assert "Capacity: up to" in note
    await train_scales(replica)
    content = await train_scales(replica)  # version 4
    base = await download_file(replica, f"/v1/models/{get_base_digest(decode_tensors(content))}")
    assert count_bases(replica) == 1

    # An export is an ordinary file with the version's answers. The version's own file is not one.
    await run_command(replica, "export", 4, "-o", tmp_path / "exported")
    model, exported = MODEL.read_architecture(content), (tmp_path / "exported").read_bytes()
    np.testing.assert_array_equal(
        MODEL.prepare(MODEL.deserialize(exported)).predict_all(FRAMES.inputs),
        model.prepare(model.deserialize(content, lambda _: base)).predict_all(FRAMES.inputs),
    )
    (tmp_path / "partial").write_bytes(content)
    with pytest.raises(OperationError, match="lacks the base weights"):
        await run_command(replica, "publish", tmp_path / "partial")

    await publish_seed(replica, 3, "--canary", "depot=north")
    await train_scales(replica)
    await run_command(replica, "promote", "--force")
    await train_scales(replica)
    await run_command(replica, "rollback", 1)
    assert (await commit_updates(replica, {"box-a": create_random_update(MODEL, 0)})).updates
    await run_command(replica, "rollback", 4)
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    version = await restore_replica(replica, tmp_path / "backup.zip")
    await asyncio.to_thread(replica.operator.resume_fleet)

    assert await asyncio.to_thread(replica.operator.download_model, version) == exported
    await train_scales(replica)
    assert count_bases(replica) == 2
    assert decoded
    for content, base in decoded:  # the gate never ran a version on another version's base
        assert get_base_digest(decode_tensors(content)) == (base and compute_digest(base))


async def test_a_commit_and_a_rollback_do_not_read_the_base(replica, monkeypatch):
    await publish_seed(replica, 2)
    await train_scales(replica)
    kinds, read_blob = [], BlobStore.read_blob
    monkeypatch.setattr(
        BlobStore, "read_blob", lambda self, key: kinds.append(key.kind) or read_blob(self, key)
    )
    await train_scales(replica)
    await run_command(replica, "rollback", 2)
    assert "model" in kinds
    assert "base" not in kinds


async def test_a_rollback_is_refused_if_its_base_is_lost(replica):
    await publish_seed(replica, 2)
    await run_command(replica, "rollback", 1)
    next(replica.config.data_dir.glob("blobs/*.base")).write_bytes(b"")
    status, body = await replica.send_request("POST", "/v1/admin/rollback/2")
    assert (status, b".base" in body) == (503, True)


async def test_uploads_are_paced_by_the_size_of_the_current_model(replica, monkeypatch):
    async def read_lead_s():
        return (await send_report(replica, "box-b", model_format=3)).upload_lead_s

    async def has_short_lead():
        return await read_lead_s() < whole_lead_s / 2

    monkeypatch.setattr(guidance, "PACED_BYTES_PER_S", 10)
    whole_lead_s = await read_lead_s()
    await publish_seed(replica, 2)
    await wait_until_async(has_short_lead)


async def test_version_1_may_be_anchored(replica):
    await replica.stop_and_delete_data()
    replica.config.data_dir.mkdir()
    replica.config = replace(replica.config, initial_model_file=replica.layout.directory / "first")
    model, weights = create_anchored_model(1)
    replica.config.initial_model_file.write_bytes(model.serialize(weights))
    bootstrap_replica(replica.config)
    await replica.start()

    for _ in range(2):
        await train_scales(replica)


async def test_alarms_shorten_a_short_period_only_if_the_model_trains_scales(replica, monkeypatch):
    async def send_alarm(box_id, task_indices=(0,)):
        demand = DemandReport(1, 1, 1.0, *[(0,)] * 5, alarm_task_indices=task_indices)
        report = Report(box_id, demand, 1, 0, 0, model_format=3)
        return await replica.create_client(box_id).send_report(report)

    async def is_shortened():
        return (await send_alarm("box-a")).remaining_s <= 65

    monkeypatch.setattr(guidance, "PACED_UPLOADS_PER_S", 0.02)
    period_s = replica.config.fleet.round_period_s
    monkeypatch.setattr(early_commits, "_WHOLE_MODEL_PERIOD_MIN_S", 2 * period_s)
    for box_id in ("box-a", "box-b", "box-c"):
        await send_alarm(box_id, ())
    # A box with an alarm is paced only against other such boxes.
    lead_s = (await send_alarm("box-a", ())).upload_lead_s
    assert (await send_alarm("box-a")).upload_lead_s < lead_s
    for box_id in ("box-b", "box-c"):
        await send_alarm(box_id)
    await asyncio.to_thread(replica.operator.resume_fleet)
    await asyncio.sleep(2 * HEARTBEAT_INTERVAL_S)
    assert not await is_shortened()
    await publish_seed(replica, 2)
    await asyncio.to_thread(replica.operator.resume_fleet)
    await wait_until_async(is_shortened)
