"""A real-time server leaves its device idle for a loader that its batches starve.

The scheduling policy is mocked, since a busy real-time thread would stall other tests.
"""

import itertools
import os
import threading
import time
from concurrent.futures import Future
from unittest.mock import Mock

import pytest

from mirabel.box.serving import reservations
from mirabel.box.serving.background import BackgroundWorker
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.models import ModelLoader
from tests.support.serving import create_images, encode_inference, run_server_process


@pytest.mark.parametrize(
    ("owner", "name"),
    [(ModelLoader, "_read_model"), (reservations.InterleavedMeasurer, "_measure_first_row")],
)
def test_version_is_served_if_its_loader_runs_only_in_reservations(
    owner, name, tmp_path, monkeypatch
):
    function, post_reservation = getattr(owner, name), InferenceEngine.post_reservation
    finished_reservations = threading.Semaphore(0)

    def count_reservation(engine, reservation):
        post_reservation(engine, reservation)
        if reservation.is_finished:
            finished_reservations.release()

    def run_after_reservations(*arguments):
        for _ in range(3 if (tmp_path / "9.safetensors").exists() else 0):
            finished_reservations.acquire()
        return function(*arguments)

    monkeypatch.setattr(owner, name, run_after_reservations)
    monkeypatch.setattr(InferenceEngine, "post_reservation", count_reservation)
    monkeypatch.setattr("mirabel.box.serving.server.has_same_runtime", lambda *_: False)
    monkeypatch.setattr(os, "sched_getscheduler", lambda _: os.SCHED_RR)
    monkeypatch.setattr(os, "sched_setparam", Mock())
    monkeypatch.setattr(time, "process_time", time.monotonic)
    with run_server_process(tmp_path) as server:
        server.serve_model(9)
        reply = server.connect().send_request(encode_inference(create_images(1)))
        assert reply.document["model_version"] == "9"


@pytest.mark.parametrize(
    ("process_fraction", "loader_fraction", "is_starved"),
    [(1.0, 0.0, True), (1 / 30, 0.0, False), (2.0, 1.0, False)],
    ids=["full_core", "30_servers_on_a_core", "second_core"],
)
def test_only_a_server_that_starves_its_loader_reserves_the_device(
    process_fraction, loader_fraction, is_starved, monkeypatch
):
    clocks = Mock(
        monotonic=itertools.count().__next__,
        process_time=itertools.count(step=process_fraction).__next__,
    )
    monkeypatch.setattr(reservations, "time", clocks)
    waits = [Mock(done=False), Mock(done=True), Mock(done=True)]
    monkeypatch.setattr(reservations, "wait", Mock(side_effect=waits))
    worker = Mock(read_cpu_time=itertools.count(step=loader_fraction).__next__)
    post_reservation = Mock(side_effect=lambda reservation: reservation.started.set())
    reservations.wait_for_loader(worker, Future(), post_reservation)
    assert post_reservation.called == is_starved


def test_worker_reports_the_cpu_time_of_its_own_thread():
    worker = BackgroundWorker(os.eventfd(0))
    assert worker.read_cpu_time() == 0
    before_s = worker.submit(time.thread_time).result()
    assert before_s <= worker.read_cpu_time() <= worker.submit(time.thread_time).result()


def test_reservation_leaves_the_device_idle_while_the_loader_runs(monkeypatch):
    monkeypatch.setattr(reservations, "is_real_time", lambda: True)
    monkeypatch.setattr(time, "process_time", time.monotonic)
    future, post_times_s = Future(), []

    def post_reservation(reservation):
        post_times_s.append(time.monotonic())
        reservation.started.set()
        if reservation.is_finished:
            future.set_result(None)

    reservations.wait_for_loader(Mock(read_cpu_time=lambda: 0.0), future, post_reservation)
    assert post_times_s[1] - post_times_s[0] >= 0.02
