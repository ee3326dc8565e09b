"""A real server whose batches run on several threads."""

import contextlib
import os
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest
from torch import nn

from mirabel.box.serving import decoders, workers
from mirabel.box.serving.models import ModelLoader
from mirabel.learning.datasets.images import decode_image
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from tests.box.serving.test_encoded_images import encode_base64_request, encode_image
from tests.support.serving import SPEC, create_images, encode_inference, run_server_process
from tests.support.waiting import wait_until

WORKER_COUNT = 3
TORCH_SPEC = ModelSpec(SPEC.tasks, f"{__name__}:create_backbone")
SLOW_IMAGES = create_images(1, seed=99)


def create_backbone(spec):
    return TorchBackbone(lambda: nn.Sequential(nn.Flatten(), nn.Linear(784, 8)), spec)


@pytest.fixture
def server(tmp_path, monkeypatch, request):
    """A batch with `SLOW_IMAGES` ends only once the file `release` exists."""
    compute_batch = workers.compute_batch

    def compute_held_batch(loaded, requests):
        if any(item.inputs == SLOW_IMAGES.tobytes() for item in requests):
            (tmp_path / "held").touch()
            wait_until((tmp_path / "release").exists)
        return compute_batch(loaded, requests)

    def prepare_model(loader, model, weights):
        return prepare_default(loader, model, weights)[0], next(worker_counts)

    if hasattr(request, "param"):  # the worker count of each version, as with other runtimes
        prepare_default, worker_counts = ModelLoader._prepare_model, iter(request.param)
        monkeypatch.setattr(ModelLoader, "_prepare_model", prepare_model)
    monkeypatch.setattr(workers, "compute_batch", compute_held_batch)
    monkeypatch.setattr("mirabel.box.serving.models.count_available_cores", lambda: WORKER_COUNT)
    with run_server_process(tmp_path, spec=TORCH_SPEC) as process:
        yield process


def test_slow_batch_delays_a_swap_and_no_other_batch(server):
    client = server.connect()
    client.socket.sendall(encode_inference(SLOW_IMAGES))
    wait_until((server.directory / "held").exists)
    assert server.send_request(encode_inference(create_images(1))).status == 200
    server.announce_model(2)
    time.sleep(0.5)
    assert server.shared_state.get_serving_version() == 1
    (server.directory / "release").touch()
    assert client.read_reply().document["model_version"] == "1"
    wait_until(lambda: server.shared_state.get_serving_version() == 2)


def test_images_are_answered_by_their_decoders_and_after_those_have_died(server):
    decoders = psutil.Process(server.pid).children()
    assert len(decoders) == WORKER_COUNT
    assert all(decoder.num_fds() == 4 for decoder in decoders)
    files = [encode_image("JPEG"), encode_image("PNG", seed=1)]
    images = np.stack([decode_image(file, SPEC.input_shape) for file in files])
    expected = server.predict_probabilities(1, images).ravel()
    switch_counts = [decoder.num_ctx_switches().voluntary for decoder in decoders]
    for is_killed in (False, True):
        for decoder in decoders if is_killed else ():
            decoder.kill()
        for _ in range(WORKER_COUNT + 1):
            reply = server.send_request(encode_base64_request(files))
            np.testing.assert_allclose(reply.document["outputs"][1]["data"], expected, atol=1e-5)
            assert server.send_request(encode_base64_request([files[0][:-40]])).status == 400
        for decoder, count in () if is_killed else zip(decoders, switch_counts, strict=True):
            assert decoder.num_ctx_switches().voluntary > count


@pytest.mark.parametrize("server", [(3, 3, 3, 1, 3, 3)], indirect=True)
def test_concurrent_answers_are_right_and_their_versions_never_go_back(server):
    is_done, newest_versions = threading.Event(), [1]

    def collect_answers(seed):
        client, images, answers = server.connect(), create_images(1, seed), {}
        while not is_done.is_set():
            version_min = max(newest_versions[-8:])
            document = client.send_request(encode_inference(images)).document
            newest_versions.append(version := int(document["model_version"]))
            assert version >= version_min
            answers.setdefault(version, []).append(document["outputs"][1]["data"])
        return images, answers

    with ThreadPoolExecutor(8) as executor:
        futures = [executor.submit(collect_answers, seed) for seed in range(8)]
        try:
            for version in range(2, 7):
                server.serve_model(version)
            wait_until(lambda: 6 in newest_versions)
        finally:
            is_done.set()
    for images, answers in (future.result() for future in futures):
        for version, rows in answers.items():
            expected = server.predict_probabilities(version, images).repeat(len(rows), axis=0)
            np.testing.assert_allclose(rows, expected, atol=1e-5)


def test_decoders_that_die_are_replaced(server):
    def count_new_decoders():
        return len(set(process.children(recursive=True)) - set(killed))

    process = psutil.Process(server.pid)
    for decoder in (killed := process.children()):
        decoder.kill()
    for _ in range(WORKER_COUNT):
        server.send_request(encode_base64_request([encode_image("JPEG")]))
    wait_until(lambda: count_new_decoders() >= WORKER_COUNT)
    first = min(process.children(), key=psutil.Process.create_time)
    wait_until(lambda: first.status() == psutil.STATUS_SLEEPING and first.num_threads() == 1)
    switch_count = first.num_ctx_switches().voluntary
    for _ in range(WORKER_COUNT):
        assert server.send_request(encode_base64_request([encode_image("JPEG")])).status == 200
    assert first.num_ctx_switches().voluntary > switch_count


def test_replacement_decoder_imports_at_a_lower_priority_than_it_decodes(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys\n"
        "def report_import(event, arguments):\n"
        "    if event == 'import' and arguments[0] == 'numpy':\n"
        "        print(os.nice(0) - os.getpriority(os.PRIO_PROCESS, os.getpid()))\n"
        "sys.addaudithook(report_import)\n"
    )
    near, far = socket.socketpair()
    near.close()
    with far:
        arguments = [sys.executable, "-m", decoders._MAIN_MODULE, str(os.getpid())]
        environment = {**os.environ, "PYTHONPATH": str(tmp_path)}
        output = subprocess.check_output(arguments, stdin=far, env=environment)
    assert int(output.split()[0]) == min(10, 19 - os.nice(0))


def test_stopped_decoder_does_not_hold_a_batch(server):
    with contextlib.suppress(psutil.NoSuchProcess), contextlib.ExitStack() as stack:
        for decoder in psutil.Process(server.pid).children():
            decoder.suspend()
            stack.callback(decoder.resume)
        start_s = time.monotonic()
        server.send_request(encode_base64_request([encode_image("JPEG")]))
        elapsed_s = time.monotonic() - start_s
    assert elapsed_s < 4
