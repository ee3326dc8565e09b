"""Orders of events that random faults rarely reach.

Each starts a join or a reseed directly, as a replica does that acts on a poll which is out of date.
"""

import asyncio
import contextlib
import itertools

from mirabel.coordinator.consensus.messages import Install, PeerError, Prepare
from mirabel.coordinator.consensus.seeding import CannotSeedError


async def start_reseed(proposer, participants):
    async def seed_cluster():
        with contextlib.suppress(CannotSeedError, PeerError):
            await proposer.supervisor._seed_cluster(statuses)

    machines = (proposer, *participants)
    statuses = {item.id: item.supervisor._get_status() for item in machines}
    for machine in machines:
        fail_probes(machine)
    proposer.process.start_task(seed_cluster())
    await asyncio.sleep(0.2)


def fail_probes(machine):
    """The replica accepts a `Prepare`, although its etcd cluster works for the others."""
    handle_prepare = (supervisor := machine.supervisor)._handle_prepare

    def handle_after_failed_probe(request):
        supervisor._is_healthy = False
        return handle_prepare(request)

    supervisor._handle_prepare = handle_after_failed_probe


def isolate_replica(world, machine):
    pairs = itertools.permutations(world.machines, 2)
    world.cut_links = {(*pair, "api") for pair in pairs if machine.id in pair}


async def forget_a_promise_during_a_reseed(world):
    """Of five: one promises, loses its disk and rejoins the old cluster. A third then promises."""
    proposer, forgetful, late, *_ = world.machines.values()
    world.held_requests[late.id, Prepare] = release = asyncio.Event()
    await start_reseed(proposer, [forgetful, late])
    world.lose_disk(forgetful, "empty")
    while forgetful.has_lost_disk:
        await asyncio.sleep(0.05)
    release.set()
    await asyncio.sleep(2)
    await world.wait_until_healthy()


async def write_between_the_promises_and_the_seed(world):
    """Of three: clients keep writing while the seed is on its way to two replicas."""
    proposer, *others = world.machines.values()
    release = asyncio.Event()
    world.held_requests = {(item.id, Install): release for item in others}
    await start_reseed(proposer, others)
    await asyncio.sleep(2)
    release.set()
    await asyncio.sleep(1)
    await world.wait_until_healthy()


async def join_a_cluster_that_was_replaced(world):
    """Of three: two seed a new cluster. One loses its disk, and asks the third to let it join."""
    stale, forgetful, other = world.machines.values()
    [cluster] = [item for item in world.clusters.values() if item is stale.log.cluster]
    cluster.members = {stale.log.url: stale.log}  # this member alone is a quorum of etcd
    isolate_replica(world, stale)
    await start_reseed(other, [forgetful])
    await asyncio.sleep(6)  # until a probe of `stale` has failed
    isolate_replica(world, other)
    world.lose_disk(forgetful, "empty")
    await forgetful.supervisor.is_loaded.wait()
    with contextlib.suppress(PeerError):
        await forgetful.process.start_task(forgetful.supervisor._join_cluster(stale.id))
    await asyncio.sleep(1)
    world.end_faults()
    await world.wait_until_healthy()


# By the planted bug that it exposes: the seed, the number of replicas and the schedule.
SCHEDULES = {
    "promises checked only once": (0, 5, forget_a_promise_during_a_reseed),
    "promise does not fence": (0, 3, write_between_the_promises_and_the_seed),
    "join without a confirmation": (0, 3, join_a_cluster_that_was_replaced),
}
