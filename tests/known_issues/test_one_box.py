"""Admission, priorities and fairness within one box."""

import contextlib
import math
import socket
import time
from unittest.mock import Mock

import pytest

from tests.box.serving.test_connection_isolation import REQUEST, LocalPool
from tests.scheduling.test_workers import ROW_S, create_core
from tests.support.known_issues import mark_known_issue
from tests.support.scheduling import DEADLINE_S
from tests.support.serving import (
    create_images,
    encode_inference,
    run_server_process,
)


def require(condition, message):
    if not condition:
        pytest.fail(message)


@mark_known_issue("a box with several workers never postpones a batch for its input")
def test_backlog_of_input_goes_before_a_batch_that_has_slack():
    can_postpone = []
    for core in map(create_core, (1, 2)):
        core.submit("first", (0,), 1, 0.0, DEADLINE_S, 0.0)
        core.finish_batch(ROW_S, ROW_S, batch=core.start_batch(0.0))
        core.has_backlog = lambda: True
        core.submit("second", (0,), 1, ROW_S, ROW_S + DEADLINE_S, ROW_S)
        can_postpone.append(core.can_postpone_batch(ROW_S))
    require(can_postpone[0], "one worker does not postpone either")
    assert can_postpone[1]


@mark_known_issue("lateness is counted against the fleet's deadline, and not the request's")
def test_refusal_after_a_short_timeout_counts_as_late(tmp_path):
    request = encode_inference(create_images(1), parameters={"timeout": 50_000})
    with run_server_process(tmp_path) as server:
        client = server.connect()
        with server.pause(0.2):
            client.socket.sendall(request)
        require(client.read_reply().status == 503, "the request was not refused")
        assert server.shared_state.late_count[0] == 1


@mark_known_issue("the timeouts of all connections are handled in one step of the event loop")
def test_connections_that_time_out_together_do_not_block_the_loop():
    def refuse_slowly(error):
        refused.append(error)
        time.sleep(0.001)

    with contextlib.closing(LocalPool(Mock())) as local:
        refused = []
        for _ in range(100):
            local.connect(REQUEST[:5])[1].refuse = refuse_slowly
        local.pool.check_timeouts(time.monotonic() + 11)
        assert len(refused) < 50


@mark_known_issue("a box that closes an idle connection sends one refusal")
def test_every_pipelined_request_that_crosses_an_idle_close_gets_a_reply():
    with contextlib.closing(LocalPool(Mock())) as local:
        client, connection = local.connect(b"")
        require(connection.close_if_idle(math.inf), "the connection is not idle")
        with contextlib.suppress(BrokenPipeError):
            client.sendall(REQUEST * 2)
        local.run_loop()
        assert client.recv(1 << 16, socket.MSG_DONTWAIT).count(b"HTTP/1.1 503") == 2
