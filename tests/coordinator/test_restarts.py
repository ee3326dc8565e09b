import contextlib
from unittest.mock import Mock

from mirabel.coordinator.monitoring.monitor import FleetMonitor
from tests.support.coordinators import run_embedded_replica
from tests.support.waiting import wait_until_async


async def test_replica_survives_an_exception_in_its_monitor(tmp_path, monkeypatch):
    list_warnings = Mock(side_effect=ValueError("injected"))
    with contextlib.suppress(ExceptionGroup):
        async with run_embedded_replica(tmp_path) as replica:
            monkeypatch.setattr(FleetMonitor, "list_warnings", list_warnings)
            await wait_until_async(lambda: list_warnings.call_count > 1 or replica._task.done())
            has_exited = replica._task.done()
    await replica.session.close()
    assert not has_exited
