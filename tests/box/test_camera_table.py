import numpy as np
import pytest

from mirabel.box.cameras import REPLACEMENT_TIMEOUT_S, CameraTable
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA, NAMED_CAMERA_COUNT_MAX
from tests.support.serving import create_images, encode_inference, run_server_process
from tests.support.waiting import wait_until

TASKS = (TaskSpec("doors", 2),)


@pytest.mark.parametrize("datatype", ["UINT8", "FP32"])
def test_reader_gets_the_first_rows_of_the_latest_requests_once(datatype):
    model = Model(ModelSpec(TASKS, input_shape=(8, 8, 3), input_datatype=datatype))
    requests = np.random.default_rng(0).integers(0, 256, (200, 2, 8, 8, 3))
    cameras = CameraTable(model)
    for time_s, rows in enumerate(requests.astype(model.input_dtype)):
        cameras.add_frame(time_s % 2, rows.tobytes(), time_s)
        cameras.add_frame(time_s % 2, bytes(rows.nbytes), time_s + 0.001)  # in the same interval

    onsets_s = [(0, 190.0), (1, 191.0)]
    frames, task_masks = cameras.take_frames(onsets_s)
    np.testing.assert_array_equal(frames, requests[190:, 0])
    assert task_masks == [1, 2] * 5
    assert len(cameras.take_frames(onsets_s)[0]) == 0
    np.testing.assert_array_equal(cameras.take_frames([(0, 196.0)])[0], requests[196::2, 0])


def test_new_name_beyond_the_limit_replaces_only_a_silent_camera():
    cameras = CameraTable(Model(ModelSpec(TASKS)))
    names = [f"caméra {index}" for index in range(NAMED_CAMERA_COUNT_MAX)]
    indices = [cameras.record_request(name, (0,), 1.0 + i) for i, name in enumerate(names)]
    assert cameras.record_request("new", (0,), REPLACEMENT_TIMEOUT_S) is None
    assert cameras.record_request("", (0,), REPLACEMENT_TIMEOUT_S) == 0
    assert cameras.record_request("new", (0,), REPLACEMENT_TIMEOUT_S + 1) == indices[0]
    assert [item.name for item in cameras.list_cameras()] == ["", "new", *names[1:]]


def test_two_cameras_of_one_route_get_different_models(tmp_path):
    with run_server_process(tmp_path) as server:
        state, image = server.shared_state, create_images(1)

        def send_frame(camera, images=image):
            return server.send_request(encode_inference(images, parameters={"camera": camera}))

        def list_variants():
            replies = [send_frame(name).document for name in ("front", "front", 7, 7)]
            return [reply["parameters"]["model_variant"] for reply in replies]

        assert list_variants() == [0, 0, 0, 0]
        front, other = state.cameras.list_cameras()
        assert (front.name, other.name, front.task_mask) == ("front", "7", 1)
        path = tmp_path / "variant.safetensors"
        path.write_bytes(server.model.serialize(server.model.initialize_weights(7)))
        state.announce_model(1, path, 1, tmp_path / "1.safetensors", (front.camera,))
        wait_until(lambda: list_variants() == [0, 0, 1, 1])

        assert send_frame("front", image[:, :5]).status == 400
        assert [bool(item.failed_at_s) for item in state.cameras.list_cameras()] == [True, False]
        for name in ("x" * 65, "line\nbreak"):
            assert "camera" in send_frame(name).document["error"]
        replies = [send_frame(f"c{index}") for index in range(NAMED_CAMERA_COUNT_MAX - 1)]
        assert [reply.status for reply in replies[-2:]] == [200, 400]
        assert "32 other cameras" in replies[-1].document["error"]


def test_camera_of_the_all_route_is_the_same_after_a_task_is_added(tmp_path):
    spec, path = ModelSpec(TASKS), tmp_path / "published"
    model = Model(ModelSpec((*TASKS, TaskSpec("seats", 3))))
    path.write_bytes(model.serialize(model.initialize_weights(2)))
    with run_server_process(tmp_path, spec=spec) as server:
        state = server.shared_state

        def list_cameras_after_requests():
            for images, status in ((create_images(1), 200), (create_images(1)[:, :5], 400)):
                request = encode_inference(images, "/v2/models/_all/infer")
                assert server.send_request(request).status == status
            return [item.camera for item in state.cameras.list_cameras()]

        assert list_cameras_after_requests() == [ALL_TASKS_CAMERA]
        state.announce_model(2, path)
        wait_until(lambda: state.get_serving_version() == 2)
        assert list_cameras_after_requests() == [ALL_TASKS_CAMERA]
