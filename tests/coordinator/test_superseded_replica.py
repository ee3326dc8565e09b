"""A replica whose acknowledgements no longer count must not go on as if they did."""

import asyncio

from mirabel.common.errors import OperationError
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.protocol.recovery import begin_incarnation
from tests.support.coordinators import run_embedded_replica


async def test_replica_exits_once_another_process_has_taken_its_next_incarnation(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        store = SqliteStore(replica.config.data_dir / "metadata.sqlite")
        await begin_incarnation(store, replica.config.id)
        await store.close()
        exited, _ = await asyncio.wait([replica._task], timeout=20)
        assert exited and replica._task.exception().subgroup(OperationError)
        await replica.start()
