"""Each piece of the coordinators' state, across a restore that follows later changes.

`test_restore.py` covers the versions, and the credentials of boxes and of the operator.
"""

import asyncio
import contextlib
import shutil
import sqlite3
import time

import numpy as np
import pytest

from mirabel.cluster.backups import prepare_restore, write_backup
from mirabel.cluster.change_records import ChangeRecords
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.publishing import publish_model, replace_gate_data
from mirabel.cluster.rotation import rotate_operator_credential
from mirabel.common.errors import InputError, OperationError
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.fleet.registry import BoxEntry, BoxSnapshot
from mirabel.coordinator.protocol.records import Catalog, Head
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import TaskSpec
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from tests.support.coordinators import restore_replica, run_embedded_replica


@pytest.fixture
async def replica(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        yield replica


async def save_backup(replica):
    path = replica.layout.directory / "backup.zip"
    return await asyncio.to_thread(write_backup, replica.operator, path)


async def restore_backup(replica):
    return await restore_replica(replica, replica.layout.directory / "backup.zip")


async def send_report(replica, box_id):
    report = Report(box_id, DemandReport(1, 1, 1.0, *[(0, 0)] * 5), 1, 0.0, 0.0)
    return await replica.create_client(box_id).send_report(report)


async def publish_tasks(replica, *added_tasks, canary_tag=None, force=True):
    model = replica.model.replace_tasks((*replica.model.spec.tasks, *added_tasks))
    path = replica.layout.directory / "published.safetensors"
    path.write_bytes(model.serialize(model.initialize_weights(7)))
    return await asyncio.to_thread(publish_model, replica.operator, path, canary_tag, force)


async def describe_boxes(replica):
    boxes = await asyncio.to_thread(replica.operator.list_boxes)
    return {box.id: (box.state == "revoked", box.tags) for box in boxes}


async def test_every_piece_of_state_has_a_rule_for_a_restore(replica):
    """New state needs a rule in `seed_from_backup`, a test, and an entry here."""
    assert set(Head.__struct_fields__) == {
        *("format", "task_weights", "rollout", "withdrawals"),  # kept
        *("shares_small_steps", "has_earlier_small_steps"),  # kept, unless turned off since
        *("sequence", "round", "current", "catalog", "command_count"),  # renumbered
        *("frozen", "refuses_uploads", "remaining_s", "last_command_id"),  # reset
    }
    assert set(Catalog.__struct_fields__) == {
        *("format", "versions", "manifests", "histories", "gate_data", "unpacked_s"),  # kept
        "known_tasks",  # merged with the directory's records
    }
    await asyncio.to_thread(replica.operator.enroll_box, "box-b")
    await replica.send_upload(replica.create_upload("box-a"))
    [path] = replica.config.data_dir.rglob("*.sqlite")
    with contextlib.closing(sqlite3.connect(path)) as database:
        keys = [key for (key,) in database.execute("SELECT key FROM entries_v1")]
    merged_prefixes = ("head", "v1/generations/", "v1/boxes/")
    discarded_prefixes = ("format-", "incarnations/", "receipts/", "fences/", "revocations")
    assert [key for key in keys if not key.startswith(merged_prefixes + discarded_prefixes)] == []


async def test_measured_age_of_the_manifests_is_kept(replica):
    await asyncio.to_thread(replica.operator.roll_back, 1)
    expected_s = (await save_backup(replica)).catalog.unpacked_s
    await restore_backup(replica)
    assert (await save_backup(replica)).catalog.unpacked_s == expected_s > 0


async def test_viewer_credential_is_the_latest(replica):
    replaced = await asyncio.to_thread(replica.operator.issue_viewer_credential)
    await save_backup(replica)
    current = await asyncio.to_thread(replica.operator.issue_viewer_credential)
    await restore_backup(replica)
    for credential, expected_status in ((replaced, 401), (current, 204)):
        headers = {"Authorization": f"Bearer {credential}"}
        status, _ = await replica.send_request("GET", "/v1/credential", headers=headers)
        assert status == expected_status


async def test_revoked_flags_are_the_latest(replica):
    operator = replica.operator
    await asyncio.to_thread(operator.enroll_box, "stolen")
    for box_id in ("returned", "old-record"):
        await asyncio.to_thread(operator.revoke_box, box_id)
    await save_backup(replica)
    await asyncio.to_thread(operator.revoke_box, "stolen")
    await asyncio.to_thread(operator.enroll_box, "returned")
    await replica.send_request("POST", "/v1/admin/enroll/old-record")
    _, generation = await replica.send_request("GET", "/v1/admin/generation/old-record")
    record_directory = operator.config_file.with_name("generations")  # all that 0.3.0 wrote
    record_directory.mkdir()
    (record_directory / "old-record").write_bytes(generation)
    await restore_backup(replica)
    assert await describe_boxes(replica) == {
        "stolen": (True, {}),
        "returned": (False, {}),
        "old-record": (False, {}),
    }


async def test_tags_are_the_latest(replica):
    operator = replica.operator
    for box_id in ("local", "remote"):
        await asyncio.to_thread(operator.tag_box, box_id, ["group=canary", "route=7"])
    # Another machine's command makes the backup newer than this directory's record.
    await replica.send_request("POST", "/v1/admin/tag/remote?tag=route=8")
    await save_backup(replica)
    await asyncio.to_thread(operator.tag_box, "local", ["group=", "depot=north"])
    await asyncio.to_thread(operator.enroll_box, "new", ["depot=south"])
    expected = await describe_boxes(replica)
    await restore_backup(replica)
    assert await describe_boxes(replica) == expected


async def test_slow_command_keeps_the_record_of_a_later_one(replica, monkeypatch):
    def revoke_and_write(*arguments):
        monkeypatch.undo()
        replica.operator.revoke_box("stolen")
        replica.operator.tag_box("stolen", ["depot=south"])
        ChangeRecords.write_box(*arguments)

    await save_backup(replica)
    monkeypatch.setattr(ChangeRecords, "write_box", revoke_and_write)
    await asyncio.to_thread(replica.operator.tag_box, "stolen", ["depot=north"])
    await restore_backup(replica)
    assert (await replica.send_request("GET", "/v1/model", "stolen", "box"))[0] == 401
    assert await describe_boxes(replica) == {"stolen": (True, {"depot": "south"})}


def test_recorded_generations_never_fall(tmp_path):
    records = ChangeRecords(tmp_path / "config.toml")
    for generation in (2, 1):
        records.write_generation("viewer", generation)
        records.write_box("box-a", BoxSnapshot(generation, BoxEntry(), (0, generation)))
    assert (records.read_generation("viewer"), records.read_boxes()["box-a"].generation) == (2, 2)


async def test_tag_that_an_earlier_release_wrote_outranks_an_older_record(replica):
    await asyncio.to_thread(replica.operator.tag_box, "box-a", ["group=canary"])
    await replica.stop()
    store, key = SqliteStore(*replica.config.data_dir.rglob("*.sqlite")), "v1/boxes/box-a"
    revision = (await store.read_key(key)).revision
    assert await store.compare_and_swap(key, revision, b'{"tags":{"group":"stable"}}')
    await store.close()
    await replica.start()
    await save_backup(replica)
    await restore_backup(replica)
    assert await describe_boxes(replica) == {"box-a": (False, {"group": "stable"})}


async def test_records_are_ordered_across_restores(replica, tmp_path):
    for index in range(20):  # more revisions than the restored store has
        await asyncio.to_thread(replica.operator.tag_box, "remote", [f"route={index}"])
    await save_backup(replica)
    first_file = shutil.copy(tmp_path / "backup.zip", tmp_path / "first.zip")
    await restore_replica(replica, first_file, 1000)
    await replica.send_request("POST", "/v1/admin/tag/remote?tag=route=night")
    await asyncio.to_thread(replica.operator.tag_box, "local", ["route=7"])
    await save_backup(replica)
    expected = await describe_boxes(replica)
    await restore_replica(replica, tmp_path / "backup.zip", 2000)
    assert await describe_boxes(replica) == expected
    await restore_replica(replica, first_file, 3000)
    assert (await describe_boxes(replica))["local"] == expected["local"]


async def test_command_is_recorded_although_the_fleet_fails_after_its_reply(replica, monkeypatch):
    operator, send_with_failover = replica.operator, replica.operator.send_with_failover

    def fail_later_read(method, *arguments):
        if method == "GET":
            raise OperationError("no coordinator succeeded")
        return send_with_failover(method, *arguments)

    await save_backup(replica)
    with monkeypatch.context() as patch:
        patch.setattr(operator, "send_with_failover", fail_later_read)
        await asyncio.to_thread(operator.revoke_box, "stolen")
        await asyncio.to_thread(operator.enroll_box, "new", ["depot=south"])
        await asyncio.to_thread(operator.tag_box, "tagged", ["depot=north"])
        await publish_tasks(replica, TaskSpec("weather", 3))
    expected = await describe_boxes(replica)
    await restore_backup(replica)
    assert await describe_boxes(replica) == expected
    assert b"weather" in (await replica.send_request("GET", "/v1/architecture"))[1]


async def test_variant_number_of_a_later_version_selects_no_restored_variant(replica):
    record = TrainingRecord((100, 100), (60, 10), (0.5, 0.5), 10, drift_scores=(20, 0))
    delta = np.random.default_rng(1).standard_normal(replica.model.parameter_count, np.float32)
    payload = encode_update(replica.model, record, 1e-3 * delta)
    await replica.send_upload(replica.create_upload("founder", payload=payload))
    await replica.send_upload(replica.create_upload("quiet"))
    [variant] = (await replica.decide_round(1)).variants
    await save_backup(replica)
    await publish_tasks(replica)
    canary = await publish_tasks(replica, canary_tag="group=canary")
    assert canary.variant == variant.variant
    await restore_backup(replica)
    for _ in range(2):
        pointer = (await send_report(replica, "founder")).model
        assert pointer.models[variant.variant].digest == variant.model_digest
        assert pointer.resolve_variant(canary.variant, canary.version) == STABLE
        await asyncio.to_thread(replica.operator.roll_back, 2)


async def test_index_of_a_later_task_stays_reserved(replica):
    await save_backup(replica)
    await publish_tasks(replica, TaskSpec("weather", 3))
    await restore_backup(replica)
    with pytest.raises(OperationError, match="conflicts with a model that was published earlier"):
        await publish_tasks(replica, TaskSpec("graffiti", 3))
    await publish_tasks(replica, TaskSpec("weather", 3), TaskSpec("graffiti", 3))


async def test_gate_data_and_manifests_are_those_of_the_backup(replica, tmp_path):
    async def send_gate_data(row_count):
        spec, path = replica.model.spec, tmp_path / f"gate-{row_count}.npz"
        inputs = np.random.default_rng(0).integers(256, size=(row_count, *spec.input_shape))
        labels = tuple(np.arange(row_count) % task.class_count for task in spec.tasks)
        write_dataset(path, spec, LabelledData(inputs.astype(np.uint8), labels))
        await asyncio.to_thread(replace_gate_data, replica.operator, path)
        await asyncio.to_thread(replica.operator.roll_back, 1)

    await send_gate_data(100)
    saved = await save_backup(replica)
    await send_gate_data(200)
    await restore_backup(replica)
    restored = await save_backup(replica)
    assert restored.catalog.gate_data == saved.catalog.gate_data is not None
    assert restored.catalog.manifests[:-1] == saved.catalog.manifests


async def test_command_from_before_the_restore_is_refused(replica):
    revision = (await save_backup(replica)).head.command_count
    await restore_backup(replica)
    assert (await replica.send_request("POST", f"/v1/admin/resume?revision={revision}"))[0] == 409


async def test_parked_boxes_stay_listed(replica):
    for box_id in ("box-a", "box-b", "box-c"):
        await send_report(replica, box_id)
    await save_backup(replica)
    await restore_backup(replica)
    await replica.stop()  # before it has written its own file of reports
    await replica.start()
    assert set(await describe_boxes(replica)) == {"box-a", "box-b", "box-c"}


async def test_backup_and_restore_need_no_clock(replica, monkeypatch):
    monkeypatch.setattr(time, "time", lambda: 5.0)
    await save_backup(replica)
    assert await restore_replica(replica, replica.layout.directory / "backup.zip", 1000) == 1000


async def test_first_version_in_milliseconds_is_refused(replica, tmp_path):
    await save_backup(replica)
    await replica.stop_and_delete_data()
    with pytest.raises(InputError, match="must be at most"):
        prepare_restore(replica.layout, tmp_path / "backup.zip", 1_800_000_000_000)


async def test_update_may_name_a_version_from_a_restore_by_an_earlier_release(replica):
    record = TrainingRecord((100, 100), (10, 10), (0.5, 0.5), 10, base_version=2**53)
    payload = encode_update(replica.model, record, np.zeros(replica.model.parameter_count, "f4"))
    upload = replica.create_upload("box-a", payload=payload)
    await replica.send_upload(upload)
    status = await replica.create_client(upload.box_id).read_upload_status(upload)
    assert (status.state, status.digest) == ("stored", upload.digest)


async def test_boxes_that_had_not_reported_before_the_backup_are_listed(replica, tmp_path):
    for box_id in ("box-a", "box-b", "box-c"):
        (directory := replica.layout.get_config_file(box_id).parent).mkdir()
        (directory / "credential").write_text(replica.issue_credential(box_id))
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    await restore_replica(replica, tmp_path / "backup.zip")
    assert set(await describe_boxes(replica)) == {"box-a", "box-b", "box-c"}


@contextlib.contextmanager
def use_spare_directory(replica, monkeypatch):
    """Commands neither read nor write this directory's records, and leave its configuration."""
    config_file = replica.layout.get_config_file("coordinator-0")
    content, spare = config_file.read_bytes(), replica.layout.directory / "spare" / "config.toml"
    spare.parent.mkdir(exist_ok=True)
    with monkeypatch.context() as patch:
        patch.setattr("mirabel.cluster.backups.ChangeRecords", lambda _: ChangeRecords(spare))
        patch.setattr(replica.operator, "_records", ChangeRecords(spare))
        yield
    config_file.write_bytes(content)


@pytest.mark.parametrize("changes_from_spare", [False, True])
async def test_records_from_before_another_directorys_restore_revive_no_credential(
    replica, monkeypatch, changes_from_spare
):
    async def issue_credentials():
        box = await asyncio.to_thread(replica.operator.enroll_box, "box-b")
        return box.credential, await asyncio.to_thread(replica.operator.issue_viewer_credential)

    async def get_status(credential):
        path = "/v1/model" if ".box." in credential else "/v1/credential"
        headers = {"Authorization": f"Bearer {credential}"}
        return (await replica.send_request("GET", path, headers=headers))[0]

    backup_file = replica.layout.directory / "backup.zip"
    await save_backup(replica)
    for _ in range(2):  # more changes than follow the restore
        replaced = await issue_credentials()
    with use_spare_directory(replica, monkeypatch):
        await restore_replica(replica, backup_file, 1000)
        if changes_from_spare:
            current = await issue_credentials()
    credential_file = replica.layout.directory / "enrolled" / "box-b" / "credential"
    credential_file.parent.mkdir(parents=True)
    credential_file.write_text(replaced[0])
    if not changes_from_spare:
        current = await issue_credentials()
    await save_backup(replica)
    for first_version in (2000, 3000):
        await restore_replica(replica, backup_file, first_version)
        statuses = [await get_status(item) for item in (*replaced, current[0])]
        assert statuses == [401, 401, 200]


async def test_commit_of_a_restore_has_the_time_of_the_command(replica):
    await save_backup(replica)
    since_s = time.time() - 0.001  # a manifest's time has whole milliseconds
    version = await restore_backup(replica)
    manifests = await asyncio.to_thread(lambda: [*replica.operator.list_manifests(since_s=since_s)])
    assert [item.version for item in manifests] == [version]


@pytest.mark.parametrize("role", ["viewer", "operator"])
@pytest.mark.parametrize("backup_step", ["first", "before_spare", "after_spare", "last"])
async def test_no_backup_revives_a_credential_that_this_directory_replaced(
    replica, monkeypatch, role, backup_step
):
    credential_file, directory = replica.operator.config.credential_file, replica.layout.directory

    async def issue_credential():
        if role == "viewer":
            return await asyncio.to_thread(replica.operator.issue_viewer_credential)
        await asyncio.to_thread(rotate_operator_credential, replica.layout)
        return credential_file.read_text().strip()

    async def get_status(credential):
        headers = {"Authorization": f"Bearer {credential}"}
        return (await replica.send_request("GET", "/v1/credential", headers=headers))[0]

    async def take_backup(step, credential=None):
        client = OperatorClient(replica.layout.operator_config_file, credential=credential)
        await asyncio.to_thread(write_backup, client, directory / f"{step}.zip")

    first_credential = credential_file.read_text().strip()
    await take_backup("first")
    replaced = [await issue_credential() for _ in range(2)]
    await take_backup("before_spare")
    main_credential = credential_file.read_text()
    with use_spare_directory(replica, monkeypatch):
        credential_file.write_text(first_credential)
        await restore_replica(replica, directory / "first.zip", 1000)
    credential_file.write_text(main_credential)
    await take_backup("after_spare", first_credential)
    await issue_credential()
    await take_backup("last")
    for first_version in (2000, 3000):
        await restore_replica(replica, directory / f"{backup_step}.zip", first_version)
        assert [await get_status(item) for item in replaced] == [401, 401]
        assert await get_status(credential_file.read_text().strip()) == 204


async def test_later_task_that_conflicts_with_the_backups_gate_data_stops_no_round(replica):
    async def replace_data(task):
        spec = replica.model.replace_tasks((*replica.model.spec.tasks, task)).spec
        inputs = np.zeros((8, *spec.input_shape), np.uint8)
        data = LabelledData(inputs, tuple(np.zeros(8, np.int64) for _ in spec.tasks))
        write_dataset(path := replica.layout.directory / "gate.npz", spec, data)
        await asyncio.to_thread(replace_gate_data, replica.operator, path)

    await replace_data(TaskSpec("litter", 2, class_names=("none", "some")))
    await save_backup(replica)
    await replace_data(task := TaskSpec("litter", 2))
    await publish_tasks(replica, task)
    await restore_backup(replica)
    await asyncio.to_thread(replica.operator.resume_fleet)
    round_number, version = await replica.get_open_round()
    await replica.send_upload(replica.create_upload("box-a", round_number, version))
    assert (await replica.decide_round(round_number)).round == round_number
    with pytest.raises(OperationError, match="numbered classes"):
        await publish_tasks(replica, task)


@pytest.mark.parametrize("saved_round_count", [0, 2])
async def test_update_of_a_round_that_the_restore_lost_is_absent(replica, saved_round_count):
    """With any other verdict, the box would take the update's labels as used up."""
    for round_number in range(1, saved_round_count + 1):
        await replica.decide_round(round_number)
    await save_backup(replica)
    upload = replica.create_upload("box-a", *await replica.get_open_round())
    await replica.send_upload(upload)
    await restore_backup(replica)
    assert (await replica.create_client("box-a").read_upload_status(upload)).state == "absent"


async def test_later_versions_name_the_last_restore(replica):
    assert not (await replica.create_client("a").read_current_model()).restored_version
    await save_backup(replica)
    await restore_backup(replica)
    restored = await replica.create_client("a").read_current_model()
    await publish_tasks(replica, TaskSpec("weather", 3))
    pointer = await replica.create_client("a").read_current_model()
    assert pointer.restored_version == restored.version < pointer.version
