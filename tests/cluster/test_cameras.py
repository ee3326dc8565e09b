"""Cameras on real boxes: what the operator sees, and a variant that needs no label to be used."""

import contextlib
import dataclasses
import time
from collections import Counter
from urllib.parse import urlsplit

import numpy as np
import pytest

from mirabel.cluster.local import LocalCluster
from mirabel.cluster.ports import PortReservation
from tests.support.clusters import create_plan, kill_node
from tests.support.commands import invoke_command, run_json_command
from tests.support.serving import Client, encode_inference, encode_request
from tests.support.waiting import wait_until

DAY, NIGHT, GLARE = 140, 50, 225
GENERATOR = np.random.default_rng(0)


def draw_images(brightness, count=1):
    means = GENERATOR.normal(brightness, 4, (count, 1, 1))
    return GENERATOR.normal(means, 25, (count, 28, 28)).clip(0, 255).astype(np.uint8)


def send_request(box, request):
    with contextlib.closing(Client(urlsplit(box.url).port)) as client:
        return client.send_request(request).document


def send_frame(box, camera, image):
    """Return the answer's parameters and its label, or nothing after an error."""
    fields = {"id": "frame", "parameters": {"camera": camera}}
    request = encode_inference(image, "/v2/models/crowding/infer", **fields)
    reply = send_request(box, request)
    return (
        {} if "error" in reply else reply["parameters"] | {"label": reply["outputs"][0]["data"][0]}
    )


@pytest.fixture
def cluster(tmp_path):
    labels = {f"labels_{name}": np.arange(300) % 3 for name in ("crowding", "hazards")}
    np.savez(tmp_path / "gate.npz", images=draw_images(DAY, 300), **labels)
    with PortReservation() as ports:
        plan = create_plan(tmp_path, ports, box_count=4, round_period_s=3.0)
        plan = dataclasses.replace(plan, validation_file=tmp_path / "gate.npz")
        with LocalCluster(tmp_path, plan) as cluster:
            yield cluster


@pytest.mark.cluster
def test_one_late_label_on_each_of_three_boxes_makes_a_variant_for_the_fourth(cluster, tmp_path):
    *labelled, other = boxes = cluster.read_nodes().boxes
    operator, night_answers = cluster.create_operator_client(), {}
    faults = {"frozen": draw_images(DAY), "blank": np.zeros((1, 28, 28), np.uint8)}
    faults["corrupt"] = draw_images(DAY)[:, :5]
    send_frame(boxes[0], "absent", draw_images(DAY))
    start_s = time.monotonic()

    def send_frames(brightness, targets=boxes):
        for name, image in faults.items():
            send_frame(boxes[0], name, image)
        answers = [send_frame(box, "front", draw_images(brightness)) for box in targets]
        if brightness == NIGHT:
            night_answers.update(zip([box.id for box in targets], answers, strict=True))
        return [item.get("model_variant") for item in answers]

    def has_state(brightness, expected):
        send_frames(brightness)
        cameras = [item for box in operator.list_boxes() for item in box.cameras]
        return [item.state for item in cameras if item.id == "front"] == [expected] * 4

    wait_until(lambda: has_state(DAY, "ok"))
    wait_until(lambda: has_state(NIGHT, "drifted") and all(night_answers.values()))
    wait_until(lambda: has_state(DAY, "ok"))
    for box in labelled:
        answer = night_answers[box.id]
        label = {"token": answer["label_token"], "task": "crowding", "label": 3 - answer["label"]}
        assert send_request(box, encode_request("/v1/labels", {"labels": [label]}))["accepted"] == 1
    wait_until(
        lambda: not any(send_frames(DAY)) and any(x.variants for x in operator.list_manifests())
    )
    wait_until(lambda: send_frames(NIGHT, [other]) == [1])
    assert send_frame(other, "rear", draw_images(DAY))
    wait_until(lambda: send_frame(other, "rear", draw_images(DAY)).get("model_variant") == 0)
    assert send_frames(NIGHT, [other]) == [1]

    kill_node(cluster, other.id)
    wait_until(lambda: not cluster.read_nodes().get_node(other.id).pids)
    cluster.restart_node(other.id)
    for brightness, expected in ((DAY, 0), (NIGHT, 1)):

        def has_variant(brightness=brightness, expected=expected):
            with contextlib.suppress(ConnectionError):
                return send_frames(brightness, [other]) == [expected]

        wait_until(has_variant)

    def has_faults():
        send_frames(NIGHT, [other])
        cameras = operator.list_boxes()[0].cameras
        return sum(item.id == item.state for item in cameras) == 4

    wait_until(has_faults, start_s + 30 - time.monotonic())
    cameras = {x["id"]: x["cameras"] for x in run_json_command("boxes", "--data-dir", tmp_path)}
    assert cameras[other.id] == [{"id": "front", "state": "drifted", "variant": 1}]
    assert f"cameras are frozen: {boxes[0].id}/frozen" in invoke_command(
        "status", "--data-dir", tmp_path
    )


@pytest.mark.cluster
def test_labels_before_an_onset_and_of_two_ended_drifts_each_count_once(cluster):
    boxes, operator, answers = cluster.read_nodes().boxes[:3], cluster.create_operator_client(), {}

    def has_state(brightness, expected):
        answers[brightness] = [send_frame(box, "front", draw_images(brightness)) for box in boxes]
        states = [item.state for box in operator.list_boxes() for item in box.cameras]
        return states == [expected] * 3 and all(answers[brightness])

    def post_labels(brightness):
        for box, answer in zip(boxes, answers[brightness], strict=True):
            label = {"token": answer["label_token"], "task": "crowding", "label": answer["label"]}
            label["label"] = (label["label"] + (brightness != DAY)) % 3
            assert send_request(box, encode_request("/v1/labels", {"labels": [label]}))["accepted"]

    def count_updates():
        with contextlib.suppress(ConnectionError):
            has_state(DAY, "ok")
        updates = (item for manifest in operator.list_manifests() for item in manifest.updates)
        return Counter((item.box_id, item.variant) for item in updates)

    wait_until(lambda: has_state(DAY, "ok"))
    operator.freeze_fleet()
    post_labels(DAY)
    wait_until(lambda: has_state(GLARE, "drifted"))
    wait_until(lambda: has_state(DAY, "ok"))
    wait_until(lambda: has_state(NIGHT, "drifted"))
    post_labels(NIGHT)
    wait_until(lambda: has_state(DAY, "ok"))
    post_labels(GLARE)
    kill_node(cluster, boxes[0].id)
    wait_until(lambda: not cluster.read_nodes().get_node(boxes[0].id).pids)
    cluster.restart_node(boxes[0].id)
    operator.resume_fleet()
    expected = Counter((box.id, variant) for box in boxes for variant in range(3))
    wait_until(lambda: count_updates() >= expected, 60)
    round_count = len(operator.list_manifests())
    wait_until(lambda: count_updates() and len(operator.list_manifests()) >= round_count + 2)
    assert count_updates() == expected
