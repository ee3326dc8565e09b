"""A box whose agent, trainer, label log and outbox are the product's, on a virtual clock.

The coordinators are a model that rejects, omits and rolls back as the test says.
"""

import asyncio
import contextlib
import random
import time
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.box.agent import main
from mirabel.box.agent.byte_budget import ByteBudget
from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.downloader import ModelDownloader
from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
from mirabel.box.storage.outbox import Outbox
from mirabel.box.training.channel import TrainerChannel
from mirabel.box.training.device import NativeDevice
from mirabel.box.training.trainer import Trainer
from mirabel.common.files import compute_digest
from mirabel.learning.exchange.updates import inspect_update, read_record
from mirabel.learning.exchange.variants import ModelPointer, VariantPointer
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.spec import TaskSpec
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.variants.signatures import create_reference, describe_frames
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance
from mirabel.scheduling.meter import IdleAccount
from mirabel.wire.boxes import CountedLabels, Directive, UploadStatus
from mirabel.wire.client import UnavailableError
from mirabel.wire.fleet import FleetSettings
from tests.support.learning import load_small_model

MODEL = load_small_model()
LARGER_MODEL = MODEL.replace_tasks((*MODEL.spec.tasks, TaskSpec("fourth", 2)))
DAY, NIGHT, GLARE = 140, 60, 215
PERIOD_S = 20
IDLE_ROUND_COUNT_MAX = 12  # with pending labels, and no update that counts one


def draw_frames(generator, brightness, count):
    return generator.normal(brightness, 12, (count, 6, 8)).clip(0, 255).astype(np.uint8)


REFERENCE = create_reference(
    describe_frames(draw_frames(np.random.default_rng(0), DAY, 500)).statistics
)


class Coordinators:
    """Also the agent's client. Other boxes contribute to whichever model this one trains."""

    is_connected = True

    def __init__(self):
        self.round, self.end_time_s, self.model = 1, time.monotonic() + PERIOD_S, MODEL
        self.files, self.uploads, self.verdicts = {}, {}, {}
        self.task_counts = {1: MODEL.task_count}  # by version
        self.counted = np.zeros(LARGER_MODEL.task_count, int)
        self.pointer = ModelPointer(1, self._add_file(), None, (), None, (0.1,) * 3, 0, REFERENCE)

    def create_directive(self):
        task_count = self.model.task_count
        guidance = TaskGuidance((1 / task_count,) * task_count, (1.0,) * task_count)
        remaining_s = self.end_time_s - time.monotonic()
        return Directive(self.round, remaining_s, 2.0, False, self.pointer, guidance)

    def close_round(self, state):
        upload, version = self.uploads.get(self.round), self.pointer.version + 1
        if upload:
            self.verdicts[self.round] = UploadStatus(state, upload.digest)
        if upload and state == "counted":
            record = inspect_update(self.model, upload.payload).record
            self.counted[: self.model.task_count] += record.example_counts
            variants, number = self.pointer.variants, len(self.pointer.variants) + 1
            if is_founder := record.is_novel and number <= 4:
                tasks = tuple(np.flatnonzero(np.array(record.drift_scores) > 5).tolist())
                offer = VariantPointer(number, version, self._add_file(), None, False, tasks, 3)
                variants += (replace(offer, signature=record.signature),)
            assigned = number if is_founder else None
            changes = {"version": version, "variants": variants, "assigned_variant": assigned}
            self.pointer = replace(self.pointer, **changes)
            self.task_counts[version] = self.model.task_count
        self.round, self.end_time_s = self.round + 1, time.monotonic() + PERIOD_S

    def replace_model(self, model):
        """As a rollback or a publish, which skips the round and removes the variants."""
        self.close_round("rejected")
        self.model, version = model, self.pointer.version + 1
        self.task_counts[version], error_rates = model.task_count, (0.1,) * model.task_count
        self.pointer = ModelPointer(
            version, self._add_file(), None, (), None, error_rates, version, REFERENCE
        )

    async def read_current_model(self):
        return self.pointer

    async def upload_update(self, upload, _):
        if self.is_connected and upload.round == self.round:
            self.uploads.setdefault(upload.round, upload)

    async def read_upload_status(self, upload):
        if not self.is_connected or upload.round >= self.round:
            raise UnavailableError("no verdict")
        return self.verdicts.get(upload.round, UploadStatus("absent"))

    async def read_counted_labels(self, after_round):
        verdicts = self.verdicts.items()
        rounds = [key for key, item in verdicts if key > after_round and item.state == "counted"]
        marks = [x for key in rounds for x in read_record(self.uploads[key].payload).label_marks]
        return CountedLabels(max(rounds, default=0), tuple(marks))

    def measure_upload_s(self):
        return 0.01

    def _add_file(self):
        content = self.model.serialize(self.model.initialize_weights(len(self.files)))
        self.files[digest := compute_digest(content)] = content
        return digest


class InlineDisk:
    async def run(self, function, *arguments):
        await asyncio.sleep(0)
        result = function(*arguments)
        await asyncio.sleep(0)
        return result


class Box:
    def __init__(self, directory, coordinators, seed, log_bytes_max, clock):
        self.clock = clock
        self.config = BoxConfig(
            id="box",
            data_dir=directory,
            coordinator_urls=("http://127.0.0.1:1",),
            credential_file=directory / "credential",
            fleet=FleetSettings(fleet_id="fleet", model=MODEL.spec, round_period_s=PERIOD_S),
        )
        self.coordinators, self.generator = coordinators, np.random.default_rng(seed)
        self.log_bytes_max, self.resources = log_bytes_max, contextlib.ExitStack()
        self.accepted = np.zeros(LARGER_MODEL.task_count, int)
        self.states, self.agent_task = [], None
        self.brightness, self.has_compute = DAY, True
        self.step_count_max = 3  # of each `run_trainer`

    def count_dropped_labels(self):
        return sum(sum(state.count_dropped_labels().values()) for state in self.states)

    async def stop(self):
        await self.stop_agent()
        self.resources.close()

    async def boot(self):
        await self.stop()
        directory, self.state = self.config.data_dir, SharedState(MODEL)
        self.states.append(state := self.state)
        self.channel = self.resources.enter_context(contextlib.closing(TrainerChannel()))
        state.set_label_log_end(end := Outbox(directory).find_next_position())
        state.record_label_flush(time.monotonic())
        read_used_labels = Outbox(directory).read_used_labels
        self.writer = LabelLogWriter(
            directory, self.log_bytes_max, end.segment_number, read_used_labels
        )
        self.resources.callback(self.writer.close)
        self.restart_trainer()
        await self.restart_agent()

    async def stop_agent(self):
        if self.agent_task is not None:
            self.agent_task.cancel()
            await asyncio.wait([self.agent_task])
            assert self.agent_task.cancelled(), self.agent_task.exception()
            self.agent_task = None

    async def restart_agent(self):
        await self.stop_agent()
        budget = ByteBudget(self.config.data_dir, None, time.time)
        context = AgentContext(
            self.config, MODEL, self.state, BoxHooks(), self.coordinators, budget, InlineDisk()
        )

        async def run_agent():
            async with asyncio.TaskGroup() as tasks:
                await main.Agent(context, self.channel, main.TrafficMeter(), tasks).run()

        self.agent_task = asyncio.create_task(run_agent())
        await asyncio.sleep(0)

    def restart_trainer(self):
        policy = get_policy("dpp", {"training.store_bytes_max": 1})
        self.trainer = Trainer(
            self.config.data_dir,
            MODEL,
            lambda model: VariantLearner(model, policy, ComputeCosts(), seed=1),
            NativeDevice(),
            self.channel,
            self.state,
        )

    def add_labels(self, brightness, count, last_task_version=None):
        """The stable model errs on the frames of a drift.

        With `last_task_version`, that version has answered, and the labels are of its last task.
        """
        if (announcement := self.state.get_announcement()) is None:
            return
        generator, version = self.generator, last_task_version or announcement.version
        task_count = self.coordinators.task_counts[version]
        variant = announcement.variant * (brightness == self.brightness)
        tasks, labels = (
            generator.integers(task_count, size=count),
            generator.integers(2, size=count),
        )
        if last_task_version:
            tasks[:] = task_count - 1
        is_wrong = generator.random(count) < (0.1 if brightness == DAY or variant else 0.7)
        frames, columns = draw_frames(generator, brightness, count), np.ones(count, int)
        examples = Examples(frames, tasks, labels, is_wrong, version * columns, variant * columns)
        self.writer.append_record(LabelRecord(time.time(), examples))
        self.state.set_label_log_end(self.writer.end)
        for frame, *fields in zip(frames, tasks, labels, is_wrong, strict=True):
            self.state.record_label(frame.tobytes(), *(x.item() for x in fields), version, variant)
        self.accepted += np.bincount(tasks, minlength=len(self.accepted))

    async def run_processes(self):
        await self.run_agent()
        self.run_trainer()

    def check_agent(self):
        assert not self.agent_task.done(), self.agent_task.exception()

    async def run_agent(self):
        now_s, cameras = time.monotonic(), self.state.cameras
        camera = cameras.record_request("front", (0, 1, 2), now_s)
        cameras.add_frame(camera, draw_frames(self.generator, self.brightness, 1).tobytes(), now_s)
        if self.coordinators.is_connected:
            accept_directive = main.Reporter.call_args.args[2]
            accept_directive(self.coordinators.create_directive())
        for _ in range(24):
            await asyncio.sleep(0)
        self.check_agent()

    def run_trainer(self):
        now_s = time.monotonic()
        if not self.has_compute:
            self.state.publish_device(now_s, IdleAccount(0.0, 0.0, 0.0))
            return
        if self.channel.wait_for_job(0):
            self.trainer.accept_job(self.channel.receive_job(), now_s)
        for _ in range(self.step_count_max):
            if self.trainer.run_next_step(now_s) > now_s:
                break


async def inject_event(generator, box, coordinators):
    draw = generator.random()
    if draw < 0.25:
        brightness = generator.choice([box.brightness] * 6 + [DAY, NIGHT, GLARE])
        box.add_labels(brightness, generator.choice([1, 1, 2, 5, 20]))
    elif draw < 0.265:
        box.brightness = generator.choice([DAY, DAY, NIGHT, GLARE])
    elif draw < 0.275:
        coordinators.replace_model(generator.choice([MODEL, MODEL, LARGER_MODEL]))
    elif draw < 0.285:
        box.restart_trainer()
    elif draw < 0.295:
        await box.restart_agent()
    elif draw < 0.3:
        await box.boot()
    elif draw < 0.33:
        box.has_compute = generator.random() < 0.7
    elif draw < 0.35:
        coordinators.is_connected = generator.random() < 0.8


def count_pending_labels(box):
    counted = box.coordinators.counted
    pending_count = box.accepted.sum() - counted.sum() - box.count_dropped_labels()
    assert pending_count >= 0
    assert (counted <= box.accepted).all()
    return pending_count


async def run_round(box, generator=None):
    """With `generator`, the round has labels and faults."""
    coordinators, round_number = box.coordinators, box.coordinators.round
    while coordinators.round == round_number:
        box.clock[0] += 1
        if generator:
            await inject_event(generator, box, coordinators)
        await box.run_processes()
        if time.monotonic() >= coordinators.end_time_s:
            states = ["counted"] * 4 + ["rejected", "absent"]
            coordinators.close_round(generator.choice(states) if generator else "counted")
        count_pending_labels(box)


async def drain_labels(box):
    """With no further label, each pending one must count, and a reboot must repeat nothing."""
    idle_count = 0
    while pending_count := count_pending_labels(box):
        await run_round(box)
        idle_count = idle_count + 1 if count_pending_labels(box) == pending_count else 0
        assert idle_count <= IDLE_ROUND_COUNT_MAX
    await box.boot()
    for _ in range(2):
        await run_round(box)


@contextlib.contextmanager
def create_box(directory, seed, log_bytes_max, box_class=Box):
    clock = [1000.0]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: clock[0])
        patch.setattr(time, "time", lambda: 1e9 + clock[0])
        patch.setattr(random, "uniform", lambda low, high: (low + high) / 2)
        patch.setattr(main, "Reporter", Mock(return_value=Mock(run=asyncio.Event().wait)))
        box = box_class(directory, coordinators := Coordinators(), seed, log_bytes_max, clock)
        fetch_model = AsyncMock(side_effect=lambda file: coordinators.files[file.digest])
        patch.setattr(ModelDownloader, "fetch_model", fetch_model)
        yield box


def run_phases(box, *phases):
    async def run_all():
        try:
            await box.boot()
            for run_phase in phases:
                await run_phase(box)
        finally:
            await box.stop()

    asyncio.run(run_all())


def run_box(directory, seed, log_bytes_max, run_history):
    """Return the box after `run_history` and `drain_labels`."""
    with create_box(directory, seed, log_bytes_max) as box:
        run_phases(box, run_history, drain_labels)
    return box
