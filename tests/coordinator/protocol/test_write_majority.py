"""A write to a majority does not wait for a hung replica once another can answer."""

import asyncio
from unittest.mock import AsyncMock, Mock

from mirabel.coordinator.protocol.messages import ListUploads, RefusalError, Reply
from mirabel.coordinator.protocol.quorum import ReplicaSet
from tests.support.protocol_simulation.event_loop import VirtualTimeLoop


def test_replica_that_refused_while_it_recovered_is_asked_again():
    recovery_time_s, reply = 5, Reply(incarnations={"own": 1, "hung": 1, "restarted": 2})

    def is_responsive(replica_id):
        is_recovered = asyncio.get_running_loop().time() >= recovery_time_s
        return replica_id == "own" or (replica_id == "restarted" and is_recovered)

    async def call_peer(replica_id, *_):
        if replica_id == "hung":
            await asyncio.sleep(60)
        elif not is_responsive(replica_id):
            raise RefusalError("recovering", "the replica is recovering")
        return reply, b""

    async def list_uploads():
        acceptor = Mock(handle_request=AsyncMock(return_value=(reply, b"")))
        peers = Mock(call=call_peer, is_responsive=is_responsive)
        replicas = ReplicaSet("own", ("own", "hung", "restarted"), acceptor, peers)
        return await replicas.write_majority(ListUploads(1))

    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        assert runner.run(list_uploads()).keys() == {"own", "restarted"}
