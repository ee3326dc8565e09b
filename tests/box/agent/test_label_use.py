"""A label is used up only by a counted update. The agent and the trainer are the product's."""

import asyncio
import collections
import contextlib
import dataclasses
import math
import time

import msgspec
import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord, find_log_end
from mirabel.box.training.device import NativeDevice
from mirabel.box.training.trainer import Trainer
from mirabel.common.files import compute_digest
from mirabel.learning.exchange.updates import TrainingRecord, encode_update, inspect_update
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.meter import IdleAccount
from mirabel.wire.boxes import Directive, UploadStatus
from tests.box.agent.test_variants import BRIGHT, DARK, Cameras
from tests.support.fake_coordinator import FakeReplica, create_error, create_reply
from tests.support.learning import create_data, serve_examples
from tests.support.waiting import wait_until_async

EARLY_ROUND_FRACTION = "mirabel.box.agent.round_machine.EARLY_ROUND_FRACTION"


class TrainingBox:
    """Adds a trainer to `AgentDriver`. It runs only during `train` and `end_round`."""

    def __init__(self, box, fleet):
        self.box, self.fleet = box, fleet
        self.focus = None  # replaces the selector's

    async def boot(self):
        await self.box.stop()
        await self.box.boot()
        self.box.state.set_label_log_end(find_log_end(self.box.data_dir))
        self.box.state.record_label_flush(time.monotonic())
        self.restart_trainer()
        await self.box.wait_for_requests("/v1/reports", 1)

    def restart_trainer(self):
        def create_learner(model):
            return VariantLearner(model, get_policy("dpp"), ComputeCosts(), seed=1)

        box, model = self.box, self.fleet.model
        self.trainer = Trainer(
            box.data_dir, model, create_learner, NativeDevice(), box.channel, box.state
        )

    def add_labels(self, task_index, label_count, frames=None, variant=0):
        model = self.fleet.model
        data = create_data(label_count, seed=task_index)
        examples = serve_examples(model, model.initialize_weights(1), data, task_index)
        examples.variants[:] = variant
        if frames is not None:
            examples.inputs[:] = frames
        with contextlib.closing(LabelLogWriter(self.box.data_dir, 1 << 20)) as writer:
            writer.append_record(LabelRecord(time.time(), examples))
        self.box.state.set_label_log_end(writer.end)
        self.box.state.record_label_flush(time.monotonic())

    async def train(self):
        self._run_trainer(await self.box.receive_job())

    async def end_round(self, expected_result, has_cpu_time=True):
        def has_result():
            # The stop, or also the upload, stays due however slow the host is.
            self.fleet.set_remaining_s(0.55 if has_cpu_time else 0.3)
            if has_cpu_time and self.box.channel.wait_for_job(0):
                self._run_trainer(self.box.channel.receive_job())
            expected = (self.fleet.round, expected_result)
            return any((r.upload_round, r.upload_result) == expected for r in self.fleet.reports)

        await wait_until_async(has_result)

    async def upload_next_round(self):
        self.fleet.commit_version()
        await self.train()
        await self.end_round("uploaded")
        return self.get_summary()

    def get_summary(self):
        return inspect_update(self.fleet.model, self.fleet.uploads[-1][1])

    def _run_trainer(self, job):
        job = replace(job, focus=self.focus) if job and self.focus else job
        self.trainer.accept_job(job, now_s := time.monotonic())
        while self.trainer.run_next_step(now_s) <= now_s:
            pass


@pytest.fixture
async def training_box(box, fleet, monkeypatch):
    monkeypatch.setattr(EARLY_ROUND_FRACTION, -math.inf)
    training_box = TrainingBox(box, fleet)
    await training_box.boot()
    await box.wait_for_version(1)
    training_box.add_labels(0, 40)
    return training_box


async def assert_counted_once(training_box, example_count=40):
    """The next update has `example_count` of the first labels, and the one after it none."""
    training_box.add_labels(1, 10)
    summary = await training_box.upload_next_round()
    assert (summary.record.example_counts, summary.norm > 0) == ((example_count, 10, 0), True)
    await training_box.boot()
    training_box.add_labels(2, 10)
    assert (await training_box.upload_next_round()).record.example_counts == (0, 0, 10)


def patch_statuses(monkeypatch, replies):
    """Answer the next status requests for a closed round with `replies`."""
    handle_status = FakeReplica._handle_status

    async def reply_status(replica, request, round_number):
        if replies and round_number < replica.fleet.round:
            return replies.pop(0)
        return await handle_status(replica, request, round_number)

    monkeypatch.setattr(FakeReplica, "_handle_status", reply_status)


@pytest.mark.parametrize("restart", [None, "trainer", "agent", "box"])
@pytest.mark.parametrize(("state", "example_count"), [("counted", 0), ("rejected", 40)])
async def test_only_the_verdict_on_an_upload_uses_up_its_labels(
    training_box, box, monkeypatch, restart, state, example_count
):
    await training_box.train()
    await training_box.end_round("uploaded")
    replies = [create_error(503, "unavailable") for _ in range(3)]
    replies += [create_reply(UploadStatus("stored"))]  # from a replica that lags
    if state == "rejected":
        replies += [create_reply(UploadStatus("rejected", reason="gate"))]
    patch_statuses(monkeypatch, replies)
    if restart == "trainer":
        training_box.restart_trainer()
    elif restart:
        await (training_box.boot() if restart == "box" else box.restart_agent())
    await assert_counted_once(training_box, example_count)


@pytest.mark.parametrize("restart", [None, "trainer", "agent", "box"])
async def test_labels_from_before_an_onset_count_once_the_drift_has_ended(
    training_box, box, restart
):
    await training_box.train()
    await asyncio.sleep(0.05)
    onsets_s = (time.monotonic(), -math.inf, -math.inf)
    training_box.focus = TrainingFocus((20, 0, 0), onsets_s, drifted_cameras=((0, onsets_s[0]),))
    for _ in range(2):
        training_box.add_labels(0, 10)
        assert (await training_box.upload_next_round()).record.example_counts == (10, 0, 0)
        if restart == "trainer":
            training_box.restart_trainer()
        elif restart:
            await (training_box.boot() if restart == "box" else box.restart_agent())
    training_box.focus = None
    await assert_counted_once(training_box)


@pytest.mark.parametrize("result", ["early_round", "refused", "unfinished", "trainer_late"])
async def test_labels_outlast_rounds_with_no_counted_update(training_box, monkeypatch, result):
    async def refuse_upload(*_):
        return create_error(409, "round_closed" if result == "unfinished" else "invalid_update")

    with monkeypatch.context() as patch:
        patch.setattr(FakeReplica, "_handle_upload", refuse_upload)
        if result == "early_round":
            patch.setattr(EARLY_ROUND_FRACTION, math.inf)
        for _ in range(2):
            training_box.fleet.commit_version()
            if result != "trainer_late":
                await training_box.train()
            await training_box.end_round(result, has_cpu_time=result != "trainer_late")
    await assert_counted_once(training_box)


@pytest.mark.parametrize("fault", ["outage", "freeze"])
async def test_labels_of_a_long_outage_or_freeze_count_after_a_reboot(
    training_box, box, fleet, monkeypatch, fault
):
    with monkeypatch.context() as patch:
        patch.setattr(
            "tests.support.fake_coordinator.Directive",
            lambda *args, **fields: replace(Directive(*args, **fields), frozen=True),
        )
        fleet.set_mode("unavailable" if fault == "outage" else "healthy")
        await box.wait_for_requests("/v1/reports", 2)
        with monkeypatch.context() as clock_patch:
            clock_patch.setattr(time, "time", lambda now_s=time.time(): now_s - 86_400)  # noqa: B008
            training_box.add_labels(0, 20)
        await training_box.boot()
        await box.wait_for_requests("/v1/reports", 2)
    fleet.set_mode("healthy")
    await assert_counted_once(training_box, 60)


@pytest.mark.parametrize("loss", ["update_files", "manifest"])
async def test_labels_train_again_with_a_warning_if_the_verdict_is_lost(
    training_box, box, monkeypatch, caplog, loss
):
    await training_box.train()
    await training_box.end_round("uploaded")
    if loss == "update_files":
        for path in box.data_dir.glob("update*"):
            path.unlink()
        training_box.fleet.commit_version()
    else:
        patch_statuses(monkeypatch, [create_reply(UploadStatus("unknown", reason="pruned"))])
    await training_box.boot()
    await assert_counted_once(training_box, 40)
    assert caplog.messages.count("label_use_unknown") == 1


@pytest.mark.parametrize(("is_counted", "example_count"), [(True, 0), (False, 40)])
async def test_verdict_decides_on_the_labels_of_a_lost_update_file(
    training_box, box, monkeypatch, is_counted, example_count
):
    await training_box.train()
    await training_box.end_round("uploaded")
    (box.data_dir / "update").unlink()
    if not is_counted:
        patch_statuses(monkeypatch, [create_reply(UploadStatus("absent"))])
    await training_box.boot()
    await assert_counted_once(training_box, example_count)
    assert all(len(upload[1]) for upload in training_box.fleet.uploads)


@pytest.mark.parametrize("is_agent_restarted", [False, True])
async def test_agent_uploads_the_last_step_of_a_trainer_with_no_cpu_time(
    training_box, box, is_agent_restarted
):
    await training_box.train()
    if is_agent_restarted:
        await box.restart_agent()
    await training_box.end_round("uploaded", has_cpu_time=False)
    summary = training_box.get_summary()
    assert (summary.record.example_counts, summary.record.step_count) == ((40, 0, 0), 8)
    assert summary.norm > 0
    await assert_counted_once(training_box, 0)


@pytest.mark.parametrize("has_step", [False, True])
async def test_box_keeps_its_weight_if_serving_starves_the_trainer(training_box, box, has_step):
    await (training_box.train() if has_step else box.receive_job())
    training_box.add_labels(2, 3)
    box.state.publish_device(1000.0, IdleAccount(0.0, 0.0, 0.0))
    await training_box.end_round("uploaded", has_cpu_time=False)
    summary = training_box.get_summary()
    assert (summary.record.weight_counts, summary.norm > 0) == ((40, 0, 3), has_step)
    assert summary.record.example_counts == (40 * has_step, 0, 0)
    box.state.publish_device(0.0, IdleAccount(0.0, 0.0, 0.0))
    await training_box.boot()
    summary = await training_box.upload_next_round()
    assert (summary.record.example_counts, summary.norm > 0) == ((40 - 40 * has_step, 0, 3), True)
    await assert_counted_once(training_box, 0)


@pytest.mark.parametrize("is_counted", [True, False])
async def test_upgrade_from_0_4_0_keeps_the_labels_that_its_update_did_not_count(
    box, fleet, monkeypatch, is_counted
):
    """Its update holds the log's end, which is past the labels that came after the last step."""
    monkeypatch.setattr(EARLY_ROUND_FRACTION, -math.inf)
    await box.boot()
    await box.wait_for_version(fleet.commit_version().version)
    await box.stop()
    model, round_number = fleet.model, fleet.round
    with contextlib.closing(LabelLogWriter(box.data_dir, 1 << 20)) as writer:
        for label_count, age in ((30, 1), (5, 1), (20, 0), (4, 0), (7, -1)):
            data = create_data(label_count, seed=0)
            arrays = dataclasses.asdict(serve_examples(model, model.initialize_weights(1), data, 0))
            arrays |= {"is_wrong": np.arange(label_count) == 0, "wall_time_s": np.zeros(1)}
            arrays |= {"format": np.array([3]), "round": np.array([round_number - age])}
            writer.append_body(safetensors.numpy.save(arrays), len(arrays["labels"]))
    record = TrainingRecord((25, 0, 0), (2, 0, 0), (1.0, 0.0, 0.0), 5)
    payload = encode_update(model, record, np.zeros(model.parameter_count, np.float32))
    fields = {"format_version": 1, "round": round_number, "box_id": box.config.id}
    fields |= {"base_version": 2, "digest": compute_digest(payload), "payload": payload}
    content = msgspec.msgpack.encode(fields | {"label_log_end": writer.end})
    (box.data_dir / "update").write_bytes(content)
    status = UploadStatus("counted" if is_counted else "absent", digest=fields["digest"])
    patch_statuses(monkeypatch, [create_reply(status)])
    fleet.commit_version()
    await (training_box := TrainingBox(box, fleet)).boot()
    await assert_counted_once(training_box, 11 if is_counted else 36)


async def test_box_that_stays_drifted_trains_each_other_label_on_its_own_model(
    box, fleet, monkeypatch
):
    monkeypatch.setattr(EARLY_ROUND_FRACTION, -math.inf)
    monkeypatch.setattr("mirabel.learning.variants.label_turns._DRIFT_PERIOD_COUNT", 0)
    cameras, training_box = Cameras(box, fleet), TrainingBox(box, fleet)
    await training_box.boot()
    await box.wait_for_version(3)
    await wait_until_async(lambda: cameras.send_frame(DARK) == 1)
    training_box.add_labels(0, 12, cameras.draw_frames(BRIGHT, 12))
    counts = collections.Counter()
    for _ in range(5):
        training_box.add_labels(0, 10, cameras.draw_frames(DARK, 10), variant=1)
        fleet.add_version(fleet.pointers[-1].digest, variants=(cameras.offer,))
        await box.wait_for_version(fleet.pointers[-1].version, variant=1)
        await training_box.train()
        await asyncio.sleep(0.1)
        await training_box.train()
        await training_box.end_round("uploaded")
        record = training_box.get_summary().record
        counts[record.variant] += sum(record.example_counts)
        assert cameras.send_frame(DARK) == 1
    assert counts[0] == 12
    assert counts[1] > 0
