"""`run`, `demo`, `load` and `merge` on real clusters, through the command line."""

import contextlib
import json
import os
import pty
import signal
import subprocess
import threading
import time

import msgspec
import psutil
import pytest

from mirabel.common.toml_files import encode_toml
from mirabel.harness.data.pools import load_pools
from mirabel.harness.events import EVENT_KINDS, Drift
from mirabel.harness.history.events import Injection, ReceiptObservation, read_events
from mirabel.harness.scenario import load_scenario
from tests.support.clusters import kill_node, run_cluster
from tests.support.commands import COMMAND, is_running, run_command
from tests.support.scenarios import create_event, create_scenario
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster

SMALL_MODEL = "mirabel.learning.reference:create_small_backbone"


def write_scenario(directory, scenario):
    path = directory / "scenario.toml"
    path.write_bytes(encode_toml(scenario))
    return path


@contextlib.contextmanager
def start_command(*arguments, **options):
    command = [*COMMAND, *map(str, arguments)]
    with subprocess.Popen(command, process_group=0, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_promises_hold_under_chaos(tmp_path, seed):
    scenario = load_scenario("chaos")
    # Under these faults, three of the four boxes seldom reach the same round, which a step of the
    # stable model needs. Boxes that drift commit private variants.
    drift = Drift(start_s=0, duration_s=20, task="stop_crowding", boxes=(0.5, 1))
    events = (*scenario.events, drift)
    scenario = msgspec.structs.replace(scenario, duration_s=20, box_count=4, events=events)
    run_command(
        *("run", write_scenario(tmp_path, scenario), "--output-dir", tmp_path),
        *("--chaos", seed, "--model", SMALL_MODEL, *["--tls"] * (seed % 2)),
        *("--device", "native" if seed == 2 else "metered"),
    )
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert summary["violations"] == []
    assert summary["rounds_committed"] > 0
    assert {event.kind for event in read_events(tmp_path).get_events(Injection)} == set(EVENT_KINDS)
    assert not (tmp_path / "cluster" / "data").exists()


def test_ctrl_c_stops_the_demos_live_view_and_every_process(tmp_path):
    terminal, child_terminal = pty.openpty()
    screen = bytearray()

    def read_screen():
        with contextlib.suppress(OSError):
            while chunk := os.read(terminal, 65536):
                screen.extend(chunk)

    threading.Thread(target=read_screen, daemon=True).start()
    options = {"stdout": child_terminal, "stderr": child_terminal, "cwd": tmp_path}
    environment = os.environ | {"TERM": "xterm"}
    with start_command("demo", "--boxes", 4, env=environment, **options) as demo:
        os.close(child_terminal)
        wait_until(lambda: b"v1 on 4 boxes" in screen, 120)
        descendants = psutil.Process(demo.pid).children(recursive=True)
        os.killpg(demo.pid, signal.SIGINT)
        assert demo.wait(30) == 130
    os.close(terminal)
    assert len(descendants) > 4 * 4
    assert not any(map(is_running, descendants))
    assert b"Traceback" not in screen


def test_no_process_survives_a_killed_runner_even_if_it_is_paused(tmp_path):
    scenario = create_scenario(
        create_event("pause", 0, 60, target="box"),
        create_event("offline", 0, 60),
        box_count=2,
        coordinator_count=1,
    )
    arguments = [write_scenario(tmp_path, scenario), "--output-dir", tmp_path]
    with start_command("run", *arguments, "--model", SMALL_MODEL, stdout=subprocess.PIPE) as runner:
        assert any(b"pause on 2 boxes begins" in line for line in runner.stdout)
        descendants = psutil.Process(runner.pid).children(recursive=True)
        assert sum(process.status() == psutil.STATUS_STOPPED for process in descendants) == 8
    wait_until(lambda: not any(map(is_running, descendants)))


def test_parts_merge_and_only_a_declared_crash_is_exempt(tmp_path):
    traffic = {"label_fraction": 1, "label_delay_s": 0}
    scenario = create_scenario(
        duration_s=5, box_count=2, coordinator_count=1, round_period_s=4, traffic=traffic
    )
    scenario_file = write_scenario(tmp_path, scenario)
    spec = msgspec.structs.replace(load_pools(scenario).spec, factory=SMALL_MODEL)
    parts = [tmp_path / "part-0", tmp_path / "part-1"]
    with (
        run_cluster(tmp_path, box_count=2, spec=spec, start_frozen=True) as cluster,
        contextlib.ExitStack() as stack,
    ):
        start_time = time.time() + 6
        loads = []
        for index, box in enumerate(cluster.read_nodes().boxes):
            (url_file := tmp_path / f"urls-{index}").write_text(box.url)
            arguments = ["load", scenario_file, "--output-dir", parts[index]]
            arguments += ["--start-time", start_time, "--box-urls", url_file, "--first-box", index]
            arguments += ["--config", cluster.layout.operator_config_file] * index
            loads.append(stack.enter_context(start_command(*arguments)))
        time.sleep(start_time + 4.5 - time.time())
        crash_time = time.time()
        kill_node(cluster, "box-0000")
        assert [load.wait(60) for load in loads] == [0, 0]

    merged = tmp_path / "merged"
    result = run_command("merge", parts[1], "--output-dir", merged, expected_status=2)
    assert "box index 0 is in 0 parts" in result.stderr
    result = run_command("merge", *parts, "--output-dir", merged, expected_status=1)
    assert "P1 unreachable" in result.stdout
    (fault_file := tmp_path / "faults.toml").write_text(
        f'[[faults]]\nkind = "crash"\nnodes = ["box-0000"]\n'
        f"start_time = {crash_time}\nend_time = {time.time()}\n"
    )
    options = ["--faults", fault_file, "--box-logs", tmp_path / "logs"]
    run_command("merge", *parts, "--output-dir", merged, *options)
    receipts = [event.receipt for event in read_events(merged).get_events(ReceiptObservation)]
    assert {receipt.box_id for receipt in receipts} == {"box-0000", "box-0001"}
    assert json.loads((merged / "summary.json").read_text())["bytes_per_box_per_round"]["up"] > 0
