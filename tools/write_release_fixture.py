"""Have a released version write one of everything that it stores, for tests/compatibility.

Usage: PYTHONPATH=RELEASE_CHECKOUT/src python tools/write_release_fixture.py OUTPUT.tar.xz
It needs GNU tar and the oldest supported etcd series. The keys in the archive protect nothing.
"""

import asyncio
import json
import shutil
import subprocess
import sys
import tempfile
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
from mirabel.learning.exchange.updates import create_random_update
from mirabel.learning.model.model import load_model
from mirabel.wire.client import CoordinatorClient, Upload, create_session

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
IMAGE = np.arange(64).reshape(1, 8, 8) * 4


def run_command(directory, *arguments):
    command = [sys.executable, "-m", "mirabel", *map(str, arguments)]
    subprocess.run(command, cwd=directory, check=True)


def prepend_line(path, line):
    path.write_text(f"{line}\n{path.read_text()}")


def request_answer(box_url):
    tensor = {"name": "image", "datatype": "UINT8", "shape": IMAGE.shape}
    request = {"inputs": [tensor | {"data": IMAGE.ravel().tolist()}]}
    url = f"{box_url}/v2/models/left/infer"
    with urllib.request.urlopen(url, json.dumps(request).encode()) as response:
        return {"request": request, "reply": json.load(response)}


async def send_upload(config, credential, state):
    payload = create_random_update(load_model(config.fleet.model), 0)
    upload = Upload(state.round, "kept", state.model.version, compute_digest(payload), payload)
    async with create_session(None) as session:
        client = CoordinatorClient(session, [config.address.url], credential)
        return await client.upload_update(upload)


def write_fleet(root, name, coordinator_count):
    directory = root / name
    directory.mkdir()
    (directory / "scenario.toml").write_text(SCENARIO.format(coordinator_count=coordinator_count))
    run_command(
        directory,
        *("run", "scenario.toml", "--output-dir", "results", "--keep-data"),
        *("--dataset", "../dataset.npz"),
        *("--model", "mirabel.learning.reference:create_small_backbone"),
    )
    fleet = (directory / "results/cluster").rename(directory / "fleet")
    (fleet / "records").mkdir()
    prepend_line(fleet / "nodes/coordinator-0/config.toml", 'progress_dir = "../../records/0"')
    prepend_line(fleet / "nodes/box-0001/config.toml", 'version_floor_file = "../../records/1"')
    config = read_toml(fleet / "nodes/coordinator-0/config.toml", CoordinatorConfig)
    with LocalCluster(fleet) as cluster:
        client = cluster.create_operator_client()
        credentials = {key: client.enroll_box(key).credential for key in ("kept", "revoked")}
        client.revoke_box("revoked")
        state = client.freeze_fleet()
        versions = range(1, state.model.version + 1)
        expected = {
            "state": state,
            "credentials": credentials,
            "manifests": client.list_manifests(),
            "digests": {item: compute_digest(client.download_model(item)) for item in versions},
            "receipt": asyncio.run(send_upload(config, credentials["kept"], state)),
            "answer": request_answer(cluster.read_nodes().boxes[0].url),
        }
        run_command(directory, "backup", "backup.zip", "--data-dir", fleet)
        run_command(
            directory, "export", versions[-1], "-o", "model.safetensors", "--data-dir", fleet
        )
    box_directory = fleet / "data/box-0000"
    records = LabelLogReader(box_directory).read_records()
    expected["labels"] = [int(label) for record in records for label in record.examples.labels]
    expected["outbox_digest"] = Outbox(box_directory).read_upload().digest
    (directory / "expected.json").write_bytes(msgspec.json.encode(expected))
    shutil.rmtree(fleet / "logs")
    for path in (fleet / "scenario.json", directory / "results/report.html"):
        path.unlink()


def main():
    output_file = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        images = np.random.default_rng(1).integers(256, size=(400, 8, 8), dtype=np.uint8)
        labels = {"labels_left": images[:, 0, 0] // 86, "labels_right": images[:, 0, 7] // 128}
        np.savez(root / "dataset.npz", images=images, **labels)
        write_fleet(root, "replicated", 3)
        write_fleet(root, "single", 1)
        options = ["--sparse", "--hole-detection=raw", "--owner=0", "--group=0", "--xz"]
        subprocess.run(
            ["tar", "--create", *options, "--file", output_file, "."], cwd=root, check=True
        )


if __name__ == "__main__":
    main()
