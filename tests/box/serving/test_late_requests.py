"""After a stall, the box's counters agree with the outcomes that its clients recorded."""

import socket
import time

import numpy as np
import pytest

from mirabel.harness.history.requests import Outcome, classify_outcomes
from tests.support.histories import create_requests
from tests.support.serving import create_images, encode_inference, run_server_process
from tests.support.waiting import wait_until

DEADLINE_MS = 2000
INFERENCE = encode_inference(create_images(1))

pytestmark = pytest.mark.cluster


def read_outcomes(requests):
    """Count the outcomes as report.html does. `requests` has a client and a send time for each."""
    statuses, latencies_ms = [], []
    for client, sent_s in requests:
        statuses.append(client.read_reply().status)
        latencies_ms.append(1000 * (time.monotonic() - sent_s))
    records = create_requests([0] * len(requests), latencies_ms, status=statuses)
    counts = np.bincount(classify_outcomes(records, DEADLINE_MS), minlength=len(Outcome))
    return {"late": counts[Outcome.LATE], "refused": counts[Outcome.REFUSED]}


def read_counters(server):
    metrics, state = server.read_metrics(), server.shared_state
    late_count = sum(value for key, value in metrics.items() if key[0] == "late_requests_total")
    assert late_count == state.late_count[0]  # which the box reports to the coordinators
    return {"late": late_count, "refused": sum(state.refused)}


def send_inference(client, content=INFERENCE):
    sent_s = time.monotonic()
    client.socket.sendall(content)
    return client, sent_s


def test_refusal_after_the_deadline_is_late_and_not_refused(tmp_path):
    with run_server_process(tmp_path, deadline_ms=DEADLINE_MS) as server:
        clients = [server.connect() for _ in range(13)]
        assert {client.send_request(INFERENCE).status for client in clients} == {200}
        with server.pause(0):
            late_clients = [*clients[3:], *(server.connect() for _ in range(5))]
            requests = list(map(send_inference, late_clients))
            time.sleep(0.9)
            requests = [*map(send_inference, clients[:3]), *requests]
            time.sleep(1.2)
        outcomes = read_outcomes(requests)
        assert outcomes["late"] >= len(late_clients)
        assert read_counters(server) == outcomes


def test_refusal_that_waits_behind_a_stalled_answer_is_late(tmp_path):
    with run_server_process(tmp_path, deadline_ms=DEADLINE_MS, device="metered") as server:
        slow = encode_inference(create_images(200))
        infeasible = encode_inference(create_images(1), parameters={"timeout": 1})
        request = send_inference(server.connect(), slow + infeasible)
        wait_until(lambda: server.shared_state.offered[0] > 200)
        with server.pause(2.1):
            pass
        assert read_outcomes([request] * 2) == read_counters(server) == {"late": 2, "refused": 0}


def test_late_refusal_at_the_connection_limit_is_counted_as_late(tmp_path):
    with run_server_process(tmp_path, deadline_ms=DEADLINE_MS, connection_count_max=2) as server:
        with server.pause(0):
            requests = [send_inference(server.connect()) for _ in range(3)]
            time.sleep(2.1)
        assert read_outcomes(requests)["late"] == server.shared_state.late_count[0]


def test_request_whose_client_gave_up_in_a_stop_is_counted_as_late(tmp_path):
    with run_server_process(tmp_path, deadline_ms=DEADLINE_MS) as server:
        established = server.connect()
        established.send_request(INFERENCE)
        with server.pause(0):
            requests = [send_inference(established), send_inference(server.connect())]
            time.sleep(2.1)
            for client, _ in requests:
                client.socket.shutdown(socket.SHUT_WR)
        assert [client.read_reply().status for client, _ in requests] == [503, 503]
        assert read_counters(server) == {"late": 2, "refused": 0}


def test_late_request_is_counted_although_timely_ones_are_read_with_it(tmp_path):
    """They share one kernel timestamp, so the box may count those too."""
    with run_server_process(tmp_path, deadline_ms=DEADLINE_MS) as server:
        client = server.connect()
        client.send_request(INFERENCE)
        with server.pause(0):
            requests = [send_inference(client)]
            time.sleep(2.1)
            requests += [send_inference(client) for _ in range(3)]
        assert 1 <= read_outcomes(requests)["late"] <= read_counters(server)["late"] <= 4


@pytest.mark.parametrize("pause_s", [0.2, 0.8], ids=["decoded", "stale"])
@pytest.mark.parametrize("is_repeated", [False, True])
def test_refusal_after_a_short_timeout_counts_as_late(tmp_path, is_repeated, pause_s):
    request = encode_inference(create_images(1), parameters={"timeout": 150_000})
    with run_server_process(tmp_path, deadline_ms=1000) as server:
        client, late_count = server.connect(), server.shared_state.late_count
        client.send_request(request if is_repeated else INFERENCE)
        previous_count = late_count[0]
        with server.pause(pause_s):
            client.socket.sendall(request)
        assert client.read_reply().status == 503
        assert late_count[0] == previous_count + 1
