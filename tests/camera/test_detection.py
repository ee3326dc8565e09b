"""The coordinates of a detection task's boxes and labels in `mirabel camera`."""

import json

import numpy as np
import pytest
from PIL import Image

from mirabel.box.storage.label_log import LabelLogReader
from mirabel.learning.fitting.certification import certify_model
from mirabel.learning.model.detections import decode_boxes
from tests.support.commands import run_command
from tests.support.detection import create_frames, fit_model
from tests.support.serving import encode_inference, run_server_process
from tests.support.waiting import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.untimed]


def test_boxes_and_labels_are_in_the_pixels_of_the_upright_frame(tmp_path):
    (model, weights), frames, size = fit_model(), create_frames(40, 1), (640, 240)
    row = [len(decode_boxes(label).scores) for label in frames.labels[1]].index(1)
    expected = decode_boxes(frames.labels[1][row])
    path, exif = tmp_path / "clip.mjpeg", Image.Exif()
    exif[0x0112] = 6
    image = Image.fromarray(frames.inputs[row]).resize(size).transpose(Image.Transpose.ROTATE_90)
    image.convert("RGB").save(path, "JPEG", exif=exif, quality=95)
    path.write_bytes(path.read_bytes() * 5)
    (tmp_path / "2").write_bytes(model.serialize(certify_model(model, weights)[0]))
    with run_server_process(tmp_path, None, spec=model.spec) as server:
        server.shared_state.announce_model(2, tmp_path / "2")
        wait_until(lambda: server.shared_state.get_serving_version() == 2)
        url = f"http://127.0.0.1:{server.port}"
        output = run_command("camera", path, "--box", url, "--id", "a").stdout
        for line in map(json.loads, output.splitlines()):
            corners = np.divide(line["answers"]["objects"]["boxes"][0], size * 2)
            np.testing.assert_allclose(corners, expected.corners[0], atol=0.1)
        box = (expected.corners[0] * (size * 2)).tolist()
        label = [{"box": box, "class": int(expected.classes[0])}]
        entry = {"token": line["label_token"], "task": "objects", "label": label}
        assert server.post_labels(entry)["accepted"] == 1
        (record,) = LabelLogReader(server.directory).read_records()
        assert record.examples.labels.tolist() == [frames.labels[1][row]]
        for parameters in ({"image_width": 9}, {"image_width": 0, "image_height": 9}):
            route = "/v2/models/objects/infer"
            request = encode_inference(frames.inputs[:1], route, parameters=parameters)
            assert "image_width" in server.send_request(request).document["error"]
