"""Boxes of earlier releases, from this repository's history, beside today's coordinators."""

import contextlib
import json
import os
import subprocess
import sys
import tomllib
import urllib.request
import uuid
from pathlib import Path

import numpy as np
import pytest

from mirabel.cluster.local import LocalCluster
from mirabel.cluster.ports import PortReservation
from mirabel.cluster.provisioning import provision_fleet
from mirabel.cluster.publishing import change_rollout, publish_model
from tests.support.clusters import create_plan
from tests.support.waiting import wait_until

RELEASE_COMMITS = {"0.4.0": "eedcd8e", "0.5.0": "b5ad113e"}
# The previous release runs this, so every node has the files that an upgrade finds.
PROVISIONING_SCRIPT = """
from pathlib import Path
from mirabel.cluster.ports import PortReservation
from mirabel.cluster.provisioning import provision_fleet
from tests.support.clusters import create_plan

with PortReservation() as ports:
    options = {"box_count": 3, "coordinator_count": 3, "round_period_s": 2.0, "tls": True}
    plan = create_plan(Path.cwd(), ports, **options)
    provision_fleet(Path("../fleet").resolve(), plan, bootstrap=True)
"""
READING_SCRIPT = """
import sys
from pathlib import Path
from mirabel.box.config import BoxConfig
from mirabel.common.toml_files import read_toml

for name in sys.argv[1:]:
    read_toml(Path(name), BoxConfig)
"""


def extract_previous_release(directory, release="0.4.0"):
    """Return the options with which `subprocess` runs it."""
    paths = ("src", "tests/support")
    command = ["git", "-c", "safe.directory=*", "archive", RELEASE_COMMITS[release], *paths]
    archive = subprocess.check_output(command, cwd=Path(__file__).parents[2])
    directory.mkdir()
    subprocess.run(["tar", "--extract"], input=archive, cwd=directory, check=True)
    metadata_file = directory / f"src/mirabel-{release}.dist-info/METADATA"
    metadata_file.parent.mkdir()
    metadata_file.write_text(f"Name: mirabel\nVersion: {release}\n")
    return {"cwd": directory, "env": os.environ | {"PYTHONPATH": str(directory / "src")}}


@contextlib.contextmanager
def run_previous_boxes(config_files, options):
    with subprocess.Popen(
        [sys.executable, "-m", "mirabel", "box", *config_files], **options
    ) as run:
        try:
            yield
        finally:
            run.terminate()


def post_json(config_file, path, document):
    credential = config_file.with_name("label-credential").read_text().strip()
    url = f"http://127.0.0.1:{tomllib.loads(config_file.read_text())['port']}{path}"
    headers = {"Authorization": f"Bearer {credential}"}
    request = urllib.request.Request(url, json.dumps(document).encode(), headers)
    with urllib.request.urlopen(request, timeout=10) as reply:
        return json.load(reply)


def send_labelled_frames(config_file):
    """Return the version that answered, or 0 if the box is starting or refuses."""
    images = np.random.default_rng(0).integers(256, size=(4, 28, 28))
    tensor = {"name": "image", "datatype": "UINT8", "shape": images.shape}
    request = {"id": str(uuid.uuid4()), "inputs": [tensor | {"data": images.ravel().tolist()}]}
    try:
        answer = post_json(config_file, "/v2/models/crowding/infer", request)
    except OSError:
        return 0
    post_json(config_file, "/v1/labels", {"labels": [{"id": request["id"], "label": [0, 1, 2, 3]}]})
    return int(answer["model_version"])


@pytest.mark.cluster
@pytest.mark.untimed
@pytest.mark.parametrize("release", RELEASE_COMMITS)
def test_previous_boxes_serve_get_versions_and_have_their_updates_counted(tmp_path, release):
    options, fleet = extract_previous_release(tmp_path / "previous", release), tmp_path / "fleet"
    subprocess.run([sys.executable, "-c", PROVISIONING_SCRIPT], check=True, **options)
    (fleet / "boxes").mkdir()  # `LocalCluster` starts only what is in `nodes`
    config_files = [
        path.rename(fleet / "boxes" / path.name) / "config.toml"
        for path in sorted(fleet.glob("nodes/box-*"))
    ]
    box_ids = [path.parent.name for path in config_files]

    def read_oldest_version():
        return min(map(send_labelled_frames, config_files))

    def find_full_round():
        read_oldest_version()
        for manifest in client.list_manifests():
            if sorted(item.box_id for item in manifest.updates if item.weight > 0) == box_ids:
                return manifest
        return None

    with LocalCluster(fleet) as cluster, run_previous_boxes(config_files, options):
        client = cluster.create_operator_client()
        manifest = wait_until(find_full_round, 90)
        assert manifest.status == "committed"
        wait_until(lambda: read_oldest_version() >= manifest.version)
        restored_version = client.roll_back(1).model.version
        wait_until(lambda: read_oldest_version() >= restored_version)
        versions = {box.id: box.software_version for box in client.list_boxes()}
        assert versions == dict.fromkeys(box_ids, release)

        def has_canary_on(box_count):
            read_oldest_version()
            model = client.get_replica_status(replica_url).fleet.model
            canaries = [item.variant for item in model.variants if item.canary]
            return sum(box.variant in canaries for box in client.list_boxes()) == box_count

        replica_url = cluster.read_nodes().coordinators[0].url
        client.freeze_fleet()
        publish_model(client, tmp_path / "previous/untrained.safetensors", None, True, "1%,67%")
        wait_until(lambda: has_canary_on(1))
        change_rollout(client, "advance")
        wait_until(lambda: has_canary_on(2))
        withdrawn_version = change_rollout(client, "abort").model.version
        wait_until(lambda: read_oldest_version() >= withdrawn_version)


@pytest.mark.parametrize("release", RELEASE_COMMITS)
def test_previous_release_reads_the_box_configuration_of_a_new_fleet(tmp_path, release):
    options, fleet = extract_previous_release(tmp_path / "previous", release), tmp_path / "fleet"
    with PortReservation() as ports:
        provision_fleet(fleet, create_plan(tmp_path, ports, box_count=1, tls=True), bootstrap=True)
    # `enroll` writes the template's settings with the same encoder.
    paths = [fleet / "nodes/box-0000/config.toml", fleet / "operator/box-template.toml"]
    subprocess.run([sys.executable, "-c", READING_SCRIPT, *paths], check=True, **options)
