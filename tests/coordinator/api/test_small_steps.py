"""`shares_small_steps` is stored state. While it is off, no box can read a step of under three."""

import asyncio
import random
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from mirabel.cli.application import create_application
from mirabel.cli.fleet_setup import SMALL_STEPS_NOTICE, migrate_small_steps
from mirabel.cluster.backups import write_backup
from mirabel.cluster.publishing import promote_canary
from mirabel.common.errors import OperationError
from mirabel.common.files import compute_digest
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.protocol.records import HEAD_KEY
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from tests.coordinator.api.test_inventory import send_report
from tests.coordinator.api.test_publishing import commit_updates, run_command
from tests.support.coordinators import restore_replica, run_embedded_replica

BOX_IDS = ("a", "b", "c", "d")
COORDINATE_COUNT = 8  # that one update changes


async def commit_step(replica, box_ids):
    """Return the reason for which the round is skipped, or `None`."""
    payloads = {key: replica.create_upload(key, seed=ord(key)).payload for key in box_ids}
    return (await commit_updates(replica, payloads)).reason


async def list_warnings(replica):
    return " ".join((await run_command(replica, "status"))["warnings"])


async def needs_confirmation(replica, box_id):
    try:
        await run_command(replica, "enroll", box_id)
    except OperationError as error:
        if "--accept-small-steps" not in str(error):
            raise
        return True
    return False


async def remove_setting(replica):
    """Rewrite the head as the releases before 0.5.0 stored it."""
    await replica.stop()
    store = SqliteStore(*replica.config.data_dir.rglob("*.sqlite"))
    entry = await store.read_key(HEAD_KEY)
    head = msgspec.json.decode(entry.value)
    del head["shares_small_steps"], head["has_earlier_small_steps"]
    assert await store.compare_and_swap(HEAD_KEY, entry.revision, msgspec.json.encode(head))
    await store.close()
    await replica.start()


class History:
    """Random commands and rounds. Each update changes parameters that no other update changes.

    So the parameters in which two models differ identify the boxes behind their difference.
    """

    def __init__(self, replica, seed):
        self.replica, self.operator = replica, replica.operator
        self.random = random.Random(seed)
        self.uploader_ids = []  # by the index of the update
        self.revoked_ids = set()
        self.downloads = {box_id: {} for box_id in (*BOX_IDS, "new")}  # parameters by digest
        self.digests = {compute_digest(replica.config.initial_model_file.read_bytes())}
        self.backup_file = replica.layout.directory / "backup.zip"
        self.restored_version = 0

    def create_update(self, box_id, is_drifted):
        model, start = self.replica.model, len(self.uploader_ids) * COORDINATE_COUNT
        self.uploader_ids.append(box_id)
        delta = np.zeros(model.parameter_count, np.float32)
        delta[start : start + COORDINATE_COUNT] = 0.01
        scores = (20, 0) if is_drifted else ()
        record = TrainingRecord((100, 100), (60, 10), (0.5, 0.5), 10, drift_scores=scores)
        return encode_update(model, record, delta)

    async def commit_round(self, box_count, is_drifted=False):
        box_ids = self.random.sample(sorted(set(BOX_IDS) - self.revoked_ids), box_count)
        await commit_updates(
            self.replica, {key: self.create_update(key, is_drifted) for key in box_ids}
        )

    async def run_action(self, action):
        operator, active_count = self.operator, len(BOX_IDS) - len(self.revoked_ids)
        index = await asyncio.to_thread(write_backup, operator, self.backup_file.with_stem("now"))
        version = self.random.choice(index.catalog.versions).version
        match action:
            case "small_round" | "drift":
                box_count = min(self.random.randint(1, 2), active_count)
                await self.commit_round(box_count, action == "drift")
            case "full_round":
                await self.commit_round(active_count)
            case "publish" | "canary":
                content = await asyncio.to_thread(operator.download_model, version)
                query = "force=true" + "&canary=depot%3Dnorth" * (action == "canary")
                await asyncio.to_thread(operator.publish_content, content, query)
            case "promote" if index.head.current.has_canary:
                await asyncio.to_thread(promote_canary, operator, True)
            case "rollback":
                await asyncio.to_thread(operator.roll_back, version)
            case "revoke":
                box_id = self.random.choice(sorted(set(BOX_IDS) - self.revoked_ids))
                await asyncio.to_thread(operator.revoke_box, box_id)
                self.revoked_ids.add(box_id)
            case "backup":
                await asyncio.to_thread(write_backup, operator, self.backup_file)
            case "restore":
                self.restored_version += 1000
                await restore_replica(self.replica, self.backup_file, self.restored_version)
                await asyncio.to_thread(operator.resume_fleet)

    async def download_models(self):
        """Every box requests every model that was ever committed, and keeps what it gets."""
        model = self.replica.model
        for manifest in await asyncio.to_thread(self.operator.list_manifests):
            self.digests |= {item.model_digest for item in (manifest, *manifest.variants)}
        for box_id, models in self.downloads.items():
            for digest in self.digests - models.keys():
                path = f"/v1/models/{digest}"
                status, content = await self.replica.send_request("GET", path, box_id, "box")
                if status == 200:
                    models[digest] = model.flatten_parameters(model.deserialize(content))
                else:
                    path = f"/v1/deltas/{digest}"
                    assert (await self.replica.send_request("GET", path, box_id, "box"))[0] != 200

    def list_contributors(self, box_id):
        """Return the boxes behind each nonzero difference of two models that `box_id` has."""
        size = len(self.uploader_ids) * COORDINATE_COUNT
        models = [item[:size] for item in self.downloads[box_id].values()]
        differences = (np.flatnonzero(first != second) for first in models for second in models)
        return [
            {self.uploader_ids[index // COORDINATE_COUNT] for index in indices}
            for indices in differences
            if len(indices)
        ]

    def list_leaks(self):
        return [
            (box_id, contributor_ids)
            for box_id in self.downloads
            for contributor_ids in self.list_contributors(box_id)
            if len(contributor_ids) < 3 and box_id not in contributor_ids
        ]


@pytest.mark.parametrize(("seed", "is_shared"), [(0, False), (1, False), (2, False), (0, True)])
async def test_no_history_reveals_a_small_step_unless_shared(
    tmp_path, monkeypatch, seed, is_shared
):
    monkeypatch.setattr("mirabel.coordinator.protocol.records.RETAINED_VERSION_COUNT", 3)
    async with run_embedded_replica(tmp_path, shares_small_steps=is_shared) as replica:
        history = History(replica, seed)
        await asyncio.to_thread(replica.operator.tag_box, "new", ["depot=north"])
        actions = ["publish", "canary", "promote", "rollback", "drift", "full_round", "backup"]
        actions += ["revoke", "revoke", "revoke", "restore", *["small_round"] * 3]
        history.random.shuffle(actions)
        for action in ("backup", "small_round", "full_round", *actions, "small_round"):
            await history.run_action(action)
            await history.download_models()
        assert history.list_contributors("new")
        assert bool(history.list_leaks()) == is_shared, actions


async def test_only_the_command_changes_the_setting(replica):
    for box_id in "abc":
        await send_report(replica, box_id)
    assert await commit_step(replica, "a") is None
    assert "`mirabel small-steps off`" in await list_warnings(replica)
    await run_command(replica, "small-steps", "off")
    await asyncio.to_thread(replica.operator.revoke_box, "c")
    await asyncio.to_thread(replica.operator.roll_back, 2)
    await replica.stop()
    await replica.start()  # its configuration still has `start_with_small_steps = true`
    assert await commit_step(replica, "ab") == "too_few_contributors"
    assert not (await run_command(replica, "status"))["fleet"]["shares_small_steps"]
    await run_command(replica, "small-steps", "on")
    assert await commit_step(replica, "ab") is None
    assert (await run_command(replica, "status"))["fleet"]["shares_small_steps"]


async def test_new_box_needs_a_confirmation_once_small_steps_were_shared(replica):
    assert await needs_confirmation(replica, "second")
    assert not (replica.layout.directory / "enrolled").exists()
    assert await asyncio.to_thread(replica.operator.list_boxes) == []
    await run_command(replica, "small-steps", "off")
    assert not await needs_confirmation(replica, "second")
    await run_command(replica, "small-steps", "on")
    assert not await needs_confirmation(replica, "second")  # only its credential changes
    assert await commit_step(replica, "a") is None
    for _ in range(2):
        await run_command(replica, "small-steps", "off")
    await run_command(replica, "revoke", "second")
    assert await needs_confirmation(replica, "second")
    assert await needs_confirmation(replica, "third")
    await run_command(replica, "enroll", "third", "--accept-small-steps")


@pytest.mark.parametrize(("answer", "is_enrolled"), [("y\n", True), ("\n", False)])
async def test_terminal_asks_for_the_confirmation(replica, monkeypatch, answer, is_enrolled):
    monkeypatch.setattr("mirabel.cli.commands.enroll.sys", Mock())
    arguments = ["enroll", "new", "--data-dir", str(replica.layout.directory)]
    result = await asyncio.to_thread(CliRunner().invoke, create_application(), arguments, answer)
    assert "could reconstruct their images" in result.output
    assert await asyncio.to_thread(replica.operator.was_box_enrolled, "new") == is_enrolled


@pytest.mark.parametrize(
    ("values", "expected_reason"),
    [((), None), (("off",), "too_few_contributors"), (("off", "on"), None)],
)
async def test_restore_does_not_turn_the_setting_on(replica, tmp_path, values, expected_reason):
    await commit_step(replica, "a")
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    for value in values:
        await run_command(replica, "small-steps", value)
    await restore_replica(replica, tmp_path / "backup.zip")
    await asyncio.to_thread(replica.operator.resume_fleet)
    assert await commit_step(replica, "a") == expected_reason
    assert await needs_confirmation(replica, "new")


@pytest.mark.parametrize("is_restored", [False, True])
async def test_upgraded_small_fleet_warns_until_the_operator_decides(replica, is_restored):
    await commit_step(replica, "a")
    await remove_setting(replica)
    if is_restored:
        backup_file = replica.layout.directory / "backup.zip"
        await asyncio.to_thread(write_backup, replica.operator, backup_file)
        await restore_replica(replica, backup_file)
        await asyncio.to_thread(replica.operator.resume_fleet)
    await send_report(replica, "a")
    assert "`mirabel small-steps on`" in await list_warnings(replica)
    assert await commit_step(replica, "a") == "too_few_contributors"
    assert await needs_confirmation(replica, "new")
    assert (await run_command(replica, "small-steps", "off"))["has_small_steps"]
    await run_command(replica, "small-steps", "on")
    assert await commit_step(replica, "a") is None


async def test_upgraded_large_fleet_needs_no_decision(replica):
    await commit_step(replica, "abc")
    await remove_setting(replica)
    for box_id in "abc":
        await send_report(replica, box_id)
    assert "small-steps" not in await list_warnings(replica)
    assert not await needs_confirmation(replica, "new")
    assert await commit_step(replica, "a") == "too_few_contributors"


async def test_upgraded_fleet_keeps_its_policy_override_until_the_command(replica):
    fleet = replace(replica.config.fleet, policy_overrides={"variants.shares_small_steps": True})
    replica.config = replace(replica.config, fleet=fleet)
    await remove_setting(replica)
    assert await commit_step(replica, "a") is None
    await run_command(replica, "small-steps", "off")
    assert await commit_step(replica, "a") == "too_few_contributors"


@pytest.mark.parametrize(
    ("earlier_command", "is_shared"),
    [(None, True), (("small-steps", "off"), False), (("enroll", "third"), False)],
)
async def test_up_stores_the_setting_of_an_upgraded_cluster(replica, earlier_command, is_shared):
    for box_id in ("box-0000", "box-0001"):
        (config_file := replica.layout.get_config_file(box_id)).parent.mkdir()
        config_file.touch()
    await remove_setting(replica)
    if earlier_command:
        await run_command(replica, *earlier_command)
    lines = []
    await asyncio.to_thread(migrate_small_steps, replica.operator, replica.layout, lines.append)
    assert lines == [SMALL_STEPS_NOTICE] * is_shared
    assert (await run_command(replica, "small-steps"))["shares_small_steps"] == is_shared


async def list_statuses(replica, box_id, digests):
    """Return the statuses of each digest's model and delta."""
    paths = [f"/v1/{kind}/{digest}" for digest in digests for kind in ("models", "deltas")]
    return [(await replica.send_request("GET", path, box_id, "box"))[0] for path in paths]


@pytest.mark.parametrize("is_upgraded", [True, False])
async def test_later_box_gets_no_file_from_before_the_last_small_step(replica, is_upgraded):
    async def list_digests():
        manifests = await asyncio.to_thread(replica.operator.list_manifests)
        return [first_digest, *(item.model_digest for item in manifests)]

    first_digest = compute_digest(replica.config.initial_model_file.read_bytes())
    for _ in range(2):
        await commit_step(replica, "a")
    await (remove_setting(replica) if is_upgraded else run_command(replica, "small-steps", "off"))
    assert await list_statuses(replica, "b", await list_digests()) == [404] * 4 + [200, 404]
    await commit_step(replica, "abc")
    assert await list_statuses(replica, "b", await list_digests()) == [404] * 6 + [200] * 2
    assert await list_statuses(replica, "a", await list_digests()) == [200, 404] + [200] * 6


@pytest.mark.parametrize("step_count", [0, 10])
async def test_zero_update_does_not_make_a_step_of_two_boxes_public(replica, step_count):
    record = TrainingRecord((100, 100), (0, 0), (0.5, 0.5), step_count)
    zeros = np.zeros(replica.model.parameter_count, np.float32)
    payloads = {key: replica.create_upload(key, seed=ord(key)).payload for key in "ab"}
    payloads["c"] = encode_update(replica.model, record, zeros)
    manifest = await commit_updates(replica, payloads)
    assert all(item.weight > 0 for item in manifest.updates)
    await run_command(replica, "small-steps", "off")
    assert await list_statuses(replica, "d", [manifest.model_digest]) == [200, 404]


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_rollback_that_reveals_a_small_step_to_a_later_box_needs_a_confirmation(
    replica, is_upgraded
):
    await commit_step(replica, "a")
    await (remove_setting(replica) if is_upgraded else run_command(replica, "small-steps", "off"))
    await send_report(replica, "b")
    with pytest.raises(OperationError, match=r"box b .* --accept-small-steps"):
        await run_command(replica, "rollback", "1")
    await run_command(replica, "rollback", "2")  # every box has the current model
    for _ in range(2):
        await commit_step(replica, "abc")
    await run_command(replica, "rollback", "4")  # it follows the last small step
    await run_command(replica, "rollback", "1", "--accept-small-steps")
    assert (await run_command(replica, "status"))["fleet"]["model"]["version"] == 7


async def test_version_1_stays_withheld_after_the_small_steps_are_pruned(replica, monkeypatch):
    """The oldest stored delta gives the model after the last small step."""
    monkeypatch.setattr("mirabel.coordinator.protocol.records.RETAINED_VERSION_COUNT", 3)
    for box_ids in ("a", "abc", "abc", "abc"):
        await commit_step(replica, box_ids)
    await remove_setting(replica)
    digest = compute_digest(replica.config.initial_model_file.read_bytes())
    assert await list_statuses(replica, "b", [digest]) == [404, 404]


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_rollback_across_pruned_small_steps_needs_a_confirmation(
    replica, monkeypatch, is_upgraded
):
    monkeypatch.setattr("mirabel.coordinator.protocol.records.RETAINED_VERSION_COUNT", 4)
    await commit_step(replica, "a")
    if not is_upgraded:
        await run_command(replica, "small-steps", "off")
    for _ in range(5):
        await commit_step(replica, "abc")
    if is_upgraded:
        await remove_setting(replica)
        await run_command(replica, "small-steps", "off")
    await replica.stop()
    await replica.start()
    await send_report(replica, "b")
    with pytest.raises(OperationError, match="--accept-small-steps"):
        await run_command(replica, "rollback", "1")
    await run_command(replica, "rollback", "6")  # no version since then is pruned
