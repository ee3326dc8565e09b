"""Figures and warnings that a restart, an expiry or an error makes false."""

import contextlib
import time

import msgspec

from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
from mirabel.coordinator.protocol.history import ManifestHistory
from mirabel.coordinator.storage.outdated_state import OutdatedState
from mirabel.learning.model.spec import TaskSpec
from tests.box.agent.conftest import box, fleet  # noqa: F401
from tests.box.agent.test_unreported_labels import count_reported_labels
from tests.coordinator.api.test_publishing import run_command
from tests.coordinator.test_outdated_state import store_gate_data_as_0_2_0
from tests.support.clusters import SMALL_SPEC
from tests.support.coordinators import run_embedded_replica
from tests.support.fake_coordinator import FakeReplica, create_error
from tests.support.known_issues import mark_known_issue
from tests.support.learning import create_data, serve_examples
from tests.support.waiting import wait_until_async


@mark_known_issue("only the next round's manifest shows which release stored the gate's data")
async def test_gate_data_of_0_2_0_is_reported_after_its_manifest_has_expired(tmp_path, monkeypatch):
    def skip_expired_manifests(history, head, after_round, *arguments):
        return iterate_manifests(history, head, max(after_round, 2), *arguments)

    async def record_warnings(state, head):
        warnings[head.command_count] = await list_warnings(state, head)
        return warnings[head.command_count]

    iterate_manifests = ManifestHistory.iterate_manifests
    warnings, list_warnings = {}, OutdatedState._list_warnings
    monkeypatch.setattr(OutdatedState, "_list_warnings", record_warnings)
    tasks = (TaskSpec("crowding", 3, class_names=("1", "2", "3+")),)
    spec, path = msgspec.structs.replace(SMALL_SPEC, tasks=tasks), tmp_path / "gate.npz"
    async with run_embedded_replica(tmp_path, spec=spec) as replica:
        await store_gate_data_as_0_2_0(replica, path, monkeypatch)
        expected = await wait_until_async(lambda: warnings.get(2))
        monkeypatch.setattr(ManifestHistory, "iterate_manifests", skip_expired_manifests)
        await run_command(replica, "rollback", 1)
        await wait_until_async(lambda: 3 in warnings)
    assert warnings[3] == expected


@mark_known_issue("the next boot repeats every count that no reply has acknowledged")
async def test_report_with_no_reply_before_a_reboot_counts_its_labels_once(box, fleet, monkeypatch):  # noqa: F811
    async def lose_reply(replica, request, original=FakeReplica._handle_report):
        await original(replica, request)
        return create_error(503, "unavailable")

    await box.boot()
    await box.wait_for_version(1)
    examples = serve_examples(fleet.model, fleet.model.initialize_weights(1), create_data(5, 1), 0)
    with monkeypatch.context() as patch:
        patch.setattr(FakeReplica, "_handle_report", lose_reply)
        with contextlib.closing(LabelLogWriter(box.data_dir, 1 << 20)) as writer:
            writer.append_record(LabelRecord(time.time(), examples))
        for frame, label in zip(examples.inputs, examples.labels.tolist(), strict=True):
            box.state.record_label(frame.tobytes(), 0, label, False, 1, 0)
        await wait_until_async(lambda: fleet.reports and count_reported_labels(fleet) == 5)
        await box.stop()
    await box.boot()
    await box.wait_for_requests("/v1/reports", 3)
    assert count_reported_labels(fleet) == 5
