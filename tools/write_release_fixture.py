"""Have a released version write one of everything that it stores, for tests/compatibility.

Usage: PYTHONPATH=RELEASE_CHECKOUT/src:$PWD python tools/write_release_fixture.py OUTPUT.tar.xz
It imports the modules of the newest release, 0.5.0, and needs GNU tar and the oldest supported
etcd series. The keys in the archive protect nothing.
"""

import asyncio
import json
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import msgspec
import numpy as np

from mirabel.box.storage.label_log import LabelLogReader
from mirabel.box.storage.outbox import Outbox
from mirabel.cluster.local import LocalCluster
from mirabel.common.files import compute_digest
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.learning.datasets.datasets import read_dataset, write_dataset
from mirabel.learning.exchange.updates import TrainingRecord, create_random_update, encode_update
from mirabel.learning.model.model import load_model
from mirabel.wire.client import CoordinatorClient, Upload, create_session
from tests.support import detection

SCENARIO = """
name = "fixture"
duration_s = 6
box_count = 2
coordinator_count = {coordinator_count}
round_period_s = 2

[traffic]
label_fraction = 1.0
label_delay_s = 0.1
"""
PERCEPTRON = "mirabel.learning.reference:create_small_backbone"
PYTORCH_BACKBONE = "tests.compatibility.backbones:create_backbone"
RESIDUAL_BACKBONE = "tests.compatibility.backbones:create_residual_backbone"
SCALES_OPTIONS = ("--model", PYTORCH_BACKBONE, "--policy", "dpp,training.parameters=scales")
IMAGE = np.arange(64).reshape(1, 8, 8) * 4


def run_command(directory, *arguments):
    command = [sys.executable, "-m", "mirabel", *map(str, arguments)]
    return subprocess.run(command, cwd=directory, check=True, stdout=subprocess.PIPE).stdout


def prepend_line(path, line):
    path.write_text(f"{line}\n{path.read_text()}")


def request_answer(box_url):
    tensor = {"name": "image", "datatype": "UINT8", "shape": IMAGE.shape}
    request = {"id": "stored-frame", "inputs": [tensor | {"data": IMAGE.ravel().tolist()}]}
    url = f"{box_url}/v2/models/left/infer"
    with urllib.request.urlopen(url, json.dumps(request).encode()) as response:
        return {"request": request, "reply": json.load(response)}


async def send_upload(config, box_id, credential, state, payload):
    upload = Upload(state.round, box_id, state.model.version, compute_digest(payload), payload)
    async with create_session(None) as session:
        client = CoordinatorClient(session, [config.address.url], credential)
        await client.upload_update(upload)  # the receipt follows the commit
    return {"round": upload.round, "box_id": box_id}


def commit_variant(client, config, box_ids):
    """The boxes report a drift, and send one and the same update."""
    model, state = load_model(config.fleet.model), client.freeze_fleet()
    record = TrainingRecord((100,) * 4, (60,) * 4, (0.25,) * 4, 10, drift_scores=(20, 0, 0, 0))
    delta = np.random.default_rng(state.round).standard_normal(model.parameter_count, np.float32)
    payload = encode_update(model, record, 1e-3 * delta)
    for box_id in box_ids:
        credential = client.enroll_box(box_id).credential
        asyncio.run(send_upload(config, box_id, credential, state, payload))
    client.resume_fleet()
    while not client.list_manifests(state.round - 1):
        time.sleep(0.05)
    client.freeze_fleet()


def fill_catalog(directory, client, config):
    """Pack a history, and leave a public variant, a private one, a canary and gate data."""
    version = client.freeze_fleet().model.version
    for _ in range(32):
        version = client.roll_back(version).model.version
    commit_variant(client, config, ["public-1", "public-2", "public-3"])
    commit_variant(client, config, ["private"])
    fleet_option = ("--data-dir", "fleet")
    run_command(directory, "tag", "box-0001", "depot=north", *fleet_option)
    run_command(directory, "publish", "../wider.safetensors", "--canary=depot=north", *fleet_option)
    run_command(directory, "gate-data", "../gate.npz", *fleet_option)
    if len(client.freeze_fleet().model.variants) < 3:
        sys.exit("the version has fewer than three variants")


def run_scenario(directory, coordinator_count, *options):
    """Return the directory of a fleet of two boxes that has trained for three rounds."""
    directory.mkdir()
    (directory / "scenario.toml").write_text(SCENARIO.format(coordinator_count=coordinator_count))
    run_command(
        directory,
        *("run", "scenario.toml", "--output-dir", "results", "--keep-data"),
        *("--dataset", "../dataset.npz", *options),
    )
    return (directory / "results/cluster").rename(directory / "fleet")


def write_pair(root):
    """Write a fleet that never had a third box, so that two boxes made each of its steps."""
    directory = root / "pair"
    fleet = run_scenario(directory, 1, "--model", PERCEPTRON)
    with LocalCluster(fleet) as cluster:
        client = cluster.create_operator_client()
        state = client.freeze_fleet()
        if state.model.version == 1:
            sys.exit("no round of the pair has committed")
        time.sleep(3)  # the boxes install it
        versions = range(1, state.model.version + 1)
        expected = {
            "state": state,
            "manifests": client.list_manifests(),
            "digests": {item: compute_digest(client.download_model(item)) for item in versions},
            "answers": [request_answer(box.url) for box in cluster.read_nodes().boxes],
        }
        run_command(directory, "backup", "backup.zip", "--data-dir", fleet)
    (directory / "expected.json").write_bytes(msgspec.json.encode(expected))
    shutil.rmtree(fleet / "logs")
    shutil.rmtree(directory / "results")
    (fleet / "scenario.json").unlink()


def write_rollout(root):
    """Write a fleet with a join token, a box that joined with it, and a running rollout."""
    directory = root / "rollout"
    fleet = run_scenario(directory, 1, "--model", PERCEPTRON)
    fleet_option = ("--data-dir", "fleet")
    with LocalCluster(fleet) as cluster:
        client, url = cluster.create_operator_client(), cluster.read_nodes().coordinators[0].url
        client.freeze_fleet()
        run_command(
            directory,
            *("join-token", "--uses", 3, "--expires-in", "366d", "--tag", "depot=south"),
            *("--accept-small-steps", "-o", "join-token", *fleet_option),
        )
        run_command(
            directory,
            *(
                "join",
                url,
                "--token-file",
                "join-token",
                "--id",
                "joined",
                "--output-dir",
                "joined",
            ),
        )
        run_command(
            directory, "publish", "../wider.safetensors", "--stages=50%,100%", *fleet_option
        )
        time.sleep(3)  # the boxes install it
        expected = {
            "state": client.freeze_fleet(),
            "shares_small_steps": client.read_small_steps().shares_small_steps,
            "tokens": json.loads(
                run_command(directory, "join-token", "--list", "--json", *fleet_option)
            ),
        }
        run_command(directory, "backup", "backup.zip", *fleet_option)
    (directory / "expected.json").write_bytes(msgspec.json.encode(expected))
    shutil.rmtree(fleet / "logs")
    shutil.rmtree(directory / "results")
    (fleet / "scenario.json").unlink()


def write_fleet(root, name, coordinator_count, trains_scales=False):
    """The fleet that trains scales has no variants, and its revocation follows its backup.

    In every fleet, a tag and a viewer's credential are only in the records beside the backup.
    """
    directory = root / name
    options = SCALES_OPTIONS if trains_scales else ("--model", PERCEPTRON)
    fleet = run_scenario(directory, coordinator_count, *options)
    (fleet / "records").mkdir()
    prepend_line(fleet / "nodes/coordinator-0/config.toml", 'progress_dir = "../../records/0"')
    prepend_line(fleet / "nodes/box-0001/config.toml", 'version_floor_file = "../../records/1"')
    for path in fleet.glob("nodes/box-*/config.toml"):
        prepend_line(path, "monthly_bytes_max = 1_000_000_000")
        path.write_text(f"{path.read_text()}\n[server.stored_frames]\nexpiry_s = 1e10\n")
    config = read_toml(fleet / "nodes/coordinator-0/config.toml", CoordinatorConfig)
    with LocalCluster(fleet) as cluster:
        client = cluster.create_operator_client()
        credentials = {key: client.enroll_box(key).credential for key in ("kept", "revoked")}
        if trains_scales:
            payload = Outbox(fleet / "data/box-0000").read_upload().payload
            if (version := client.freeze_fleet().model.version) == 1:
                sys.exit("no round has committed scales")
            for _ in range(3):
                client.roll_back(version)
        else:
            payload = create_random_update(load_model(config.fleet.model), 0)
            client.revoke_box("revoked")
            fill_catalog(directory, client, config)
        state = client.freeze_fleet()
        time.sleep(3)  # the boxes install it
        versions = [1, *range(state.model.version - 3, state.model.version + 1)]
        expected = {
            "state": state,
            "credentials": credentials,
            "manifests": client.list_manifests(),
            "digests": {item: compute_digest(client.download_model(item)) for item in versions},
            "receipt": asyncio.run(
                send_upload(config, "kept", credentials["kept"], state, payload)
            ),
            "answers": [request_answer(box.url) for box in cluster.read_nodes().boxes],
        }
        replaced_viewer = client.issue_viewer_credential()
        run_command(directory, "backup", "backup.zip", "--data-dir", fleet)
        expected["viewers"] = [client.issue_viewer_credential(), replaced_viewer]
        expected["kept_tags"] = client.tag_box("kept", ["route=7"])
        if trains_scales:
            client.revoke_box("revoked")
        run_command(
            directory, "export", versions[-1], "-o", "model.safetensors", "--data-dir", fleet
        )
    box_directory = fleet / "data/box-0000"
    records = LabelLogReader(box_directory).read_records()
    expected["labels"] = [int(label) for record in records for label in record.examples.labels]
    expected["outbox_digest"] = Outbox(box_directory).read_upload().digest
    served = run_command(directory, "served", fleet / "nodes/box-0000/config.toml", "--json")
    expected["served"] = json.loads(served)
    (directory / "expected.json").write_bytes(msgspec.json.encode(expected))
    shutil.rmtree(fleet / "logs")
    for path in (fleet / "scenario.json", directory / "results/report.html"):
        path.unlink()


def write_int8_model(root, name, factory):
    run_command(
        root,
        *("fit", "--dataset", "dataset.npz", "--model", factory),
        *("-o", f"{name}.safetensors", "--precision", "int8"),
    )
    spec, data = read_dataset(root / "dataset.npz")
    model = load_model(msgspec.structs.replace(spec, factory=factory))
    prepared = model.prepare(model.deserialize((root / f"{name}.safetensors").read_bytes()))
    if prepared.precision != "int8":
        sys.exit(f"{factory} is served in {prepared.precision}")
    np.save(root / f"{name}-answers.npy", prepared.predict_all(data.inputs[:32]))


def write_detection_model(root):
    write_dataset(root / "detection.npz", detection.SPEC, detection.create_frames(100, 0))
    run_command(
        root,
        *("fit", "--dataset", "detection.npz", "--model", detection.FACTORY),
        *("-o", "detection.safetensors", "--precision", "fp32"),
    )
    spec, data = read_dataset(root / "detection.npz")
    model = load_model(msgspec.structs.replace(spec, factory=detection.FACTORY))
    prepared = model.prepare(model.deserialize((root / "detection.safetensors").read_bytes()))
    np.save(root / "detection-answers.npy", prepared.predict_all(data.inputs[:8]))


def write_models(root):
    """Write the datasets, a model with one more task, and INT8 models with their answers."""
    # Uniform quadrants are easy to learn. The commands refuse a model that is near chance.
    quadrants = np.random.default_rng(1).integers(256, size=(800, 2, 2), dtype=np.uint8)
    images = quadrants.repeat(4, axis=1).repeat(4, axis=2)
    labels = {
        "labels_left": images[:, 0, 0] // 86,
        "classes_left": ["dark", "grey", "bright"],
        "labels_right": images[:, 0, 7] // 128,
        "counts_spots": (images[:, 4] > 128).sum(axis=1),
        "multilabels_corners": images[:, 7, ::7] // 128,
    }
    np.savez(root / "dataset.npz", images=images, **labels)
    np.savez(root / "wider.npz", images=images, **labels, labels_top=images[:, 0, 3] // 128)
    run_command(
        root,
        *("fit", "--dataset", "wider.npz", "--model", PERCEPTRON),
        *("-o", "wider.safetensors", "--validation-output", "gate.npz"),
    )
    write_int8_model(root, "int8", PYTORCH_BACKBONE)
    write_int8_model(root, "int8-residual", RESIDUAL_BACKBONE)
    (root / "wider.npz").unlink()


def main():
    output_file = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        write_models(root)
        write_detection_model(root)
        write_fleet(root, "replicated", 3)
        write_fleet(root, "single", 1)
        write_fleet(root, "anchored", 1, trains_scales=True)
        write_pair(root)
        write_rollout(root)
        options = ["--sparse", "--hole-detection=raw", "--owner=0", "--group=0", "--xz"]
        subprocess.run(
            ["tar", "--create", *options, "--file", output_file, "."], cwd=root, check=True
        )


if __name__ == "__main__":
    main()
