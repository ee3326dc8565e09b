import contextlib
from unittest.mock import Mock

import pytest

from mirabel.coordinator.fleet.guidance import GuidanceService
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from tests.support.coordinators import run_embedded_replica
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize(
    ("owner", "method_name"),
    [(FleetMonitor, "list_warnings"), (GuidanceService, "advance_controller")],
)
async def test_replica_survives_an_exception_in_its_soft_state(
    tmp_path, monkeypatch, owner, method_name
):
    method = Mock(side_effect=ValueError("injected"))
    with contextlib.suppress(ExceptionGroup):
        async with run_embedded_replica(tmp_path) as replica:
            monkeypatch.setattr(owner, method_name, method)
            await wait_until_async(lambda: method.call_count > 1 or replica._task.done())
            has_exited = replica._task.done()
    await replica.session.close()
    assert not has_exited
