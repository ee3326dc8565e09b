"""Staged rollouts through the operator's commands, on real boxes with labelled traffic."""

import contextlib
import json
import re
import threading
from collections import defaultdict
from urllib.parse import urlsplit

import numpy as np
import pytest

from mirabel.learning.model.model import load_model
from tests.support.clusters import SMALL_SPEC, kill_node, run_cluster
from tests.support.commands import invoke_command
from tests.support.serving import Client, encode_inference, encode_request
from tests.support.waiting import wait_until

MODEL = load_model(SMALL_SPEC)
REQUEST_COUNT_MAX = 100_000


class LabelledTraffic:
    """A frame's true label is the stable model's answer."""

    def __init__(self, boxes):
        self.has_labels, self.is_stopped = True, False
        self.variants = defaultdict(list)  # by box, of each answer
        self.images = np.random.default_rng(0).integers(256, size=(500, 28, 28), dtype=np.uint8)
        outputs = MODEL.prepare(MODEL.initialize_weights(1)).predict_all(self.images)
        self._labels, self._boxes = outputs.argmax(axis=2)[:, 0].tolist(), boxes

    def send_requests(self):
        for index in range(REQUEST_COUNT_MAX):
            if self.is_stopped:
                return
            with contextlib.suppress(OSError, KeyError):
                self._send_frame(self._boxes[index % len(self._boxes)], index // 4 % 500)

    def _send_frame(self, box, index):
        with contextlib.closing(Client(urlsplit(box.url).port)) as client:
            request = encode_inference(self.images[[index]], "/v2/models/crowding/infer", id="a")
            parameters = client.send_request(request).document["parameters"]
            self.variants[box.id].append(parameters["model_variant"])
            if self.has_labels:
                label = {"token": parameters["label_token"], "task": "crowding"}
                labels = [label | {"label": self._labels[index]}]
                client.send_request(encode_request("/v1/labels", {"labels": labels}))

    def list_canary_boxes(self):
        return {box_id for box_id, items in self.variants.items() if any(items)}


@contextlib.contextmanager
def run_traffic(cluster):
    traffic = LabelledTraffic(cluster.read_nodes().boxes)
    thread = threading.Thread(target=traffic.send_requests)
    thread.start()
    try:
        yield traffic
    finally:
        traffic.is_stopped = True
        thread.join()


def write_models(directory):
    """Write a model that answers like the stable one, and one that does not."""
    for name, seed in (("equal", 1), ("bad", 2)):
        (directory / name).write_bytes(MODEL.serialize_version(MODEL.initialize_weights(seed)))


@pytest.mark.cluster
def test_bad_model_is_withdrawn_and_a_good_one_completes_across_crashes(tmp_path):
    def run_command(*arguments):
        output = invoke_command(*arguments, "--data-dir", tmp_path, "--json")
        return json.loads(re.search(r"^\{.*", output, re.MULTILINE | re.DOTALL)[0])

    def read_rollout():
        states = [getattr(item, "fleet", None) for item in operator.get_statuses().values()]
        return max(filter(None, states), key=lambda item: item.round, default=None)

    def wait_for_rollout(**expected):
        def has_fields():
            rollout = getattr(read_rollout(), "rollout", None)
            return all(getattr(rollout, key, None) == item for key, item in expected.items())

        wait_until(has_fields, 60)

    def restart_replicas(replica_ids):
        for replica_id in replica_ids:
            kill_node(cluster, replica_id)
        wait_until(lambda: not any(cluster.read_nodes().get_node(x).pids for x in replica_ids))
        for replica_id in replica_ids:
            cluster.restart_node(replica_id)

    write_models(tmp_path)
    options = {"box_count": 4, "coordinator_count": 3, "round_period_s": 3.0, "start_frozen": True}
    with run_cluster(tmp_path, **options) as cluster, run_traffic(cluster) as traffic:
        operator = cluster.create_operator_client()
        wait_until(lambda: sum(box.state == "serving" for box in operator.list_boxes()) == 4)
        run_command("publish", tmp_path / "bad", "--stages", "1%,50%,100%")
        wait_for_rollout(state="withdrawn", stage_index=0)
        wait_until(lambda: all(box.variant == 0 for box in operator.list_boxes()))
        assert len(traffic.list_canary_boxes()) == 1
        text = invoke_command("status", "--data-dir", tmp_path)
        assert "was withdrawn at stage 1 of 3 (1%): crowding error" in text

        traffic.has_labels = False
        traffic.variants.clear()
        run_command("publish", tmp_path / "equal", "--stages", "1%,50%,100%")
        operator.resume_fleet()
        wait_until(lambda: "waiting: no labels" in invoke_command("status", "--data-dir", tmp_path))
        first_box_ids = traffic.list_canary_boxes()
        restart_replicas([f"coordinator-{index}" for index in range(3)])
        wait_for_rollout(state="running", stage_index=0)
        traffic.has_labels = True
        wait_for_rollout(stage_index=1)
        traffic.has_labels = False
        leader_id = next(iter(operator.get_statuses().values())).leader_id
        kill_node(cluster, leader_id)
        wait_until(lambda: len(traffic.list_canary_boxes()) == 2)
        assert all(traffic.variants[box_id][-1] for box_id in first_box_ids)
        traffic.has_labels = True
        wait_for_rollout(state="completed")
        state = read_rollout()
        assert state.model.command_version > state.rollout.version
        assert not any(item.canary for item in state.model.variants)
