"""A detection task's outputs and labels, on a real server."""

import io

import msgspec
import numpy as np
import pytest
import tritonclient.grpc
import tritonclient.http as triton
from PIL import Image

from mirabel.box.storage.label_log import LabelLogReader
from mirabel.learning.fitting.certification import certify_model
from mirabel.learning.model.detections import decode_boxes
from tests.support.detection import create_frames, create_label, fit_model
from tests.support.serving import run_server_process
from tests.support.waiting import wait_until

FRAMES = create_frames(40, 1)
ROWS = [[len(decode_boxes(label).scores) for label in FRAMES.labels[1]].index(n) for n in (2, 0, 1)]
ACCEPTED, UNKNOWN = {"accepted": 1, "unknown": 0}, {"accepted": 0, "unknown": 1}
STORES = {"memory": {}, "disk": {"stored_frames": {}, "label_store_bytes_max": 1}}


@pytest.fixture(scope="module", params=STORES)
def server(request, tmp_path_factory):
    """Its version 1 lacks the task, as in a fleet to which it was published."""
    (model, weights), directory = fit_model(), tmp_path_factory.mktemp("box")
    (directory / "2").write_bytes(model.serialize(certify_model(model, weights)[0]))
    spec = msgspec.structs.replace(model.spec, tasks=model.spec.tasks[:1])
    with run_server_process(
        directory, None, spec=spec, grpc=True, **STORES[request.param]
    ) as server:
        server.shared_state.announce_model(2, directory / "2")
        wait_until(lambda: server.shared_state.get_serving_version() == 2)
        yield server


def infer_tensor(server, tensor, name="objects", outputs=None):
    with triton.InferenceServerClient(f"127.0.0.1:{server.port}") as client:
        return client.infer(name, [tensor], outputs=outputs, request_id="frame")


def create_tensor(images):
    return triton.InferInput("image", images.shape, "UINT8").set_data_from_numpy(images)


def encode_turned_file(pixels, size):
    """The file's pixels lie on their side, and its EXIF tag turns them upright."""
    content, exif = io.BytesIO(), Image.Exif()
    exif[0x0112] = 6
    image = Image.fromarray(pixels).resize(size).transpose(Image.Transpose.ROTATE_90)
    image.save(content, "JPEG", exif=exif, quality=95)
    tensor = triton.InferInput("encoded_image", [1], "BYTES")
    return tensor.set_data_from_numpy(np.array([content.getvalue()], object))


def read_last_examples(server):
    return list(LabelLogReader(server.directory).read_records())[-1].examples


@pytest.mark.parametrize("is_binary", [False, True])
def test_all_answers_boxes_by_row_beside_the_other_tasks(server, is_binary):
    names = [
        "objects.classes",
        "light.probabilities",
        "objects.boxes",
        "light.label",
        "objects.scores",
    ]
    outputs = [triton.InferRequestedOutput(name, is_binary) for name in names]
    result = infer_tensor(server, create_tensor(FRAMES.inputs[ROWS]), "_all", outputs)
    classes, probabilities, corners, lights, scores = map(result.as_numpy, names)
    assert (
        lights.tolist() == probabilities.argmax(axis=1).tolist() == FRAMES.labels[0][ROWS].tolist()
    )
    assert (np.diff(scores) <= 0).all()
    assert ((classes == -1) == (scores == 0)).all()
    for row, label in enumerate(FRAMES.labels[1][ROWS]):
        expected, found = decode_boxes(label), np.flatnonzero(scores[row] >= 0.5)
        found = found[corners[row, found, 0].argsort()]
        assert classes[row, found].tolist() == expected.classes.tolist()
        np.testing.assert_allclose(
            corners[row, found], expected.corners * [32, 24, 32, 24], atol=2.5
        )


def test_frame_with_no_object_has_empty_outputs(server):
    result = infer_tensor(server, create_tensor(np.zeros_like(FRAMES.inputs[:1]) + 20))
    assert [result.as_numpy(name).shape for name in ("boxes", "classes")] == [(1, 0, 4), (1, 0)]


def test_grpc_gives_the_same_boxes(server):
    images = FRAMES.inputs[ROWS]
    tensor = tritonclient.grpc.InferInput("image", images.shape, "UINT8").set_data_from_numpy(
        images
    )
    with tritonclient.grpc.InferenceServerClient(f"127.0.0.1:{server.port}") as client:
        corners = client.infer("objects", [tensor]).as_numpy("boxes")
    expected = infer_tensor(server, create_tensor(images)).as_numpy("boxes")
    np.testing.assert_array_equal(corners, expected, strict=True)


def test_boxes_and_labels_are_in_the_pixels_of_the_upright_file(server):
    expected = decode_boxes(FRAMES.labels[1][ROWS[2]])
    result = infer_tensor(server, encode_turned_file(FRAMES.inputs[ROWS[2]], (640, 240)))
    corners = result.as_numpy("boxes")[0, 0] / [640, 240, 640, 240]
    np.testing.assert_allclose(corners, expected.corners[0], atol=0.1)
    box = (expected.corners[0] * [640, 240, 640, 240]).tolist()
    label = [{"box": box, "class": ["Cone", "person"][expected.classes[0]]}]
    entry = {"token": result.get_response()["parameters"]["label_token"], "label": label}
    assert [server.post_labels(entry), server.post_labels(entry)] == [ACCEPTED, UNKNOWN]
    examples = read_last_examples(server)
    assert examples.labels.tolist() == [FRAMES.labels[1][ROWS[2]]]
    assert examples.is_wrong.tolist() == [False]


def test_label_has_a_list_for_each_row(server):
    token = server.request_token(FRAMES.inputs[ROWS], "/v2/models/_all/infer")
    crowd = {"box": [-4, 0, 32, 24], "class": 1, "crowd": True}
    entry = {"token": token, "task": "objects", "label": [[], [], [crowd]]}
    assert (
        server.post_labels(entry, {"token": token, "task": "light", "label": [0, 1, 0]})["accepted"]
        == 2
    )
    records = LabelLogReader(server.directory).read_records()
    rows = [x for r in records for x in zip(r.examples.labels, r.examples.is_wrong, strict=True)]
    assert [label for label, _ in rows[-6:]] == [0, 0, create_label((0, 0, 32, 24, 1, 0)), 0, 1, 0]
    assert [is_wrong for _, is_wrong in rows[-6:-4]] == [True, False]


def test_bad_label_is_refused_with_its_cause(server):
    token = server.request_token(FRAMES.inputs[:1], "/v2/models/objects/infer")
    for label, message in [
        (3, "is a list of"),
        ([{"bbox": [1, 1, 5, 5], "class": 0}], "unknown field `bbox`"),
        ([{"box": [9, 9, 5, 5], "class": 0}], "has no area"),
        ([{"box": [100, 9, 200, 12], "class": 0}], "outside the image of 32x24"),
        ([{"box": [0.1, 0.1, 0.5, 0.5], "class": 0}], "not fractions"),
        ([{"box": [1, 1, 5, 5], "class": "dog"}], "'dog' is not a class"),
        ([{"box": [1, 1, 5, 5], "class": 0}] * 257, "limit of 256"),
        ([[], []], "2 labels for 1 rows"),
    ]:
        assert message in server.post_labels({"token": token, "label": label})["error"]
    assert server.post_labels({"token": token, "label": []}) == ACCEPTED
