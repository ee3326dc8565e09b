"""Admission, priorities and fairness within one box."""

import contextlib
import math
import socket
import struct
import time
import zlib
from unittest.mock import Mock

import numpy as np
import pytest
from tritonclient.grpc import service_pb2

from mirabel.box.encoded_images import EncodedImages
from mirabel.box.serving.grpc.translation import parse_message, translate_request
from mirabel.box.serving.http import HttpError
from mirabel.common.errors import InputError
from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings
from tests.box.serving.test_connection_isolation import REQUEST, LocalPool
from tests.scheduling.test_workers import ROW_S, create_core
from tests.support.known_issues import mark_known_issue
from tests.support.scheduling import DEADLINE_S, draw_arrivals, list_requests, simulate_box
from tests.support.serving import (
    create_images,
    encode_inference,
    run_server_process,
)


def compute_answer_rate(outcomes, start_s, end_s):
    is_selected = (outcomes.arrivals_s > start_s) & (outcomes.arrivals_s < end_s)
    return np.isfinite(outcomes.latencies_s[is_selected]).sum() / (end_s - start_s)


def require(condition, message):
    if not condition:
        pytest.fail(message)


@mark_known_issue("a request above the lowest recent priority is exempt from the overload slack")
@pytest.mark.parametrize("priorities", [{(2,): 5}, {(0,): 1}], ids=["one_low", "urgent_surge"])
def test_overloaded_box_keeps_its_throughput_with_two_priorities(priorities):
    arrivals_s, tasks = draw_arrivals((900, 100), 6)
    tasks[arrivals_s.searchsorted(2)] = 2
    peak_per_s = compute_answer_rate(simulate_box(arrivals_s, tasks), 3, 6)
    outcomes = simulate_box(arrivals_s, tasks, priorities=priorities)
    assert compute_answer_rate(outcomes, 3, 6) > 0.7 * peak_per_s


@mark_known_issue("an urgent request is recorded before the check of its deadline")
@pytest.mark.parametrize(("row_count", "timeout_s"), [(1, 0.005), (64, DEADLINE_S)])
def test_refused_urgent_request_costs_others_nothing(row_count, timeout_s):
    arrivals_s, tasks = draw_arrivals((250,), 6)
    row_counts, timeouts_s = [1] * len(tasks), [DEADLINE_S] * len(tasks)
    index = arrivals_s.searchsorted(2)
    tasks[index], row_counts[index], timeouts_s[index] = 2, row_count, timeout_s
    outcomes = simulate_box(arrivals_s, tasks, row_counts, timeouts_s, priorities={(2,): 1})
    require(np.isnan(outcomes.latencies_s[index]), "the urgent request was admitted")
    assert compute_answer_rate(outcomes, 3, 6) > 0.7 * 250


@mark_known_issue("a priority that needs over half of the device gets no room from lower ones")
def test_heavy_priority_with_a_short_timeout_is_not_refused_for_a_lower_one():
    arrivals_s, tasks = draw_arrivals((600, 180), 6)
    timeouts_s, is_urgent = np.where(tasks == 1, 0.06, DEADLINE_S), tasks == 1
    options = {"priorities": {(1,): 2}}
    alone = simulate_box(
        arrivals_s[is_urgent], tasks[is_urgent], None, timeouts_s[is_urgent].tolist(), **options
    )
    outcomes = simulate_box(arrivals_s, tasks, None, timeouts_s.tolist(), **options)
    assert outcomes.get_refused_fraction(is_urgent) < alone.get_refused_fraction() + 0.05


@mark_known_issue("load shedding takes withheld CPU time for an overload of other boxes")
def test_stalls_that_the_margin_covers_shed_no_load():
    """A tenth of the time is withheld, at random moments and for 8 ms each."""
    starts_s, waits_s = np.sort([0, *np.random.default_rng(0).uniform(0, 20, 250)]), [0.0]

    def get_resume_time(time_s):
        resume_s = max(time_s, starts_s[starts_s.searchsorted(time_s, "right") - 1] + 0.008)
        waits_s[0] += resume_s - time_s
        return resume_s

    def measure_queue_wait():
        wait_s, waits_s[0] = waits_s[0], 0.0
        return wait_s

    def set_limit(server, now_s):
        server.core.host.crowded_wait_s = 0.001
        server.core.host.measure_queue_wait = measure_queue_wait

    options = {"target_latency_ms": 90, "get_resume_time": get_resume_time, "on_tick": set_limit}
    assert simulate_box(*draw_arrivals((20,), 20), **options).get_refused_fraction() < 0.005


@mark_known_issue("a request that overtakes drops the reservation of a calibration")
def test_calibration_keeps_its_turn_when_an_urgent_request_overtakes():
    core = create_core(1)
    core.reserve_device(0.005, 0.0)
    for _ in range(8):
        require(core.submit("plain", (0,), 1, 0.0, DEADLINE_S, 0.0) is None, "refused")
    require(core.submit("urgent", (2,), 1, 0.0, 0.06, 0.0, priority=1) is None, "refused")
    now_s, batches = 0.0, []
    while batch := core.start_batch(now_s):
        batches.append(batch)
        core.finish_batch(batch.end_s - now_s, now_s := batch.end_s)
    assert any(batch.is_reservation for batch in batches)


@mark_known_issue("the plan gives the workers whole cores, although the event loop needs one too")
def test_onset_of_a_surge_makes_no_admitted_request_late():
    """On two cores, two workers and a loop that refuses the surge each get two thirds of one."""
    core = ServingCore(ServingSettings(), DEADLINE_S, LatencyModel(0.0005, 0.002, 2))
    running, latencies_s = [], []
    for now_s in np.arange(0, 0.4, 1 / 6000).tolist():
        core.record_wake(now_s)
        for end_s, batch in [item for item in running if item[0] <= now_s]:
            running.remove((end_s, batch))
            core.finish_batch(end_s - batch.start_s, now_s, batch=batch)
            latencies_s += [now_s - arrival_s for arrival_s in list_requests(batch)]
        core.submit(now_s, (0,), 1, now_s, now_s + DEADLINE_S, now_s)
        while batch := core.start_batch(now_s):
            running.append((now_s + 1.5 * (0.0005 + 0.002 * batch.row_count), batch))
    assert max(latencies_s) <= DEADLINE_S and not core.expired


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


@mark_known_issue("a pipelined request is planned on an idle worker, though its reply must wait")
def test_request_whose_reply_would_wait_past_its_deadline_is_refused():
    core = create_core(2)
    require(core.submit("large", (0,), 11, 0.0, DEADLINE_S, 0.0) is None, "refused")
    require(core.start_batch(0.0).end_s > 0.06, "the large request ends too early")
    assert core.submit("hazard", (2,), 1, 0.0, 0.06, 0.0, priority=1, is_pipelined=True)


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


@mark_known_issue("a gRPC message's strings are encoded as JSON before their limit is checked")
def test_long_grpc_string_is_refused_before_it_is_translated():
    def translate_message(content):
        request = yield from parse_message("ModelInfer", content)
        return (yield from translate_request("ModelInfer", request))

    parameters = {"note": {"string_param": "\1" * 1_000_000}}
    message = service_pb2.ModelInferRequest(inputs=[{"name": "image"}], parameters=parameters)
    is_refused = False
    try:
        list(translate_message(message.SerializeToString()))
    except HttpError:
        is_refused = True
    assert is_refused


@mark_known_issue("a PNG's time is predicted from its size", is_deterministic=False)
def test_png_of_empty_huffman_blocks_is_refused_or_decoded_in_twice_its_prediction():
    def encode_chunk(content):
        return struct.pack(">I", len(content) - 4) + content + zlib.crc32(content).to_bytes(4)

    # An empty deflate block with dynamic codes (RFC 1951, 3.2.7), as values and bit counts.
    lengths = [0, 0, 1, 2, *[0] * 13, 2]
    fields = [(0, 1), (2, 2), (0, 10), (14, 4), *[(length, 3) for length in lengths]]
    fields += [(0, 1), (127, 7), (0, 1), (107, 7), (3, 2), (1, 2), (0, 1)]
    bits = [value >> index & 1 for value, count in fields * 8 for index in range(count)]
    pixels = zlib.compress(bytes(28 * 29))
    pixels = pixels[:2] + np.packbits(bits, bitorder="little").tobytes() * 10_000 + pixels[2:]
    chunks = (b"IHDR" + struct.pack(">IIB4x", 28, 28, 8), b"IDAT" + pixels, b"IEND")
    images = EncodedImages((28, 28))
    require(zlib.decompress(pixels) == bytes(28 * 29), "the padding is invalid")
    with contextlib.suppress(InputError):
        images.add_file(b"\x89PNG\r\n\x1a\n" + b"".join(map(encode_chunk, chunks)))
        start_s = time.thread_time()
        images.decode_rows()
        assert time.thread_time() - start_s < 2 * images.decode_s
