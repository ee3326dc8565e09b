"""A restore serves no model that a command withdrew after the backup."""

import asyncio
import random
import shutil
import time
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from mirabel.cluster.backups import import_records, prepare_restore, write_backup
from mirabel.cluster.change_records import ChangeRecords, WithdrawalIntent
from mirabel.cluster.coordinator_configs import read_coordinator_configs
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.publishing import change_rollout
from mirabel.cluster.withdrawals import find_rollback_target
from mirabel.common.errors import OperationError
from mirabel.coordinator.consensus.membership import bootstrap_replica
from mirabel.coordinator.protocol.versions import VersionReader
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.wire.withdrawals import Withdrawals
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
    records.write_withdrawals(Withdrawals(0, ((first_version + 1, 1),), first_version + 1))
    records.write_withdrawal_intent(WithdrawalIntent(first_version, 1, time.time()))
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


async def publish_bad_model(replica, is_canary):
    """Return a later backup, the command that withdraws the model, and the good models' digests."""
    good = (await asyncio.to_thread(replica.operator.resume_fleet)).model.digest
    options = ("--canary", "group=a") * is_canary
    await run_command(replica, "publish", write_model(replica, "next")[1], *options)
    operator = replica.operator

    def withdraw_model():
        return change_rollout(operator, "abort") if is_canary else operator.roll_back(1)

    return await save_backup(replica), withdraw_model, {good}


async def list_restored_digests(replica, path, first_version=None):
    model = (await restore_and_resume(replica, path, first_version)).model
    return {item.digest for item in model.models.values()}


async def interrupt_command(monkeypatch, command, has_effect):
    send_command = OperatorClient._send_command

    def lose_reply(*arguments):
        if has_effect:
            send_command(*arguments)
        raise OperationError("the link is down")

    with monkeypatch.context() as patch:
        patch.setattr(OperatorClient, "_send_command", lose_reply)
        with pytest.raises(OperationError, match="link is down"):
            await asyncio.to_thread(command)


@pytest.mark.parametrize("is_canary", [False, True])
@pytest.mark.parametrize("is_status_read", [False, True])
async def test_restore_repeats_a_withdrawal_whose_reply_was_lost(
    replica, monkeypatch, is_canary, is_status_read
):
    path, command, expected = await publish_bad_model(replica, is_canary)
    await interrupt_command(monkeypatch, command, has_effect=True)
    if is_status_read:
        await run_command(replica, "status")
        assert not ChangeRecords(replica.operator.config_file).read_withdrawal_intents()
    for first_version in (1000, 2000):
        assert await list_restored_digests(replica, path, first_version) == expected


@pytest.mark.parametrize("is_canary", [False, True])
@pytest.mark.parametrize("proof", ["command", "backup", "status"])
async def test_restore_repeats_no_withdrawal_that_is_known_to_have_failed(
    replica, monkeypatch, is_canary, proof
):
    path, command, good_digests = await publish_bad_model(replica, is_canary)
    await interrupt_command(monkeypatch, command, has_effect=False)
    if proof == "command":
        await run_command(replica, "freeze")
    else:
        monkeypatch.setattr("mirabel.cluster.operator_client.REPLY_TIMEOUT_S", 0.0)
        await (save_backup(replica) if proof == "backup" else run_command(replica, "status"))
    assert await list_restored_digests(replica, path) != good_digests


@pytest.fixture
def bootstrap_without_id(monkeypatch):
    """A fleet that an earlier release bootstrapped never gets an id."""
    monkeypatch.setattr(Withdrawals, "create_instance", Withdrawals)


@pytest.mark.parametrize("words", [("freeze",), ("rollback", "2")])
async def test_command_with_the_same_revision_disproves_an_intent_in_a_fleet_with_no_id(
    bootstrap_without_id, replica, monkeypatch, words
):
    assert not (await asyncio.to_thread(replica.operator.freeze_fleet)).withdrawals.instance_id
    path, command, first_digests = await publish_bad_model(replica, is_canary=False)
    await interrupt_command(monkeypatch, command, has_effect=False)
    await run_command(replica, *words)
    assert await list_restored_digests(replica, path) != first_digests


@pytest.mark.parametrize("source", ["recent", "not_ready", "older_release"])
async def test_status_that_may_be_outdated_disproves_no_intent(replica, source):
    [status] = (await asyncio.to_thread(replica.operator.get_statuses)).values()
    if source == "older_release":  # it omits both fields, whatever commands have run
        state = replace(status.fleet, withdrawals=Withdrawals(), command_count=0)
        status = replace(status, fleet=state)
    records = ChangeRecords(replica.operator.config_file)
    time_s = time.time() if source == "recent" else 0.0
    records.write_withdrawal_intent(WithdrawalIntent(status.fleet.command_count, 1, time_s))
    replica.operator.record_statuses([replace(status, ready=source != "not_ready")])
    assert records.read_withdrawal_intents()


async def test_restore_repeats_no_refused_command(replica):
    path, _, _ = await publish_bad_model(replica, is_canary=True)
    with pytest.raises(OperationError):
        await asyncio.to_thread(replica.operator.publish_content, b"no model", "force=true")
    assert len(await list_restored_digests(replica, path)) == 2


@pytest.mark.parametrize(
    ("route", "command"),
    [(x, y) for x in ("rollback/1", "rollout/abort") for y in ("status", "freeze", "backup")]
    + [("rollout/abort", "abort")],
)
async def test_later_command_records_a_withdrawal_of_the_dashboard(
    replica, tmp_path, route, command
):
    path, withdraw_model, expected = await publish_bad_model(replica, route == "rollout/abort")
    await asyncio.to_thread(replica.operator.send_with_failover, "POST", f"/v1/admin/{route}")
    await commit_round(replica)
    if command == "abort":
        with pytest.raises(OperationError, match="has no canary"):
            await asyncio.to_thread(withdraw_model)
    elif command == "backup":
        await asyncio.to_thread(write_backup, replica.operator, tmp_path / "later.zip")
    else:
        await run_command(replica, command)
    assert await list_restored_digests(replica, path) == expected


@pytest.mark.parametrize("is_canary", [False, True])
async def test_withdrawal_of_an_earlier_fleet_does_not_change_a_restore(replica, is_canary):
    _, withdraw_model, _ = await publish_bad_model(replica, is_canary)
    await asyncio.to_thread(withdraw_model)
    await replica.stop_and_delete_data()
    bootstrap_replica(replica.config)
    await replica.start()
    path, withdraw_model, good_digests = await publish_bad_model(replica, is_canary)
    assert await list_restored_digests(replica, path, 1000) != good_digests
    await asyncio.to_thread(withdraw_model)  # the restored fleet is the same instance
    assert await list_restored_digests(replica, path, 2000) == good_digests


async def test_rollback_is_named_in_every_later_pointer(replica):
    await commit_round(replica)
    await run_command(replica, "rollback", "1")
    await commit_round(replica)
    await run_command(replica, "publish", write_model(replica, "next")[1])
    assert (await read_directive(replica, "box-a")).model.rollback_version == 3
