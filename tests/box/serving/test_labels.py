import time

import msgspec
import numpy as np
import pytest

from mirabel.learning.model.spec import TaskSpec
from mirabel.security.label_credentials import generate_label_credential
from tests.support.serving import (
    SPEC,
    create_images,
    encode_inference,
    encode_request,
    run_server_process,
)
from tests.support.waiting import is_ready, wait_until


def post_labels(server, *entries, headers=()):
    labels = [dict(zip(("id", "label", "task"), entry, strict=False)) for entry in entries]
    return server.send_request(encode_request("/v1/labels", {"labels": labels}, headers))


@pytest.mark.parametrize("model_names", [("crowding", "doors", "hazards"), ("_all",)])
def test_label_for_an_id_of_several_tasks_needs_its_task(tmp_path, model_names):
    images = create_images(2)
    with run_server_process(tmp_path) as server:
        for name in model_names:
            server.send_request(encode_inference(images, f"/v2/models/{name}/infer", id="frame"))
        ambiguous = {"accepted": 0, "unknown": 0, "ambiguous": 1}
        assert post_labels(server, ("frame", [1, 1])).document == ambiguous
        assert "'dors' is not one of" in post_labels(server, ("frame", 1, "dors")).document["error"]

        answers = server.predict_probabilities(1, images, task_index=1).argmax(1).tolist()
        reply = post_labels(server, ("frame", answers, "doors"), ("frame", [4, 4], "crowding"))

        assert reply.document == {"accepted": 2, "unknown": 0}
        examples = server.shared_state.read_examples()
        assert examples.task_indices.tolist() == [1, 1, 0, 0]
        assert examples.labels.tolist() == [*answers, 4, 4]
        assert not examples.is_wrong[:2].any()
        np.testing.assert_array_equal(examples.inputs, [*images, *images])
        # One task is still unlabelled, but a repeated label must not move on to it.
        assert post_labels(server, ("frame", [1, 1])).document == ambiguous
        assert post_labels(server, ("frame", answers, "doors")).document["unknown"] == 1


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"stored_frames": {"sample_fraction": 1e-9}},
        {"stored_frames": {}, "label_store_bytes_max": 1500},
        {"stored_frames": {}, "label_store_bytes_max": 1},
    ],
    ids=["memory", "ids_on_disk", "memory_and_disk", "disk"],
)
def test_repeated_id_is_ambiguous_unless_its_frames_are_equal(tmp_path, options):
    first, second = create_images(2)[:, None]
    ambiguous = {"accepted": 0, "unknown": 0, "ambiguous": 1}
    with run_server_process(tmp_path, **options) as server:
        for request_id, frames in (("cameras", (first, second)), ("retry", (second, second))):
            for frame in frames:
                server.send_request(encode_inference(frame, id=request_id))
            if request_id == "cameras":
                assert post_labels(server, ("cameras", 1)).document == ambiguous
        assert post_labels(server, ("retry", 1), ("retry", 2)).document["ambiguous"] == 2
        assert post_labels(server, ("retry", 1)).document == {"accepted": 1, "unknown": 0}
        assert post_labels(server, ("retry", 1)).document == {"accepted": 0, "unknown": 1}

        # A repeated label must not move on to a later frame with its id.
        server.send_request(encode_inference(first, id="retry"))
        assert post_labels(server, ("retry", 1)).document == ambiguous
        np.testing.assert_array_equal(server.shared_state.read_examples().inputs, second)


def test_id_with_too_many_answers_to_compare_is_ambiguous(tmp_path):
    first, second = create_images(2)[:, None]
    with run_server_process(tmp_path) as server:
        client = server.connect()
        for frame in [first] + [second] * 300:
            assert client.send_request(encode_inference(frame, id="frame")).status == 200
        assert post_labels(server, ("frame", 1)).document["ambiguous"] == 1


@pytest.mark.parametrize("options", [{}, {"stored_frames": {}, "label_store_bytes_max": 1}])
def test_dropped_label_is_applied_whole_by_a_retry(tmp_path, monkeypatch, options):
    monkeypatch.setattr("mirabel.box.shared_state.RING_ROW_COUNT", 20)
    entries = [(request_id, [1] * 20) for request_id in "ab"]
    with run_server_process(tmp_path, **options) as server:
        for request_id, _ in entries:
            server.send_request(encode_inference(create_images(20), id=request_id))
        assert post_labels(server, *entries).document == {"accepted": 1, "unknown": 0, "dropped": 1}
        assert len(server.shared_state.read_examples()) == 20
        assert post_labels(server, *entries).document == {"accepted": 1, "unknown": 1}
        assert len(server.shared_state.read_examples()) == 20
        assert server.shared_state.read_demand(0).labelled[0] == 40


@pytest.mark.parametrize("setting", [None, "label_credential_file", "allow_anonymous_labels"])
def test_labels_need_a_credential_off_loopback(tmp_path, monkeypatch, setting):
    monkeypatch.setattr("mirabel.box.serving.routes.is_loopback", lambda host: False)
    path = tmp_path / "label-credential"
    path.write_bytes(generate_label_credential())
    options = {setting: path if setting == "label_credential_file" else True} if setting else {}
    with run_server_process(tmp_path, **options) as server:
        assert server.send_request(encode_inference(create_images(1), id="a")).status == 200
        statuses = [
            post_labels(server, ("a", 0), headers=headers).status
            for headers in (
                [],
                ["Authorization: Bearer " + "0" * 32],
                ["Authorization: Bearer " + path.read_text().strip()],
            )
        ]
        expected = {None: [401] * 3, "label_credential_file": [401, 401, 200]}
        assert statuses == expected.get(setting, [200] * 3)
        assert len(server.shared_state.read_examples()) == (200 in statuses)


def test_label_becomes_an_example_once(tmp_path):
    images = create_images(2)
    with run_server_process(tmp_path, version=4) as server:
        server.send_request(encode_inference(images, "/v2/models/doors/infer", id="a"))
        probabilities = server.predict_probabilities(4, images, task_index=1)
        first, second = probabilities.argmax(1).tolist()
        labels = [first, (second + 1) % 4]

        reply = post_labels(server, ("a", labels), ("a", labels), ("b", 0))

        assert reply.document == {"accepted": 1, "unknown": 2}
        examples = server.shared_state.read_examples()
        np.testing.assert_array_equal(examples.inputs, images)
        assert examples.is_wrong.tolist() == [False, True]
        assert examples.labels.tolist() == labels
        assert (examples.task_indices.tolist(), examples.versions.tolist()) == ([1, 1], [4, 4])
        demand = server.shared_state.read_demand(0)
        assert (demand.offered, demand.labelled, demand.wrong) == ((0, 2, 0), (0, 2, 0), (0, 1, 0))
        assert server.read_metrics()["wrong_rows_total", "doors"] == 1


@pytest.mark.parametrize("label", [5, -1, [1, 2], [], "1"])
def test_one_invalid_label_applies_none(tmp_path, label):
    with run_server_process(tmp_path) as server:
        for request_id in "ab":
            server.send_request(encode_inference(create_images(1), id=request_id))
        assert post_labels(server, ("a", 0), ("b", label)).status == 400
        assert post_labels(server, ("a", 0), ("b", [4])).document == {"accepted": 2, "unknown": 0}


def test_store_keeps_the_newest_requests_within_its_limit(tmp_path):
    count = 3000
    with run_server_process(tmp_path, label_store_bytes_max=2_000_000) as server:
        client = server.connect()
        for start in range(0, count, 100):
            ids = map(str, range(start, start + 100))
            client.socket.sendall(b"".join(encode_inference(create_images(1), id=i) for i in ids))
            assert all(client.read_reply().status == 200 for _ in range(100))
        assert server.read_metrics()[("label_store_bytes",)] <= 2_000_000
        assert post_labels(server, ("0", 1)).document["unknown"] == 1
        assert post_labels(server, (str(count - 1), 1)).document["accepted"] == 1
        accepted = post_labels(server, *((str(i), 1) for i in range(count))).document["accepted"]
        assert 500 < accepted < 2_000_000 / 784
        assert len(server.shared_state.read_examples()) == accepted + 1


def test_unlabelled_request_expires(tmp_path):
    with run_server_process(tmp_path, label_timeout_s=0.05, idle_timeout_s=0.2) as server:
        server.send_request(encode_inference(create_images(1), id="a"))
        time.sleep(0.4)
        assert post_labels(server, ("a", 1)).document == {"accepted": 0, "unknown": 1}


@pytest.mark.parametrize("options", [{}, {"stored_frames": {}, "label_store_bytes_max": 1}])
def test_retried_frame_is_labelled_once(tmp_path, options):
    with run_server_process(tmp_path, **options) as server:
        accepted_counts = []
        for _ in range(3):
            server.send_request(encode_inference(create_images(1), id="a"))
            accepted_counts.append(post_labels(server, ("a", 1)).document["accepted"])
        assert accepted_counts == [1, 0, 0]


def test_mask_may_have_any_length_that_its_task_has_had(tmp_path):
    spec = msgspec.structs.replace(SPEC, tasks=(TaskSpec("crowding", 2, kind="multi_label"),))
    with run_server_process(tmp_path, spec=spec) as server:
        larger = server.model.replace_tasks((TaskSpec("crowding", 3, kind="multi_label"),))
        (tmp_path / "larger").write_bytes(larger.serialize(larger.initialize_weights(0)))
        server.send_request(encode_inference(create_images(1), id="before"))
        server.shared_state.announce_model(2, tmp_path / "larger")
        wait_until(lambda: server.shared_state.get_serving_version() == 2)
        server.send_request(encode_inference(create_images(1), id="during"))
        assert post_labels(server, ("before", [False, True])).status == 200

        server.serve_model(3)
        server.send_request(encode_inference(create_images(1), id="after"))
        for label in ([0, 1], [0, 1, 0], [True], [True] * 4):
            assert post_labels(server, ("after", label)).status == 400
        post_labels(server, ("after", [True, True]), ("during", [False, False, True]))
        assert server.shared_state.read_examples().labels.tolist() == [0b10, 0b11, 0b100]


@pytest.mark.parametrize(
    ("task", "label", "expected"),
    [
        (TaskSpec("crowding", 1, kind="count"), 2.0, [2]),
        (TaskSpec("crowding", 1, kind="count"), [2.0], [2]),
        (TaskSpec("crowding", 1, kind="count"), 2.5, []),
        (TaskSpec("crowding", 2), 1.0, []),
        (TaskSpec("crowding", 2, class_names=("Depot", "Straße")), "STRASSE", [1]),
        (TaskSpec("crowding", 2, class_names=("Maße", "Masse")), "maße", [0]),
    ],
)
def test_other_spellings_of_a_count_and_a_class(tmp_path, task, label, expected):
    with run_server_process(tmp_path, spec=msgspec.structs.replace(SPEC, tasks=(task,))) as server:
        server.send_request(encode_inference(create_images(1), id="a"))
        assert post_labels(server, ("a", label)).status == (200 if expected else 400)
        assert server.shared_state.read_examples().labels.tolist() == expected


def test_agent_gets_the_camera_of_each_label(tmp_path):
    with run_server_process(tmp_path) as server:
        for name in ("front", "rear"):
            request = encode_inference(create_images(1), id=name, parameters={"camera": name})
            server.send_request(request)
        post_labels(server, ("rear", 0), ("front", 0))
        state = server.shared_state
        names = map(state.cameras.get_name, state.read_examples().cameras)
        assert list(names) == ["rear", "front"]


@pytest.mark.parametrize(("is_wrong", "is_alarmed"), [(True, False), (False, False), (True, True)])
def test_server_wakes_the_agent_only_for_errors_that_have_no_alarm(tmp_path, is_wrong, is_alarmed):
    images = create_images(20)
    with run_server_process(tmp_path) as server:
        state = server.shared_state
        state.drift_alarms[0] = is_alarmed
        server.send_request(encode_inference(images, id="frames"))
        answers = server.predict_probabilities(1, images).argmax(1)
        labels = (answers == 0).astype(int) if is_wrong else answers
        assert post_labels(server, ("frames", labels.tolist())).document["accepted"] == 1
        is_woken = is_ready(state.agent_descriptor)
        assert is_woken == (is_wrong and not is_alarmed)


def test_class_name_is_read_again_once_its_index_has_changed(tmp_path):
    with run_server_process(tmp_path) as server:
        for version, names in ((2, ("open", "shut")), (3, ("shut", "open"))):
            tasks = (*SPEC.tasks, TaskSpec("ramp", 2, class_names=names))
            model, path = server.model.replace_tasks(tasks), tmp_path / f"model-{version}"
            path.write_bytes(model.serialize(model.initialize_weights(0)))
            server.shared_state.announce_model(version, path)
            wait_until(lambda x=version: server.shared_state.get_serving_version() == x)
            request = encode_inference(create_images(1), "/v2/models/ramp/infer", id=str(version))
            assert server.send_request(request).status == 200
            assert post_labels(server, (str(version), "open")).document["accepted"] == 1
        assert server.shared_state.read_examples().labels.tolist() == [0, 1]
