"""`parameters.priority`, and the priority and deadline of a task."""

import math

import pytest

from mirabel.box.serving.server import create_listener
from mirabel.box.serving.task_defaults import TaskDefaults
from mirabel.common.errors import InputError
from mirabel.scheduling.settings import TaskServingSettings
from tests.support.serving import (
    create_config,
    create_images,
    encode_inference,
    run_server_process,
)
from tests.support.waiting import wait_until


def test_request_gets_the_most_urgent_defaults_of_its_tasks_unless_it_states_its_own():
    tasks = {"hazards": TaskServingSettings(1, 60), "doors": TaskServingSettings(5)}
    defaults = TaskDefaults(tasks, 0.15)
    assert [defaults.get_priority([name], 0) for name in ("hazards", "doors", "other")] == [1, 5, 3]
    assert [defaults.get_priority(["doors", "hazards"], value) for value in (0, 2, 99)] == [1, 2, 5]
    assert defaults.get_timeout_s(["doors"], math.inf) == 0.15
    assert [defaults.get_timeout_s(["doors", "hazards"], s) for s in (0.02, 0.1)] == [0.02, 0.06]


@pytest.mark.parametrize(
    ("key", "value", "message"),
    [
        ("hazard.priority", 1, "hazard is no task; expected hazards"),
        ("hazards.deadline_ms", 151, "deadline_ms = 151 exceeds"),
        ("hazards.priority", 6, "priority"),
        ("hazards.deadline", 60, "deadline"),
    ],
)
def test_invalid_task_setting_stops_the_start(tmp_path, key, value, message):
    overrides = {f"serving.tasks.{key}": value}
    with pytest.raises(InputError, match=message):
        create_listener(create_config(tmp_path, deadline_ms=150, policy_overrides=overrides))


def test_deadline_of_a_task_applies_to_its_requests_only(tmp_path):
    overrides = {"serving.tasks.hazards.deadline_ms": 0.001, "serving.tasks.snow.priority": 1}
    with run_server_process(tmp_path, policy_overrides=overrides) as server:
        for name, status in 2 * [("hazards", 503), ("_all", 503), ("doors", 200)]:
            request = encode_inference(create_images(1), f"/v2/models/{name}/infer")
            assert server.send_request(request).status == status


def test_higher_priority_finds_room_in_a_queue_that_refuses_the_default(tmp_path):
    with run_server_process(tmp_path, device="metered", deadline_ms=3000) as server:
        frame, client = create_images(1), server.connect()
        assert (
            client.send_request(encode_inference(frame, parameters={"priority": -1})).status == 400
        )
        urgent = encode_inference(frame, parameters={"priority": 1, "timeout": 500_000})
        assert client.send_request(urgent).status == 200
        server.connect().socket.sendall(encode_inference(create_images(20)) * 80)
        wait_until(lambda: server.shared_state.offered[0] == 1601)
        plain = encode_inference(frame, parameters={"timeout": 500_000})
        assert [client.send_request(item).status for item in (plain, urgent)] == [503, 200]
