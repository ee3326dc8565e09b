"""Cameras on real boxes: what the operator sees, and a variant that needs no label to be used."""

import contextlib
import dataclasses
import time
from urllib.parse import urlsplit

import numpy as np
import pytest

from mirabel.cluster.local import LocalCluster
from mirabel.cluster.ports import PortReservation
from tests.support.clusters import create_plan, kill_node
from tests.support.commands import invoke_command, run_json_command
from tests.support.serving import Client, encode_inference, encode_request
from tests.support.waiting import wait_until

DAY, NIGHT = 140, 50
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
