"""Every kind of task, all tasks at once, and tasks that a later version appends or removes."""

import json
from unittest.mock import ANY

import numpy as np
import pytest
import tritonclient.http as triton
from tritonclient.utils import InferenceServerException

from mirabel.learning.model.spec import ModelSpec, TaskSpec
from tests.support.serving import SPEC, create_images, encode_request, run_server_process
from tests.support.waiting import wait_until

TASKS = (
    TaskSpec("doors", 2, class_names=("open", "shut")),
    TaskSpec("riders", kind="count"),
    TaskSpec("hazards", 3, kind="multi_label", class_names=("ice", "litter", "spill")),
)
IMAGES = create_images(3)


@pytest.fixture
def server(tmp_path):
    with run_server_process(tmp_path, spec=ModelSpec(TASKS, SPEC.factory)) as server:
        yield server


@pytest.fixture
def client(server):
    with triton.InferenceServerClient(f"127.0.0.1:{server.port}") as client:
        yield client


def infer_images(client, model_name, images=IMAGES, outputs=(), is_binary=True, **options):
    tensor = triton.InferInput("image", images.shape, "UINT8").set_data_from_numpy(images)
    requested = [triton.InferRequestedOutput(name, is_binary) for name in outputs]
    return client.infer(model_name, [tensor], outputs=requested or None, **options)


def post_label(server, **entry):
    return server.send_request(encode_request("/v1/labels", {"labels": [entry]})).document


@pytest.mark.parametrize("is_binary", [False, True])
def test_all_tasks_come_from_one_batch(server, client, is_binary):
    names = [output["name"] for output in client.get_model_metadata("_all")["outputs"]]
    result = infer_images(client, "_all", outputs=names[::-1], is_binary=is_binary)

    doors, riders, hazards = (server.predict_probabilities(1, IMAGES, task) for task in range(3))
    expected = {
        "doors.label": doors.argmax(1),
        "doors.probabilities": doors,
        "riders.label": np.rint(riders[:, 0]).astype(np.int64),
        "riders.estimate": riders[:, 0],
        "hazards.label": hazards > 0.5,
        "hazards.probabilities": hazards,
    }
    assert names == list(expected)
    for name, values in expected.items():
        np.testing.assert_allclose(result.as_numpy(name), values, atol=1e-5, strict=True)
    assert result.get_response()["parameters"] == {"model_variant": 0}
    assert server.read_metrics()["batches_total",] == 1
    assert server.shared_state.read_demand(0).offered == (3, 3, 3)


@pytest.mark.parametrize("is_binary", [False, True])
def test_labels_alone_are_those_that_come_with_probabilities(server, client, is_binary):
    expected = infer_images(client, "_all", create_images(40))
    for name in ("doors.label", "riders.label", "hazards.label"):
        result = infer_images(client, "_all", create_images(40), [name], is_binary)
        np.testing.assert_array_equal(result.as_numpy(name), expected.as_numpy(name))


def test_metrics_declare_their_types_and_have_cumulative_buckets(server, client):
    infer_images(client, "doors")
    assert server.read_metrics()["latency_seconds_bucket", "+Inf"] == 1
    text = server.send_request(encode_request("/metrics")).body.decode()
    for declaration in ("batches_total counter", "backlog_rows gauge", "latency_seconds histogram"):
        assert f"# TYPE mirabel_box_{declaration}\n" in text


def test_outputs_select_the_tasks_that_are_answered_and_can_be_labelled(server, client):
    result = infer_images(client, "_all", IMAGES[:1], ["hazards.label"], request_id="a")
    assert [output["name"] for output in result.get_response()["outputs"]] == ["hazards.label"]
    assert server.shared_state.read_demand(0).offered == (0, 0, 1)
    assert post_label(server, id="a", task="doors", label=0)["unknown"] == 1
    assert post_label(server, id="a", label=[])["accepted"] == 1


@pytest.mark.parametrize(
    ("task", "row_count", "label", "expected"),
    [
        ("doors", 2, ["shut", 0], [1, 0]),
        ("riders", 1, 41, [41]),
        ("hazards", 1, ["spill", 0], [0b101]),
        ("hazards", 2, [[], ["litter"]], [0, 0b010]),
        ("hazards", 1, [False, False, True], [0b100]),
        ("hazards", 2, [[True, True, False], [0]], [0b011, 0b001]),
    ],
)
def test_label_of_each_kind(server, client, task, row_count, label, expected):
    infer_images(client, "_all", IMAGES[:row_count], request_id="a")
    assert "no label was accepted" in post_label(server, id="a", task=task, label="x")["error"]
    assert post_label(server, id="a", task=task, label=label)["accepted"] == 1
    assert server.shared_state.read_examples().labels.tolist() == expected


def test_metadata_routes_show_class_names(client):
    expected = {"doors": ["open", "shut"], "hazards": ["ice", "litter", "spill"]}
    assert client.get_model_metadata("_all")["class_names"] == expected
    text = client.get_model_config("doors")["parameters"]["class_names"]["string_value"]
    assert json.loads(text) == {"doors": expected["doors"]}


def test_configuration_route(client):
    config = client.get_model_config("doors", "1")
    assert (config["name"], config["max_batch_size"]) == ("doors", 256)
    assert [(item["name"], item["data_type"], item["dims"]) for item in config["input"]] == [
        ("image", "TYPE_UINT8", [28, 28]),
        ("encoded_image", "TYPE_STRING", [1]),
    ]
    assert config["output"] == [
        {"name": "label", "data_type": "TYPE_INT64", "dims": []},
        {"name": "probabilities", "data_type": "TYPE_FP32", "dims": [2]},
    ]


def test_tasks_and_classes_follow_the_served_version(server, client):
    doors = TaskSpec("doors", 3, class_names=("open", "shut", "ajar"))
    extended = server.model.replace_tasks((doors, *TASKS[1:], TaskSpec("seats", 7)))
    path = server.directory / "extended"
    path.write_bytes(extended.serialize(extended.initialize_weights(0)))
    infer_images(client, "doors", IMAGES[:1], request_id="before")
    assert not client.is_model_ready("seats")

    server.shared_state.announce_model(2, path, variant=3)
    wait_until(lambda: client.is_model_ready("seats"))
    result = infer_images(client, "_all", IMAGES[:1], request_id="during")
    assert result.as_numpy("seats.probabilities").shape == (1, 7)
    assert result.as_numpy("doors.probabilities").shape == (1, 3)
    assert result.get_response()["parameters"] == {"model_variant": 3, "label_token": ANY}
    assert server.read_metrics()["offered_rows_total", "seats"] == 1
    result = infer_images(client, "doors", IMAGES[:1], request_id="repeat")
    assert result.as_numpy("probabilities").shape == (1, 3)

    server.serve_model(3)
    assert infer_images(client, "doors").as_numpy("probabilities").shape == (3, 2)
    with pytest.raises(InferenceServerException, match="unknown model 'seats'"):
        infer_images(client, "seats")
    assert post_label(server, id="before", label="ajar")["accepted"] == 1
    assert post_label(server, id="during", task="seats", label=6)["accepted"] == 1
    examples = server.shared_state.read_examples()
    assert (examples.labels.tolist(), examples.variants.tolist()) == ([2, 6], [0, 3])
