"""Figures and warnings that a restart, an expiry or an error makes false."""

import msgspec

from mirabel.coordinator.protocol.history import ManifestHistory
from mirabel.coordinator.storage.outdated_state import OutdatedState
from mirabel.learning.model.spec import TaskSpec
from tests.box.agent.conftest import box, fleet  # noqa: F401
from tests.coordinator.api.test_publishing import run_command
from tests.coordinator.test_outdated_state import store_gate_data_as_0_2_0
from tests.support.clusters import SMALL_SPEC
from tests.support.coordinators import run_embedded_replica
from tests.support.known_issues import mark_known_issue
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
