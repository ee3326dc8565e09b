"""Everything that a release stored opens whole. tools/write_release_fixture.py wrote the archives.

Never write an archive again to make a test pass: a changed format needs a migration.
"""

import fcntl
import json
import re
import shutil
import tarfile
import urllib.request
from pathlib import Path

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from mirabel import load_model, read_dataset
from mirabel.box.storage.label_log import LabelLogReader
from mirabel.box.storage.outbox import Outbox
from mirabel.cli.fleet_setup import migrate_small_steps
from mirabel.cluster.local import LocalCluster
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.ports import PortReservation
from mirabel.cluster.publishing import promote_canary
from mirabel.common.errors import OperationError
from mirabel.common.files import compute_digest
from mirabel.wire.manifest import Manifest
from tests.compatibility import backbones
from tests.support import detection
from tests.support.commands import invoke_command
from tests.support.waiting import wait_until


def move_to_free_ports(fleet, ports):
    """Another process may have a stored port. Only etcd's peer ports are also in its own files."""
    texts = {path: path.read_text() for path in fleet.rglob("*.toml")}
    stored_text = "".join(texts.values())
    # A new port must differ from the stored ones, which are not all replaced.
    new_ports = (port for port in iter(ports.reserve_port, None) if str(port) not in stored_text)
    for old in set(re.findall(r"^(?:client_)?port = (\d+)", stored_text, re.MULTILINE)):
        pattern, new = rf"(port = |127\.0\.0\.1:){old}\b", next(new_ports)
        texts = {path: re.sub(pattern, rf"\g<1>{new}", text) for path, text in texts.items()}
    for path, text in texts.items():
        path.write_text(text)


@pytest.fixture(scope="module", params=["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"])
def root(tmp_path_factory, request):
    tmp_path = tmp_path_factory.mktemp("release")
    # etcd's files name their ports, so simultaneous test runs take turns.
    with (
        Path("/dev/shm/mirabel-release-fixture.lock").open("a") as lock,
        PortReservation() as ports,
    ):
        fcntl.flock(lock, fcntl.LOCK_EX)
        with tarfile.open(Path(__file__).with_name(f"release-{request.param}.tar.xz")) as archive:
            archive.extractall(tmp_path, filter="data")
        for fleet in sorted(tmp_path.glob("*/fleet")):
            move_to_free_ports(fleet, ports)
        for name in ("restored", "unstarted"):  # a fleet that runs changes its files
            shutil.copytree(tmp_path / "single/fleet", tmp_path / name)
        yield tmp_path
    shutil.rmtree(tmp_path)


def read_expected(directory):
    return json.loads((directory / "expected.json").read_text())


def assert_history(cluster, expected):
    client = cluster.create_operator_client()
    manifests = msgspec.convert(expected["manifests"], list[Manifest])
    assert client.list_manifests()[: len(manifests)] == manifests
    for version, digest in expected["digests"].items():
        assert compute_digest(client.download_model(int(version))) == digest
    for item in expected["state"]["model"].get("variants", ()):
        content = client.download_model(expected["state"]["model"]["version"], item["variant"])
        assert compute_digest(content) == item["digest"]


def assert_history_and_credentials(cluster, expected):
    assert_history(cluster, expected)
    kept, revoked = (
        OperatorClient(cluster.layout.operator_config_file, credential=credential)
        for credential in expected["credentials"].values()
    )
    assert kept.send_with_failover("GET", "/v1/model")
    with pytest.raises(OperationError, match="revoked"):
        revoked.send_with_failover("GET", "/v1/model")
    if "kept_tags" in expected:  # they followed the backup
        tags = {box.id: box.tags for box in cluster.create_operator_client().list_boxes()}
        assert tags["kept"] == expected["kept_tags"]
    if "viewers" in expected:  # the replacement followed the backup too
        current, replaced = (
            OperatorClient(cluster.layout.operator_config_file, credential=credential)
            for credential in expected["viewers"]
        )
        current.send_with_failover("GET", "/v1/credential")
        with pytest.raises(OperationError, match="credential"):
            replaced.send_with_failover("GET", "/v1/credential")


def assert_same_answers(cluster, expected):
    """Return the versions that answered. Since 0.2.0, the second box may serve a canary."""
    boxes = cluster.read_nodes().boxes
    answers = expected.get("answers") or [expected["answer"]] * len(boxes)
    return {assert_same_answer(box.url, answer) for box, answer in zip(boxes, answers, strict=True)}


def assert_same_answer(box_url, answer):
    body = json.dumps(answer["request"]).encode()
    with urllib.request.urlopen(f"{box_url}/v2/models/left/infer", body) as response:
        reply = json.load(response)
    expected_outputs = answer["reply"]["outputs"]
    for output, expected_output in zip(reply["outputs"], expected_outputs, strict=True):
        assert output["data"] == pytest.approx(expected_output["data"], abs=1e-4)
    return int(reply["model_version"])


def declare_unique_request_ids(config_file):
    text = config_file.read_text()
    text += "" if "[server]\n" in text else "\n[server]\n"
    config_file.write_text(text.replace("[server]\n", "[server]\nunique_request_ids = true\n"))


def post_label(cluster, frame_name):
    box = cluster.read_nodes().boxes[0]
    credential = cluster.layout.get_config_file(box.id).with_name("label-credential").read_text()
    body = json.dumps({"labels": [frame_name | {"label": "grey"}]}).encode()
    headers = {"Authorization": f"Bearer {credential.strip()}"}
    with urllib.request.urlopen(
        urllib.request.Request(f"{box.url}/v1/labels", body, headers)
    ) as reply:
        return json.load(reply)


def assert_fleet_resumes(root, name):
    expected = read_expected(root / name)
    reply = expected["answers"][0]["reply"] if "answers" in expected else {}
    token = reply.get("parameters", {}).get("label_token")  # since 0.5.0
    if reply and not token:
        declare_unique_request_ids(root / name / "fleet/nodes/box-0000/config.toml")
    # Since 0.5.0, only a box stores an update of an open round.
    has_stored_receipt = "digest" in expected["receipt"]
    directories = [] if has_stored_receipt else (root / name).glob("fleet/data/box-*")
    stored_uploads = [Outbox(path).read_upload() for path in directories]
    assert has_stored_receipt or stored_uploads
    with LocalCluster(root / name / "fleet") as cluster:
        assert_history_and_credentials(cluster, expected)
        if reply:
            frame_name = {"token": token} if token else {"id": reply["id"]}
            assert post_label(cluster, frame_name)["accepted"] == 1
        assert assert_same_answers(cluster, expected) == {expected["state"]["model"]["version"]}
        client, receipt = cluster.create_operator_client(), expected["receipt"]
        client.resume_fleet()
        manifest = wait_until(lambda: client.list_manifests(receipt["round"] - 1))[0]
        updates = (*manifest.updates, *manifest.rejected)
        digests = {item.box_id: item.digest for item in updates}
        assert len(digests) == len(updates)
        assert not has_stored_receipt or receipt["box_id"] in digests
        for upload in stored_uploads:
            assert (digests.get(upload.box_id) == upload.digest) == (upload.round == manifest.round)
        # The stored update of a box with an alarm may found another.
        variants = [x for x in manifest.variants if x.created_version <= manifest.base_version]
        assert [item.model_digest for item in variants] == [
            item["digest"] for item in expected["state"]["model"].get("variants", ())
        ]
        if variants:  # the canary has a task that only the stored gate data has labels for
            assert "top" in promote_canary(client, force=True).gate_accuracies
        version, digest = list(expected["digests"].items())[1]
        # A download checks each file's digest, and folds scales into their base.
        state = client.roll_back(int(version), accept_small_steps=True)  # two boxes trained it
        content = client.download_model(state.model.version)
        assert compute_digest(content) == digest


def assert_backup_restores(root, name, fleet):
    expected = read_expected(root / name)
    shutil.rmtree(fleet / "data")
    invoke_command("restore", "--no-other-records", root / name / "backup.zip", "--data-dir", fleet)
    with LocalCluster(fleet) as cluster:
        assert_history_and_credentials(cluster, expected)
        [version] = assert_same_answers(cluster, expected)
        assert version > expected["state"]["model"]["version"]


@pytest.mark.cluster
@pytest.mark.parametrize("name", ["replicated", "single"])
def test_fleet_resumes_with_its_versions_credentials_and_receipts(root, name):
    assert_fleet_resumes(root, name)


@pytest.mark.cluster
def test_backup_restores(root):
    assert_backup_restores(root, "single", root / "restored")


@pytest.mark.cluster
@pytest.mark.parametrize("root", ["0.3.0", "0.4.0", "0.5.0"], indirect=True)
def test_fleet_that_trains_scales_resumes_and_restores(root):
    fleet = shutil.copytree(root / "anchored/fleet", root / "anchored/restored")
    assert list(fleet.glob("data/box-0000/models/*.base"))
    assert_fleet_resumes(root, "anchored")
    assert_backup_restores(root, "anchored", fleet)


@pytest.mark.cluster
@pytest.mark.parametrize("root", ["0.4.0", "0.5.0"], indirect=True)
def test_fleet_of_two_boxes_resumes_and_its_boxes_get_later_versions(root):
    expected = read_expected(root / "pair")
    with LocalCluster(root / "pair/fleet") as cluster:
        assert_history(cluster, expected)
        version = expected["state"]["model"]["version"]
        assert assert_same_answers(cluster, expected) == {version}
        later_version = cluster.create_operator_client().roll_back(version).model.version
        wait_until(lambda: assert_same_answers(cluster, expected) == {later_version})


@pytest.mark.cluster
@pytest.mark.parametrize("root", ["0.4.0"], indirect=True)
def test_fleet_of_two_boxes_gives_no_new_box_its_steps_by_default(root):
    fleet = root / "pair/fleet"
    with LocalCluster(fleet) as cluster:
        with pytest.raises(OperationError, match="--accept-small-steps"):
            invoke_command("enroll", "third", "--data-dir", fleet)
        assert "`mirabel small-steps on`" in invoke_command("status", "--data-dir", fleet, "--json")
        client = cluster.create_operator_client()
        migrate_small_steps(client, cluster.layout, print)
        assert client.read_small_steps().shares_small_steps


@pytest.mark.cluster
@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("root", ["0.5.0"], indirect=True)
def test_fleet_keeps_its_rollout_its_join_token_and_its_joined_box(root, is_restored):
    directory, expected = root / "rollout", read_expected(root / "rollout")
    fleet = shutil.copytree(directory / "fleet", directory / f"fleet-{is_restored}")
    if is_restored:
        shutil.rmtree(fleet / "data")
        backup_file = directory / "backup.zip"
        invoke_command("restore", "--no-other-records", backup_file, "--data-dir", fleet)
    with LocalCluster(fleet) as cluster:
        client = cluster.create_operator_client()
        rollout = msgspec.to_builtins(client.freeze_fleet().rollout)
        saved = expected["state"]["rollout"]
        if is_restored:  # it has no member until `rollout advance`
            stages = [0, *saved["stages"][saved["stage_index"] :]]
            saved = saved | {"stages": stages, "stage_index": 0, "position_max": -1}
        for key in ("digest", "stages", "stage_index", "salt", "position_max", "state"):
            np.testing.assert_equal(rollout[key], saved[key])
        assert client.read_small_steps().shares_small_steps == expected["shares_small_steps"]
        [token] = json.loads(invoke_command("join-token", "--list", "--json", "--data-dir", fleet))
        for key in ("id", "remaining_uses", "expires_at", "tags", "box_ids"):
            assert token[key] == expected["tokens"][0][key]
        credential = (directory / "joined/credential").read_text().strip()
        joined = OperatorClient(cluster.layout.operator_config_file, credential=credential)
        assert joined.send_with_failover("GET", "/v1/model")


def test_box_keeps_its_labels_and_its_update(root):
    data_dir, expected = root / "unstarted/data/box-0000", read_expected(root / "single")
    records = LabelLogReader(data_dir).read_records()
    assert [label for item in records for label in item.examples.labels] == expected["labels"]
    assert Outbox(data_dir).read_upload().digest == expected["outbox_digest"]


@pytest.mark.parametrize("root", ["0.2.0", "0.3.0", "0.4.0", "0.5.0"], indirect=True)
def test_box_keeps_its_record_of_served_versions(root):
    output = invoke_command("served", root / "unstarted/nodes/box-0000/config.toml", "--json")
    expected = read_expected(root / "single")["served"]
    assert [{key: item[key] for key in expected[0]} for item in json.loads(output)] == expected


def assert_same_int8_answers(root, name, factory):
    spec, data = read_dataset(root / "dataset.npz")
    model = load_model(msgspec.structs.replace(spec, factory=f"{backbones.__name__}:{factory}"))
    prepared = model.prepare(model.deserialize((root / f"{name}.safetensors").read_bytes()))
    assert prepared.precision == "int8"
    expected = np.load(root / f"{name}-answers.npy")
    np.testing.assert_allclose(prepared.predict_all(data.inputs[:32]), expected, 1e-4, 1e-4)


@pytest.mark.parametrize("root", ["0.2.0", "0.3.0", "0.4.0", "0.5.0"], indirect=True)
def test_int8_model_file_gives_the_same_answers(root):
    assert_same_int8_answers(root, "int8", "create_backbone")


@pytest.mark.parametrize("root", ["0.4.0", "0.5.0"], indirect=True)
def test_int8_residual_network_gives_the_same_answers(root):
    assert_same_int8_answers(root, "int8-residual", "create_residual_backbone")


@pytest.mark.parametrize("root", ["0.5.0"], indirect=True)
def test_detection_model_and_dataset_give_the_same_answers(root):
    spec, data = read_dataset(root / "detection.npz")
    model = load_model(msgspec.structs.replace(spec, factory=detection.FACTORY))
    prepared = model.prepare(model.deserialize((root / "detection.safetensors").read_bytes()))
    expected = np.load(root / "detection-answers.npy")
    np.testing.assert_allclose(prepared.predict_all(data.inputs[:8]), expected, 1e-4, 1e-4)


def test_model_file_and_dataset_create_a_fleet(root):
    model_file = root / "single/model.safetensors"
    invoke_command(
        *("init", "--output-dir", root / "new", "--coordinator", "127.0.0.1"),
        *("--dataset", root / "dataset.npz", "--weights", model_file),
        *("--model", "mirabel.learning.reference:create_small_backbone"),
    )
    actual, expected = (
        safetensors.numpy.load_file(path)
        for path in (root / "new/nodes/coordinator-0/version-1.safetensors", model_file)
    )
    np.testing.assert_equal(actual, expected)


def test_results_check_to_the_same_figures(root):
    directory = root / "replicated/results"
    expected = json.loads((directory / "summary.json").read_text())
    actual = json.loads(invoke_command("check", directory, "--json", "--write"))
    for key in ("offered", "bad_answer_rate", "rounds_committed", "violations"):
        assert actual[key] == expected[key]
