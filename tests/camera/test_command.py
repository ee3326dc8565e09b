"""`mirabel camera` against real servers."""

import contextlib
import json
import os
import re
import shlex
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
import pytest
import tritonclient.grpc as triton
from PIL import Image

from tests.support.box_tls import create_tls_settings
from tests.support.commands import run_command, start_up_command
from tests.support.serving import ServerProcess, create_config, run_server_process
from tests.support.videos import (
    PASSWORD,
    CameraProcess,
    create_picture,
    run_mjpeg_camera,
    run_rtsp_camera,
    write_video,
)
from tests.support.waiting import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.untimed]
UNIT_FILE = Path(__file__).parents[2] / "deploy" / "mirabel-camera@.service"


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_server_process(tmp_path_factory.mktemp("box"), version=7) as server:
        server.url = f"http://127.0.0.1:{server.port}"
        yield server


def read_lines(result):
    return [json.loads(line) for line in result.stdout.splitlines()]


@pytest.mark.parametrize(
    ("name", "codec"), [("a:b.mp4", "libx264"), ("a.h264", "libx264"), ("a.mjpeg", "mjpeg")]
)
def test_file_gets_one_line_for_each_frame(tmp_path, server, name, codec):
    path = write_video(tmp_path / name, 15, codec)
    result = run_command("camera", path, "--box", server.url, "--id", "front")
    lines = read_lines(result)
    assert result.stderr == "camera front: 15 answered, 0 refused, 0 dropped\n"
    for index, line in enumerate(lines):
        assert (line["camera"], line["frame"], line["version"]) == ("front", index, 7)
        assert line["time"] - lines[0]["time"] == pytest.approx(index / 25, abs=0.01)
        image = Image.fromarray(create_picture(index)).convert("L")
        pixels = np.array(image.resize((28, 28), Image.Resampling.BILINEAR))
        expected = server.predict_probabilities(7, pixels[None], task_index=1)[0]
        np.testing.assert_allclose(line["answers"]["doors"]["probabilities"], expected, atol=0.01)
    label = {"token": lines[3]["label_token"], "task": "doors", "label": 1}
    assert server.post_labels(label)["accepted"] == 1


def test_tls_box_with_one_task_and_a_rate_limit(tmp_path):
    settings, _ = create_tls_settings(tmp_path)
    with run_server_process(tmp_path, **settings) as server:
        path, url = write_video(tmp_path / "clip.mkv", 15), f"https://127.0.0.1:{server.port}"
        command = ["camera", path, "--box", url, "--id", "a", "--task", "doors", "--fps", 5]
        assert "check --ca-file" in run_command(*command, expected_status=1).stderr
        lines = read_lines(run_command(*command, "--ca-file", tmp_path / "ca.pem"))
    assert [(line["frame"], *line["answers"]) for line in lines] == [
        (i, "doors") for i in (0, 5, 10)
    ]


def test_refusals_are_printed(tmp_path):
    with run_server_process(tmp_path, version=None) as server:
        path, url = write_video(tmp_path / "clip.mp4", 2), f"http://127.0.0.1:{server.port}"
        lines = read_lines(
            run_command("camera", path, "--box", url, "--id", "a", expected_status=1)
        )
    assert [(line["status"], line["refusal"][:17]) for line in lines] == [
        (503, "refused: no_model")
    ] * 2


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["missing.mp4"], "SOURCE missing.mp4 is neither a file nor a URL"),
        ([f"rtsp:/admin:{PASSWORD}@127.0.0.1/door"], "SOURCE is neither a file nor a URL"),
        ([__file__], "cannot read SOURCE as a video"),
        ([__file__, f"rtsp://admin:{PASSWORD}@127.0.0.1/door"], "expected one SOURCE"),
        ([__file__, "--box", f"rtsp://admin:{PASSWORD}@127.0.0.1/door"], "--box: expected http"),
        ([__file__, "--task", "door"], "unknown model 'door'"),
    ],
)
def test_bad_argument_is_named_without_a_password(server, arguments, expected):
    result = run_command("camera", "--box", server.url, "--id", "a", *arguments, expected_status=2)
    assert expected in result.stderr and PASSWORD not in result.stderr


@pytest.mark.parametrize(
    ("module_name", "extra", "arguments"),
    [("av", "camera", "camera a --box b --id c"), ("hpack", "grpc", "up --grpc --data-dir a")],
)
def test_missing_extra_is_named(tmp_path, module_name, extra, arguments):
    code = (
        f"import sys; sys.modules['{module_name}'] = None; import mirabel.__main__ as m; m.main()"
    )
    command = [sys.executable, "-c", code, *arguments.split()]
    result = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)
    assert result.returncode == 2 and f"pip install 'mirabel[{extra}]'" in result.stderr


def test_rtsp_stream_survives_a_stall_and_a_backlog(tmp_path, server):
    with run_rtsp_camera(tmp_path) as (url, rtsp_server):
        wrong_url = url.replace(PASSWORD, f"{PASSWORD}x")
        with CameraProcess(tmp_path, "wrong", wrong_url, "--box", server.url) as camera:
            wait_until(lambda: "401 Unauthorized" in camera.read_log())
        with CameraProcess(tmp_path, "door", url, "--box", server.url, "--timeout", 2) as camera:
            dropped_count = camera.wait_for_lines(count=20)[-1]["dropped"]
            camera.process.send_signal(signal.SIGSTOP)
            time.sleep(1.5)
            camera.process.send_signal(signal.SIGCONT)
            assert camera.wait_for_lines(count=20)[-1]["dropped"] - dropped_count >= 20
            rtsp_server.send_signal(signal.SIGSTOP)
            wait_until(lambda: "no data for 2 s" in camera.read_log())
            rtsp_server.send_signal(signal.SIGCONT)
            camera.wait_for_lines()


def test_mjpeg_stream_survives_stalls_and_a_restart_of_the_box(tmp_path):
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(run_server_process(tmp_path))
        url, source = stack.enter_context(run_mjpeg_camera(frames_per_s=50))
        options = ["--box", f"http://127.0.0.1:{server.port}", "--timeout", 1]
        camera = stack.enter_context(CameraProcess(tmp_path, "rear", url, *options))
        camera.wait_for_lines()
        source.stall_count += 1
        wait_until(lambda: source.connection_count == 2)
        camera.wait_for_lines()
        with server.pause(0.0):
            assert "timed out" in camera.wait_for_lines("refusal")[-1]["refusal"]
        assert camera.wait_for_lines()[-1]["dropped"] > 0
        server.stop()
        camera.wait_for_lines("refusal")
        config = msgspec.structs.replace(create_config(tmp_path), port=server.port)
        stack.enter_context(contextlib.closing(ServerProcess(config))).serve_model(2)
        assert camera.wait_for_lines(count=40)[-1]["version"] == 2
    lines = camera.read_lines()
    assert [line["frame"] - line["dropped"] for line in lines] == list(range(len(lines)))


def test_three_streams_and_grpc_on_a_running_cluster(tmp_path):
    images = np.random.default_rng(1).integers(256, size=(400, 28, 28), dtype=np.uint8)
    np.savez(tmp_path / "scenes.npz", images=images, labels_bright=images[:, 0, 0] // 128)
    options = ["--grpc", "--boxes", 1, "--coordinators", 1, "--dataset", tmp_path / "scenes.npz"]
    options += ["--model", "mirabel.learning.reference:create_small_backbone", "--force"]
    with contextlib.ExitStack() as stack:
        stack.enter_context(start_up_command(tmp_path / "fleet", *options))
        (box,) = json.loads((tmp_path / "fleet" / "cluster.json").read_text())["boxes"]
        sources = {
            "door": stack.enter_context(run_rtsp_camera(tmp_path))[0],
            "rear": stack.enter_context(run_mjpeg_camera())[0],
            "front": str(write_video(tmp_path / "clip.h264", 1500)),
        }
        # As the systemd unit starts them.
        unit_command = re.search("ExecStart=(.*)", UNIT_FILE.read_text())[1]
        assert shlex.split(unit_command)[1:] == ["camera", "--id", "%i", "$OPTIONS"]
        cameras = {}
        for name, source in sources.items():
            variables = {"MIRABEL_CAMERA_SOURCE": source, "MIRABEL_CAMERA_BOX": box["url"]}
            camera = CameraProcess(tmp_path, name, env=os.environ | variables)
            cameras[name] = stack.enter_context(camera)
        for name, camera in cameras.items():
            line = next(line for line in camera.wait_for_lines() if "answers" in line)
            assert (line["camera"], line["version"], *line["answers"]) == (name, 1, "bright")
        with triton.InferenceServerClient(box["grpc_url"]) as client:
            assert client.get_inference_statistics("bright").model_stats[0].inference_count >= 15


def test_stream_waits_for_its_task(tmp_path, server):
    with (
        run_mjpeg_camera() as (url, _),
        CameraProcess(tmp_path, "a", url, "--box", server.url, "--task", "ramp") as camera,
    ):
        wait_until(lambda: "unknown model 'ramp'" in camera.read_log())
        assert "waiting for the box" in camera.read_log()


def test_stream_waits_for_a_box_that_closes_its_tls_handshake(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener, run_mjpeg_camera() as (url, _):
        box_url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        with CameraProcess(tmp_path, "a", url, "--box", box_url) as camera:
            listener.settimeout(30)
            with listener.accept()[0] as connection:
                connection.recv(1 << 16)
            wait_until(camera.read_log)
            assert "waiting for the box" in camera.read_log()


def test_frame_that_cannot_be_converted_is_dropped(tmp_path, server):
    def configure(stream):
        stream.cctx.colorspace = 14  # ICtCp

    path = write_video(tmp_path / "clip.h264", 3, configure=configure)
    result = run_command("camera", path, "--box", server.url, "--id", "a", expected_status=1)
    assert result.stderr.count("colour matrix 14") == 1 and "3 dropped" in result.stderr


def test_unit_raises_the_journal_limit():
    """systemd takes a unit's 0 as the journal's default."""
    settings = dict(re.findall(r"^LogRateLimit(\w+)=(\d+)", UNIT_FILE.read_text(), re.MULTILINE))
    assert int(settings.get("Burst", 0)) > 1000 * int(settings["IntervalSec"]) > 0
