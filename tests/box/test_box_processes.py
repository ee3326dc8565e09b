"""A whole box, as four real processes, against scripted coordinators."""

import asyncio
import contextlib
import itertools
import os
import pkgutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
import psutil
import pytest

from mirabel.box import supervisor
from mirabel.box.config import DeviceSettings
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import LabelLogReader
from mirabel.box.storage.swap_log import read_periods
from mirabel.box.supervisor import run_box
from mirabel.cluster.ports import PortReservation
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import open_data_directory
from mirabel.common.toml_files import encode_toml
from mirabel.coordinator.monitoring.box_states import BOX_STATES
from mirabel.learning.exchange.updates import inspect_update
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import TaskSpec
from mirabel.wire.boxes import VariantPointer
from mirabel.wire.fleet import FleetSettings
from tests.support.batches import monitor_reports
from tests.support.clusters import SMALL_SPEC
from tests.support.fake_coordinator import serve_fake_fleet
from tests.support.serving import INFER_PATH, SPEC, create_images, create_json_body
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.cluster

MODEL = load_model(SPEC)
PROGRAM = """
import sys
from pathlib import Path
from mirabel.box import supervisor
from mirabel.box.config import BoxConfig
from mirabel.box.supervisor import run_box
from mirabel.common.toml_files import read_toml
supervisor.PROBE_INTERVAL_S = 0.5
run_box(read_toml(Path(sys.argv[1]), BoxConfig), None, lambda *pids: print(*pids, flush=True))
"""


def create_threaded_backbone(spec):
    """Like OpenMP's, this thread pool waits for ever in a process that was forked after its use."""
    backbone, executor = pkgutil.resolve_name(SPEC.factory)(spec), ThreadPoolExecutor(1)
    compute_features = backbone.compute_features
    backbone.compute_features = lambda *values: executor.submit(compute_features, *values).result()
    return backbone


class BoxProcess:
    def __init__(self, config, session):
        self.config = config
        self.session = session
        self.process = None

    async def start(self):
        path = self.config.data_dir.with_name("config.toml")
        path.write_bytes(encode_toml(self.config))
        self.process = await asyncio.create_subprocess_exec(
            sys.executable, "-c", PROGRAM, path, stdout=asyncio.subprocess.PIPE
        )
        await self.wait_for_service()

    async def wait_for_service(self):
        await self.read_pids()
        async with asyncio.timeout(20):
            while True:
                with contextlib.suppress(aiohttp.ClientConnectorError):  # it does not listen yet
                    if (await self.infer(create_images(1)))[0] == 200:
                        return
                await asyncio.sleep(0.02)

    async def read_pids(self):
        """Wait until every child is running again."""
        while not all(pids := [int(pid) for pid in (await self.process.stdout.readline()).split()]):
            pass
        self.pids = dict(zip(("server", "agent", "trainer"), pids, strict=True))

    async def infer(self, images, **fields):
        body = create_json_body(images, **fields)
        async with self.session.post(INFER_PATH, json=body) as response:
            return response.status, await response.json(content_type=None)

    async def send_labels(self, count, request_id="labelled"):
        status, reply = await self.infer(create_images(count), id=request_id)
        assert status == 200
        assert (await self.post_label(reply, [index % 5 for index in range(count)]))["unknown"] == 0

    async def post_label(self, answer, label):
        body = {"labels": [{"token": answer["parameters"]["label_token"], "label": label}]}
        async with self.session.post("/v1/labels", json=body) as response:
            return await response.json(content_type=None)

    def count_logged_labels(self):
        records = LabelLogReader(self.config.data_dir).read_records()
        return sum(len(record.examples) for record in records)

    async def wait_for_exit(self):
        # Every child holds the pipe, so the end of the output shows that none is left.
        await self.process.communicate()
        return self.process.returncode


@pytest.fixture
async def fleet():
    async with serve_fake_fleet(MODEL) as fleet:
        yield fleet


@pytest.fixture
async def box(fleet, tmp_path):
    with PortReservation() as ports:
        config = fleet.create_box_config(tmp_path, port=ports.reserve_port())
        async with aiohttp.ClientSession(f"http://127.0.0.1:{config.port}") as session:
            box = BoxProcess(config, session)
            yield box
    if box.process is not None:
        with contextlib.suppress(ProcessLookupError):
            box.process.kill()
        await box.wait_for_exit()


async def collect_update(fleet, model=MODEL):
    fleet.set_remaining_s(2.0)
    await wait_until_async(lambda: fleet.uploads)
    return inspect_update(model, fleet.uploads[0][1]).record


async def test_hundred_swaps_under_load_keep_outputs_and_versions_right(box, fleet):
    await box.start()
    replies = []  # the highest version seen before sending, the seed and the reply
    highest_version = 0

    async def send_request(seed):
        nonlocal highest_version
        version_before = highest_version
        status, reply = await box.infer(create_images(1, seed))
        assert status == 200, reply
        highest_version = max(highest_version, int(reply["model_version"]))
        replies.append((version_before, seed, reply))
        if highest_version == len(fleet.pointers) <= 100:
            fleet.commit_version()
            fleet.set_remaining_s(0)

    start_s, request_count = time.monotonic(), 0
    async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
        while highest_version <= 100:
            request_count += 1
            tasks.create_task(send_request(request_count))
            await asyncio.sleep(start_s + request_count / 250 - time.monotonic())

    assert {int(reply["model_version"]) for _, _, reply in replies} == set(range(1, 102))
    for version_before, seed, reply in replies:
        version = int(reply["model_version"])
        assert version >= version_before
        weights = MODEL.deserialize(fleet.get_model_bytes(version))
        expected = MODEL.predict(weights, create_images(1, seed), np.zeros(1, int)).probabilities
        outputs = {output["name"]: output["data"] for output in reply["outputs"]}
        np.testing.assert_allclose(outputs["probabilities"], expected[0], atol=1e-4)


async def test_box_switches_to_the_variant_that_fits_its_labels_and_trains_it(box, fleet):
    weights = MODEL.initialize_weights(2)
    variant = VariantPointer(1, 2, fleet.add_file(MODEL.serialize(weights)), task_indices=(0,))
    fleet.add_version(fleet.pointers[0].digest, variants=(variant,), error_rates=(0.05,) * 3)
    await box.start()

    async def send_labelled_request(seed):
        images = create_images(8, seed)
        expected = MODEL.predict(weights, images, np.zeros(8, int)).probabilities
        _, reply = await box.infer(images, id=str(seed))
        await box.post_label(reply, expected.argmax(axis=1).tolist())
        await asyncio.sleep(0.05)
        return reply, expected

    async with asyncio.timeout(20):
        for seed in itertools.count():
            reply, expected = await send_labelled_request(seed)
            if reply["parameters"]["model_variant"] == 1:
                break
    outputs = {output["name"]: output["data"] for output in reply["outputs"]}
    np.testing.assert_allclose(outputs["probabilities"], expected.ravel(), atol=1e-4)
    for later_seed in range(seed + 1, seed + 5):
        await send_labelled_request(later_seed)
    assert (await collect_update(fleet)).variant == 1
    report = fleet.reports[-1]
    assert (report.serving_variant, report.model_labelled[0], report.model_wrong[0]) == (1, 40, 0)

    box.process.terminate()
    await box.wait_for_exit()
    periods = read_periods(box.config.data_dir, time.time())
    assert [(period.version, period.variant) for period in periods] == [(2, 0), (2, 1)]
    assert periods[-1].end_time == pytest.approx(time.time(), abs=10)


async def test_adapted_answers_say_so_and_never_wait_for_the_trainer(box, fleet):
    overrides = {"adaptation.enabled": True}
    settings = msgspec.structs.replace(box.config.fleet, policy_overrides=overrides)
    box.config = msgspec.structs.replace(box.config, fleet=settings)
    await box.start()
    images = create_images(32)
    replies = []

    async def request_labels():
        _, reply = await box.infer(images, id="frame")
        replies.append(reply)
        labels = next(output["data"] for output in reply["outputs"] if output["name"] == "label")
        return int(reply["model_version"]), reply["parameters"].get("adapted"), labels

    _, is_adapted, first_labels = await request_labels()
    assert is_adapted is None
    rare_label = int(np.bincount(first_labels, minlength=5).argmin())
    expected = (1, True, [rare_label] * 32)
    async with asyncio.timeout(20):
        while await request_labels() != expected:
            await box.post_label(replies[-1], expected[2])
            await asyncio.sleep(0.1)

    os.kill(box.pids["trainer"], signal.SIGSTOP)
    assert await request_labels() == expected
    fleet.add_version(fleet.pointers[0].digest)
    async with asyncio.timeout(20):
        while (answer := await request_labels())[0] == 1:
            await asyncio.sleep(0.05)
    assert answer == (2, None, first_labels)
    os.kill(box.pids["trainer"], signal.SIGCONT)


async def test_published_task_is_served_and_trained_until_a_rollback(box, fleet):
    await box.start()
    larger = MODEL.replace_tasks((*SPEC.tasks, TaskSpec("passengers", 1, kind="count")))
    fleet.add_version(fleet.add_file(larger.serialize(larger.initialize_weights(2))))
    await wait_until_async(lambda: fleet.reports[-1].serving_version == 2)
    path, body = "/v2/models/passengers/infer", create_json_body(create_images(20), id="new")
    response = await box.session.post(path, json=body)
    assert response.status == 200
    await box.post_label(await response.json(content_type=None), [300] * 20)
    assert not fleet.reports[-1].refuses_label_ids
    await box.session.post("/v1/labels", json={"labels": [{"id": "new", "label": [1] * 20}]})
    assert (await collect_update(fleet, larger)).example_counts == (0, 0, 0, 20)

    fleet.add_version(fleet.pointers[0].digest)
    await wait_until_async(lambda: fleet.reports[-1].serving_version == 3)
    assert (await box.session.post(path, json=body)).status == 404
    assert fleet.reports[-1].demand.labelled == (0, 0, 0, 20)
    assert fleet.reports[-1].refuses_label_ids


async def test_labels_survive_restarts_of_the_box_the_agent_and_the_trainer(box, fleet):
    # The labels raise an alarm, whose epochs would spread them over several updates.
    overrides = {"training.drift_epoch_count": 0}
    settings = msgspec.structs.replace(box.config.fleet, policy_overrides=overrides)
    box.config = msgspec.structs.replace(
        box.config, device=DeviceSettings("metered"), fleet=settings
    )
    await box.start()
    await box.send_labels(20)
    box.process.terminate()
    assert await box.wait_for_exit() == 0
    assert box.count_logged_labels() == 20

    await box.start()
    server_pid = box.pids["server"]
    for name in ("agent", "trainer"):
        os.kill(box.pids[name], signal.SIGKILL)
        await box.read_pids()
    await box.send_labels(20, "later")
    record = await collect_update(fleet)
    assert record.weight_counts == (40, 0, 0)
    assert record.step_count > 0
    trained_count = record.example_counts[0]
    while trained_count < 40:  # a round may end before the steps have drawn every label
        upload_count = len(fleet.uploads)
        fleet.commit_version()
        fleet.set_remaining_s(2.0)
        await wait_until_async(lambda count=upload_count: len(fleet.uploads) > count)
        trained_count += inspect_update(MODEL, fleet.uploads[-1][1]).record.example_counts[0]
    assert trained_count == 40
    assert box.pids["server"] == server_pid
    assert os.sched_getscheduler(box.pids["trainer"]) == os.SCHED_IDLE


async def test_update_reaches_the_coordinators_although_its_trainer_is_stopped(box, fleet):
    await box.start()
    await box.send_labels(8)  # one step, and too few for an alarm
    await wait_until_async(lambda: fleet.reports[-1].training_s > 0)
    os.kill(box.pids["trainer"], signal.SIGSTOP)
    record = await collect_update(fleet)
    assert (record.example_counts, record.step_count) == ((8, 0, 0), 1)
    assert inspect_update(MODEL, fleet.uploads[0][1]).norm > 0
    assert psutil.Process(box.pids["trainer"]).status() == psutil.STATUS_STOPPED


async def test_box_serves_through_a_coordinator_outage_and_then_catches_up(box, fleet):
    await box.start()
    fleet.set_mode("hung")
    fleet.commit_version()
    os.kill(box.pids["agent"], signal.SIGKILL)
    request_count = len(fleet.list_paths("/"))
    while len(fleet.list_paths("/")) < request_count + 2:
        status, reply = await box.infer(create_images(1))
        assert (status, reply["model_version"]) == (200, "1")
    fleet.set_mode("healthy")
    await wait_until_async(lambda: fleet.reports[-1].serving_version == 2)


async def test_box_fails_and_leaves_no_process_when_its_server_dies(box):
    await box.start()
    with pytest.raises(OperationError, match="in use by another process"):
        run_box(box.config)
    os.kill(box.pids["trainer"], signal.SIGSTOP)
    os.kill(box.pids["server"], signal.SIGKILL)
    assert await box.wait_for_exit() == 1


async def test_server_that_hangs_is_restarted_and_needs_no_coordinator(box, fleet):
    fleet.commit_version()
    await box.start()
    await asyncio.sleep(1.0)  # the server answers its first probe
    fleet.set_mode("hung")
    hung_pid = box.pids["server"]
    os.kill(hung_pid, signal.SIGSTOP)
    async with asyncio.timeout(20):
        await box.wait_for_service()
    assert box.pids["server"] != hung_pid
    assert (await box.infer(create_images(1)))[1]["model_version"] == "2"


async def test_box_is_in_trouble_after_the_restart_of_a_hung_server(box, fleet):
    def is_hung():
        settings = FleetSettings(fleet_id="test", model=SMALL_SPEC)
        (state,) = monitor_reports(settings, fleet.reports[-1:]).classify_boxes()
        return BOX_STATES[state] == "hung"

    def get_boot_id():
        return fleet.reports[-1].demand.boot_id

    fleet.commit_version()
    await box.start()
    await asyncio.sleep(1.0)  # the server answers its first probe
    boot_id = get_boot_id()
    os.kill(box.pids["server"], signal.SIGSTOP)
    await asyncio.wait_for(box.wait_for_service(), 60)
    await wait_until_async(lambda: get_boot_id() != boot_id)
    assert is_hung()


def test_server_is_hung_from_its_first_missed_probe_until_it_responds(monkeypatch):
    state = SharedState(MODEL)
    watchdog, ages_s = supervisor._Watchdog(state), []
    for wake_count in (0, 1, 1, 2):  # the server is still starting at the first probe
        monkeypatch.setattr(state, "get_wake_count", lambda count=wake_count: count)
        assert watchdog.probe_server(watchdog.probe_time_s)
        ages_s.append(state.get_hang_age_s())
    state.close_descriptors()
    assert ages_s == [None, None, 0, None]


async def test_restart_and_exit_do_not_wait_for_a_trainer_that_is_slow_to_die(box, monkeypatch):
    # The supervisor's signals do not reach a process at idle priority, as if that were starved.
    prefix = """
import os
kill = os.kill
os.kill = lambda pid, number: os.sched_getscheduler(pid) == os.SCHED_IDLE or kill(pid, number)
"""
    monkeypatch.setattr(sys.modules[__name__], "PROGRAM", prefix + PROGRAM)
    await box.start()
    for number in (signal.SIGSTOP, signal.SIGKILL):
        await wait_until_async(lambda: os.sched_getscheduler(box.pids["trainer"]) == os.SCHED_IDLE)
        os.kill(box.pids["server"], number)
        recovery = box.wait_for_service() if number == signal.SIGSTOP else box.wait_for_exit()
        await asyncio.wait_for(recovery, 40)
    assert box.process.returncode == 1


async def test_first_answer_does_not_wait_for_the_trainer(box, monkeypatch):
    """The P5 checker omits a restarted box until its first answer during a coordinator's fault."""
    prefix = """
import signal
from mirabel.box import supervisor
supervisor.run_trainer = lambda *_: signal.raise_signal(signal.SIGSTOP)
"""
    monkeypatch.setattr(sys.modules[__name__], "PROGRAM", prefix + PROGRAM)
    await box.start()  # returns after the first answer
    trainer = psutil.Process(box.pids["trainer"])
    await wait_until_async(lambda: trainer.status() == psutil.STATUS_STOPPED)


async def test_model_with_a_thread_pool_serves(box, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    spec = msgspec.structs.replace(
        SPEC, factory="tests.box.test_box_processes:create_threaded_backbone"
    )
    settings = msgspec.structs.replace(box.config.fleet, model=spec)
    box.config = msgspec.structs.replace(box.config, fleet=settings)
    await box.start()
    assert (await box.infer(create_images(2)))[0] == 200


async def start_with_quota(box, tmp_path, monkeypatch, quota_us):
    (tmp_path / "cpu.max").write_text(f"{quota_us} 100000")
    (tmp_path / "membership").write_text("0::/")
    prefix = f"""
from mirabel.common import cores
cores._CGROUP_ROOT = cores.Path({str(tmp_path)!r})
cores._MEMBERSHIP_FILE = cores._CGROUP_ROOT / "membership"
"""
    monkeypatch.setitem(globals(), "PROGRAM", prefix + PROGRAM)
    box.config = msgspec.structs.replace(box.config, device=DeviceSettings(kind="native"))
    await box.start()


async def test_native_box_uses_no_more_cores_than_its_quota(box, tmp_path, monkeypatch):
    await start_with_quota(box, tmp_path, monkeypatch, 150_000)
    assert len({core for pid in box.pids.values() for core in os.sched_getaffinity(pid)}) == 1


async def test_trainer_is_stopped_while_the_server_uses_the_quota(box, tmp_path, monkeypatch):
    period_counts = itertools.count()

    def is_trainer_stopped():
        count = next(period_counts)
        (tmp_path / "next").write_text(f"usage_usec {50_000 * count}\nnr_periods {count}\n")
        (tmp_path / "next").replace(tmp_path / "cpu.stat")
        return box.process and psutil.Process(box.pids["trainer"]).status() == "stopped"

    is_trainer_stopped()
    await start_with_quota(box, tmp_path, monkeypatch, 50_000)
    await wait_until_async(is_trainer_stopped)
    (tmp_path / "cpu.max").write_text("max 100000")
    await wait_until_async(lambda: not is_trainer_stopped())


async def test_plaintext_coordinator_off_loopback_is_refused(box):
    config = msgspec.structs.replace(box.config, coordinator_urls=("http://fleet.invalid:8400",))
    with pytest.raises(InputError, match="plaintext"):
        run_box(config)


async def test_data_directory_of_another_fleet_is_refused(box):
    os.close(open_data_directory(box.config.data_dir, "mirabel-box other", 1))
    with pytest.raises(OperationError, match="expected 'mirabel-box test 1'"):
        run_box(box.config)
