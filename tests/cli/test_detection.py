"""A detection task as a user adds it: fitted, published, served, labelled and trained."""

import io
import json
import time
import urllib.request

import msgspec
import numpy as np
import pytest
import tritonclient.http as triton
from PIL import Image

from mirabel.harness.data.frame_files import CAMERA_SIZE, write_frame_files
from mirabel.harness.load.messages import describe_label
from mirabel.learning.model.detections import encode_boxes, is_wrong_detection
from mirabel.learning.model.model import load_model
from tests.support.commands import run_command, start_up_command
from tests.support.detection import FACTORY, OBJECTS, SPEC, create_frames

pytestmark = [pytest.mark.cluster, pytest.mark.untimed]


def send_labelled_frame(url, pixels, label):
    """Return the version and whether the boxes are right, or `None` if the task is not served."""
    content = io.BytesIO()
    Image.fromarray(pixels).resize(CAMERA_SIZE).save(content, "JPEG", quality=90)
    tensor = triton.InferInput("encoded_image", [1], "BYTES")
    tensor.set_data_from_numpy(np.array([content.getvalue()], object))
    with triton.InferenceServerClient(url.removeprefix("http://")) as client:
        try:
            result = client.infer("_all", [tensor], request_id="frame")
        except triton.InferenceServerException:
            return None
    if (corners := result.as_numpy("objects.boxes")) is None:
        return None
    reply, value = result.get_response(), describe_label(OBJECTS, label, CAMERA_SIZE)
    assert reply["parameters"]["precision"] == "int8"
    entry = {"token": reply["parameters"]["label_token"], "task": "objects", "label": value}
    with urllib.request.urlopen(
        f"{url}/v1/labels", json.dumps({"labels": [entry]}).encode()
    ) as post:
        assert json.load(post)["accepted"] == 1
    scores, classes = (result.as_numpy(f"objects.{name}")[0] for name in ("scores", "classes"))
    answer = encode_boxes(corners[0] / (CAMERA_SIZE * 2), scores, classes)
    return int(reply["model_version"]), not is_wrong_detection(answer, label)


def test_published_detection_task_is_served_and_learns_a_drift(tmp_path):
    write_frame_files(tmp_path / "data", SPEC, create_frames(1000, 0))
    light_model = load_model(msgspec.structs.replace(SPEC, tasks=SPEC.tasks[:1]))
    (tmp_path / "random").write_bytes(light_model.serialize(light_model.initialize_weights(0)))
    model, table, fleet = ("--model", FACTORY), tmp_path / "data/labels.csv", tmp_path / "fleet"
    run_command(
        *("fit", *model, "--weights", tmp_path / "random", "--dataset", table, "--refit-heads"),
        *("--precision", "int8", "-o", tmp_path / "first"),
    )
    run_command(
        *("fit", *model, "--weights", tmp_path / "first", "--dataset", table),
        *("--task", "objects=detection", "-o", tmp_path / "next"),
        *("--validation-output", tmp_path / "gate.npz"),
    )
    with start_up_command(
        *(fleet, *model, "--weights", tmp_path / "first", "--boxes", 1, "--coordinators", 1),
        *("--device", "native", "--round-period", 4, "--deadline-ms", 5000),
        *("--policy", "dpp,training.parameters=scales", "--validation", table),
    ):
        run_command("gate-data", tmp_path / "gate.npz", "--data-dir", fleet)
        output = run_command("publish", tmp_path / "next", "--data-dir", fleet).stdout
        assert "objects" in output
        url = json.loads((fleet / "cluster.json").read_text())["boxes"][0]["url"]
        frames, results = create_frames(4000, 1), []
        for pixels, label in zip(frames.inputs, frames.labels[1], strict=True):
            is_drifted = len(results) >= 50
            results += filter(None, [send_labelled_frame(url, pixels >> is_drifted, label)])
            if len(results) > 150 and np.mean([is_right for _, is_right in results[-50:]]) > 0.8:
                break
            time.sleep(0.02)
    versions, is_right = np.array(results).T
    assert is_right[:50].mean() > 0.8
    assert is_right[50:60].mean() < 0.6
    assert is_right[-50:].mean() > 0.8
    assert versions[-1] > versions[0] == 2
