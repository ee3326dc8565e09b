"""A restore serves no model that a command withdrew after the backup."""

import asyncio
import random
import shutil
import time
from unittest.mock import AsyncMock

import pytest

from mirabel.cluster.backups import import_records, prepare_restore, write_backup
from mirabel.cluster.change_records import ChangeRecords
from mirabel.cluster.coordinator_configs import read_coordinator_configs
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.withdrawals import find_rollback_target
from mirabel.coordinator.protocol.versions import VersionReader
from mirabel.learning.datasets.datasets import write_dataset
from tests.coordinator.api.test_publishing import (
    commit_updates,
    create_three_updates,
    label_random_inputs,
    read_directive,
    run_command,
    write_model,
)
from tests.coordinator.api.test_rollouts import boxes, start_rollout  # noqa: F401
from tests.support.coordinators import restore_replica


async def save_backup(replica):
    await asyncio.to_thread(write_backup, replica.operator, path := replica.layout.directory / "b")
    return path


async def restore_and_resume(replica, path, first_version=None):
    await restore_replica(replica, path, first_version)
    return await asyncio.to_thread(replica.operator.resume_fleet)


async def commit_round(replica):
    manifest = await commit_updates(replica, create_three_updates(replica.model))
    assert manifest.status == "committed"
    return manifest


async def test_restore_does_not_revive_a_canary_that_was_withdrawn_after_the_backup(
    replica,
    boxes,  # noqa: F811
):
    await start_rollout(replica, "50%,100%")
    assert await boxes.send_reports()
    path = await save_backup(replica)
    await run_command(replica, "rollout", "abort")
    await restore_replica(replica, path)
    assert await boxes.send_reports() == set()


@pytest.mark.parametrize("canary", [("--stages", "50%,100%"), ("--canary", "group=a")])
@pytest.mark.parametrize("command", ["abort", "rollback", "publish", None])
async def test_only_a_canary_that_has_not_ended_outlives_a_restore(
    replica,
    boxes,  # noqa: F811
    canary,
    command,
):
    model_file = write_model(replica, "next")[1]
    await run_command(replica, "publish", model_file, *canary)
    await run_command(replica, "rollout", "abort")  # of an earlier canary
    await run_command(replica, "publish", model_file, *canary)
    digest = (await commit_round(replica)).model_digest
    path = await save_backup(replica)
    if command:
        arguments = {
            "abort": ("rollout", "abort"),
            "rollback": ("rollback", "3"),
            "publish": ("publish", model_file),
        }
        await run_command(replica, *arguments[command])
    copy = replica.layout.get_config_file("coordinator-0").with_name("backup.zip")
    for backup_file, first_version in ((path, 1000), (copy, 2000)):
        state = await restore_and_resume(replica, backup_file, first_version)
        assert (state.model.digest == digest) == (command != "rollback")
        is_running = bool(state.rollout and state.rollout.is_running)
        assert is_running == (command is None and canary[0] == "--stages")
        assert len(state.model.variants) == (command is None)
        assert len((await commit_round(replica)).variants) == (command is None)


@pytest.mark.parametrize(
    ("targets", "expected_version"), [((2,), 2), ((1, 3), 3), ((2, 1), 1), ((4,), 3), ((2, 5), 2)]
)
async def test_restore_repeats_later_rollbacks(replica, targets, expected_version):
    digests = {1: (await asyncio.to_thread(replica.operator.resume_fleet)).model.digest}
    for version in (2, 3):
        digests[version] = (await commit_round(replica)).model_digest
    path = await save_backup(replica)
    await commit_round(replica)
    for target in targets:
        await run_command(replica, "rollback", str(target))
    assert (await restore_and_resume(replica, path)).model.digest == digests[expected_version]
    await commit_round(replica)
    assert (await run_command(replica, "rollback", "3"))["model"]["digest"] == digests[3]


async def test_restore_repeats_the_rollback_of_another_directory(replica, tmp_path):
    await run_command(replica, "publish", write_model(replica, "next")[1])
    path, other = await save_backup(replica), FleetLayout(tmp_path / "copy")
    source = replica.layout.operator_config_file.parent
    shutil.copytree(source, other.operator_config_file.parent)
    state = await asyncio.to_thread(OperatorClient(other.operator_config_file).roll_back, 1)
    import_records(replica.layout, other, path)
    assert (await restore_and_resume(replica, path)).model.digest == state.model.digest


def test_restored_version_is_the_newest_saved_ancestor_of_the_last_one():
    for seed in range(300):
        generator, parents, rollbacks = random.Random(seed), {}, {}
        for version in range(2, 20):
            parents[version] = version - 1
            if generator.random() < 0.25:
                parents[version] = rollbacks[version] = generator.randrange(1, version)
        for saved_version in range(1, 20):
            ancestor = 19
            while ancestor > saved_version:
                ancestor = parents[ancestor]
            target = find_rollback_target(rollbacks, saved_version) or saved_version
            assert min(target, saved_version) == ancestor


@pytest.mark.parametrize("backup_index", [1, 2])
async def test_restore_repeats_no_withdrawal_of_an_earlier_drill(replica, tmp_path, backup_index):
    """Two drills use one directory. The backup follows the first `backup_index` of them."""
    await run_command(replica, "publish", write_model(replica, "next")[1])
    await run_command(replica, "publish", write_model(replica, "last")[1], "--canary", "group=a")
    expected = (await asyncio.to_thread(replica.operator.freeze_fleet)).model
    path, other = await save_backup(replica), FleetLayout(tmp_path / "copy")
    for directory in ("operator", "nodes"):
        shutil.copytree(replica.layout.directory / directory, other.directory / directory)
    [config] = read_coordinator_configs(other).values()
    first_version, records = int(time.time()) - 100, ChangeRecords(other.operator_config_file)
    for version in (first_version, first_version + (50 if backup_index == 2 else 200)):
        shutil.rmtree(config.data_dir, ignore_errors=True)
        prepare_restore(other, path, version)
    records.write_rollback(first_version + 1, 1)
    records.write_canary_end_version(first_version + 1)
    import_records(replica.layout, other, path)
    model = (await restore_and_resume(replica, path, first_version + 300)).model
    assert (model.digest, len(model.variants)) == (expected.digest, 1)


async def test_repeated_rollback_gives_no_error_rates_of_replaced_gate_data(replica, monkeypatch):
    model, gate_file = replica.model, replica.layout.directory / "gate.npz"
    data = label_random_inputs(
        model, model.deserialize(replica.config.initial_model_file.read_bytes())
    )
    write_dataset(gate_file, model.spec, data)
    await run_command(replica, "gate-data", gate_file)
    await commit_round(replica)
    write_dataset(gate_file, model.spec, data.select_rows(list(range(100))))
    await run_command(replica, "gate-data", gate_file)
    await commit_round(replica)
    path = await save_backup(replica)
    await run_command(replica, "rollback", "2")
    monkeypatch.setattr(VersionReader, "prepare_gate", AsyncMock())  # before the new measurement
    await restore_replica(replica, path)
    assert not (await read_directive(replica, "box-a")).model.error_rates


async def test_restore_does_not_revive_a_canary_that_was_withdrawn_with_no_record(
    replica,
    boxes,  # noqa: F811
    tmp_path,
):
    await start_rollout(replica, "50%,100%")
    assert await boxes.send_reports()
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    await asyncio.to_thread(replica.operator.send_with_failover, "POST", "/v1/admin/rollout/abort")
    await restore_replica(replica, tmp_path / "backup.zip")
    assert await boxes.send_reports() == set()


async def test_restored_rollout_has_no_box_until_the_operator_resumes_its_stage(
    replica,
    boxes,  # noqa: F811
):
    await start_rollout(replica, "25%,50%,100%")
    await run_command(replica, "rollout", "advance")
    assert (member_ids := await boxes.send_reports())
    for first_version in (1000, 2000):
        state = await restore_and_resume(replica, await save_backup(replica), first_version)
        assert state.rollout.stages == (0, 50, 100)
        assert await boxes.send_reports() == set()
    await run_command(replica, "rollout", "advance")
    assert await boxes.send_reports() == member_ids
