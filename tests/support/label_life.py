"""A `virtual_box` on a `FaultyDisk`, and a judge that follows each label's frame."""

import asyncio
import contextlib
import logging
import random
import time

import numpy as np
import pytest

from mirabel.box.storage.label_log import LabelLogWriter
from mirabel.box.storage.label_segments import pack_position
from mirabel.box.storage.outbox import Outbox
from mirabel.learning.exchange.updates import read_record
from mirabel.learning.training.learner import LocalLearner
from mirabel.learning.training.trajectory import Trajectory
from tests.support.label_faults import FaultyDisk, Killed
from tests.support.virtual_box import DAY, Box, create_box, run_phases


class LabelJudge(logging.Handler):
    """Takes a label as counted only if a step of the counted update had its frame."""

    def __init__(self, box, patch):
        super().__init__(logging.WARNING)
        self._box = box
        self.accepted, self.unconfirmed = {}, {}  # the positions, by frame
        self.counted, self.repeated = set(), set()  # frames
        self.reports, self.events = {}, []
        self._drawn, self._outcomes = {}, {}  # by `_identify_update`, and by digest
        run_step, get_progress = LocalLearner.run_step, LocalLearner.get_progress
        restart, write_upload = Trajectory.restart, Outbox.write_upload
        append_record = LabelLogWriter.append_record
        steps = {}  # the frames of each trajectory

        def record_step(learner, step):
            run_step(learner, step)
            frames = (row.tobytes() for row in step.batch.inputs)
            steps.setdefault(learner._round.trajectory, set()).update(frames)

        def record_restart(trajectory, shifts):
            steps.pop(trajectory, None)
            restart(trajectory, shifts)

        def record_progress(learner):
            if (progress := get_progress(learner)) and (job := box.trainer._core.job):
                key = self._identify_update(job.key.round, progress.record)
                self._drawn[key] = (set(steps.get(learner._round.trajectory, ())), job.used_labels)
            return progress

        def record_upload(outbox, upload, labels):
            self._outcomes[upload.digest] = labels.next_used
            write_upload(outbox, upload, labels)

        def record_append(writer, record):
            frames = [row.tobytes() for row in record.examples.inputs]
            self.unconfirmed |= dict.fromkeys(frames)
            append_record(writer, record)
            for age, frame in enumerate(reversed(frames)):
                self.accepted[frame] = pack_position(writer.end) - age
                del self.unconfirmed[frame]

        patch.setattr(LocalLearner, "run_step", record_step)
        patch.setattr(Trajectory, "restart", record_restart)
        patch.setattr(LocalLearner, "get_progress", record_progress)
        patch.setattr(Outbox, "write_upload", record_upload)
        patch.setattr(LabelLogWriter, "append_record", record_append)

    def emit(self, record):
        if self._box.disk.is_dead:
            return
        self.events.append(record.msg)
        if record.msg == "labels_dropped":
            self.reports[record.limit, record.position] = record.label_count

    def count_reported_labels(self):
        return sum(self.reports.values())

    def count_missing_labels(self):
        return len(self.accepted.keys() - self.counted) - self.count_reported_labels()

    def record_counted(self, upload):
        record, next_used = read_record(upload.payload), self._outcomes[upload.digest]
        if not any(record.example_counts):
            return
        drawn, used = self._drawn[self._identify_update(upload.round, record)]
        frames = [frame for frame in drawn if frame in self.accepted]
        positions = np.array([self.accepted[frame] for frame in frames], np.int64)
        is_new = used.find_unused(positions) & ~next_used.find_unused(positions)
        new = {frame for frame, flag in zip(frames, is_new, strict=True) if flag}
        excess_count = sum(record.example_counts) - len(new)
        assert 0 <= excess_count <= len(self.unconfirmed.keys() & drawn), "it counts undrawn labels"
        self.repeated |= new & self.counted
        assert not self.repeated or "label_use_unknown" in self.events, "labels count twice"
        self.counted |= new

    def _identify_update(self, round_number, record):
        return round_number, record.base_version, record.step_count, record.example_counts


class FaultyBox(Box):
    """Restarts what a fault has killed. After a kill of the server, or a power cut, it boots."""

    def install_faults(self, patch, generator):
        self.disk, self.judge = FaultyDisk(self.config.data_dir, patch), LabelJudge(self, patch)
        self.fault_generator, self.cuts_power = generator, False
        patch.setattr(logging.getLogger("mirabel"), "handlers", [self.judge])

    async def boot(self):
        await self.stop_agent()
        with self._run_process("supervisor"):
            await super().boot()
        await self._recover()

    async def restart_agent(self):
        self.disk.process = "agent"
        await super().restart_agent()

    async def stop_agent(self):
        """As SIGKILL: the agent's handlers of the cancellation change no file."""
        if self.agent_task is not None:
            was_dead, self.disk.is_dead = self.disk.is_dead, True
            self.agent_task.cancel()
            await asyncio.wait([self.agent_task])
            if not self.agent_task.cancelled():
                error = BaseExceptionGroup("", [self.agent_task.exception()])
                if (unexpected := error.split(Killed)[1]) is not None:
                    raise unexpected
            self.agent_task, self.disk.is_dead = None, was_dead

    async def post_labels(self, count, last_task_version=None):
        while self.state.get_announcement() is None:
            await self._run_agent()
        with self._run_process("server"), contextlib.suppress(OSError):
            self.add_labels(DAY, count, last_task_version)
        await self._recover()

    async def run_round(self, verdict="counted", run_second=None):
        coordinators = self.coordinators
        while time.monotonic() < coordinators.end_time_s:
            self.clock[0] += 2
            if run_second:
                await run_second()
            await self._run_agent()
            with self._run_process("trainer"):
                self.run_trainer()
            await self._recover()
        if verdict == "counted" and (upload := coordinators.uploads.get(coordinators.round)):
            self.judge.record_counted(upload)
        coordinators.close_round(verdict)

    async def check_labels(self, round_count_max=10):
        """With no further fault, every label must count or be reported, and a boot repeats none."""
        judge, self.has_compute = self.judge, True
        self.disk.choose_fault = lambda step: None
        for _ in range(round_count_max):
            await self.run_round()
            if judge.count_missing_labels() <= 0:
                break
        await self.boot()
        for _ in range(2):
            await self.run_round()
        assert judge.count_missing_labels() <= 0, "labels are lost"
        if "label_use_unknown" not in judge.events:
            assert -judge.count_missing_labels() <= len(judge.unconfirmed), "false reports"

    def check_agent(self):
        assert self.disk.is_dead or not self.agent_task.done(), self.agent_task.exception()

    @contextlib.contextmanager
    def _run_process(self, name):
        self.disk.process = name
        with contextlib.suppress(Killed):
            yield

    async def _run_agent(self):
        with self._run_process("agent"):
            await self.run_agent()
        await self._recover()

    async def _recover(self):
        if not self.disk.is_dead:
            return
        process = self.disk.process
        if process != "trainer" or self.cuts_power:
            await self.stop_agent()
        self.disk.is_dead = False
        if self.cuts_power:
            self.disk.cut_power(self.fault_generator)
        if self.cuts_power or process in ("server", "supervisor"):
            await self.boot()
        elif process == "trainer":
            self.restart_trainer()
        else:
            await self.restart_agent()
            await self._recover()


def run_faulty_box(directory, run_history, seed=0, log_bytes_max=1 << 20):
    """Return the judge after `run_history` and `check_labels`."""
    (data_dir := directory / "data").mkdir()
    with (
        create_box(data_dir, seed, log_bytes_max, FaultyBox) as box,
        pytest.MonkeyPatch.context() as patch,
    ):
        box.install_faults(patch, random.Random(seed))
        run_phases(box, FaultyBox.run_round, run_history, FaultyBox.check_labels)
    return box.judge
