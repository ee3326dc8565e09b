import pytest

from tests.support.coordinators import run_embedded_replica


@pytest.fixture
async def replica(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        yield replica
