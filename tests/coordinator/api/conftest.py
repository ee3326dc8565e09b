import pytest

from mirabel.coordinator.transport.listener import create_event_loop
from tests.support.coordinators import run_embedded_replica


@pytest.fixture
async def replica(request, tmp_path):
    async with run_embedded_replica(
        tmp_path, worker_count=getattr(request, "param", None)
    ) as replica:
        yield replica


def pytest_asyncio_loop_factories(config, item):
    """The replica runs on uvloop, whose transports differ from asyncio's."""
    return {"uvloop": create_event_loop}
