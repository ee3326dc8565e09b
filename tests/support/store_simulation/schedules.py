"""Orders of events that random faults rarely reach.

Each starts a join or a reseed directly, as a replica does that acts on a poll which is out of date.
"""

import asyncio
import contextlib
import functools
import itertools

from mirabel.coordinator.consensus.messages import Install, PeerError, Prepare
from mirabel.coordinator.consensus.seeding import CannotSeedError
from mirabel.coordinator.consensus.state import Transaction, encode_record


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

    def handle_after_failed_probe(request, **options):
        supervisor._is_healthy = False
        return handle_prepare(request, **options)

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


async def fork_with_a_longer_unconfirmed_branch(world, loses_disk=False):
    """Of three: etcd forgets the records that only one has, and breaks after some more writes."""
    diverged, *others = world.machines.values()
    cluster = diverged.log.cluster
    for machine in others:
        machine.log.defect = "stall"
    await asyncio.sleep(0.1)
    shared_count = max(item.supervisor.acceptor.cursor.record_index for item in others)
    cluster.records += [encode_record(Transaction(str(index), {})) for index in range(100)]
    cluster.notify_members()
    await asyncio.sleep(1)
    cluster.forget_records(len(cluster.records) - shared_count)
    for machine in others:
        machine.log.defect = None
    for machine in others:
        await world._call_store(machine, writes=True)
    cluster.is_broken = True
    if loses_disk:
        world.lose_disk(others[0], "empty")
    await asyncio.sleep(2)
    await world.wait_until_healthy()


async def wait_for_install(machine):
    while machine.has_lost_disk:
        await asyncio.sleep(0.001)


async def partition_with_a_replaced_machine(world, disk_kind="empty", restarts=False):
    """Of three: the replaced machine and one peer are cut off from the successor and the other."""
    first, _, replaced = world.machines.values()
    world.replace_machine(replaced, disk_kind)
    await world.wait_until_healthy()
    await asyncio.sleep(2)
    world.partition_network([first, replaced])
    for machine in world.list_machines() if restarts else ():
        world.restart_replica(machine)
    await asyncio.sleep(20)


async def partition_before_the_successor_votes(world):
    """Of three: as above, but the peer on the replaced machine's side has only seen the join."""
    first, _, replaced = world.machines.values()
    successor = world.replace_machine(replaced)
    world.cut_links.add((successor.name, first.name, "api"))
    await wait_for_install(successor)
    world.partition_network([first, replaced])
    await asyncio.sleep(30)


async def restore_a_disk_beside_a_lagging_peer(world, is_trusted=False, restarts_peer=False):
    """Of three: a restored disk passes for current, and cannot poll the peer that knows better.

    That peer has heard of later votes, and has not received their records.
    """
    lagging, restored, holder = world.machines.values()
    old_disk = restored.disk
    world.cut_links = {(lagging.name, item.name, "etcd") for item in (restored, holder)}
    await asyncio.sleep(3)
    holder.kill()
    restored.kill()
    await asyncio.sleep(1)
    if restarts_peer:
        world.restart_replica(lagging)
    restored.disk, restored.has_lost_disk, restored.is_record_restored = old_disk, True, True
    world.cut_links = {(restored.name, lagging.name, "api")}
    restored.start()
    await restored.supervisor.is_loaded.wait()
    for machine in (restored, lagging) if is_trusted else ():
        machine.supervisor.acceptor.trust_disk()
    await asyncio.sleep(8)
    world.cut_links.clear()
    await asyncio.sleep(8)
    world.end_faults()
    await world.wait_until_healthy()


async def stop_the_member_between_two_cut_replicas(world):
    """Of three: two have no route to each other, and the third's member exits. Writes resume."""
    bridge, *others = world.machines.values()
    for pair in itertools.permutations(item.name for item in others):
        world.cut_links |= {(*pair, "api"), (*pair, "etcd")}
    world.is_cut_refused, world.member_start_s = True, 1.0
    bridge.log.defect = "exit"
    await asyncio.sleep(8)
    newest = world.newest
    await asyncio.sleep(4)
    if world.newest == newest:
        world.violations.append("no write beside a connected majority")


async def restart_beside_a_damaged_leader(world):
    leader, restarted, *_ = world.machines.values()
    leader.log.cluster.damaged_leader_url = leader.log.url
    world.restart_replica(restarted)
    await world.wait_until_healthy()


async def restart_all_with_one_unwritable_disk(world):
    """Without the second record, the others need its answer."""
    world.machines["r0"].is_disk_failing = True
    for machine in world.machines.values():
        world.restart_replica(machine)
    await asyncio.sleep(10)
    if not await world._call_store(world.machines["r1"], writes=True):
        world.violations.append("no write beside one unwritable disk")
    world.end_faults()
    await world.wait_until_healthy()


# By the planted bug that it exposes: the seed, the number of replicas and the schedule.
SCHEDULES = {
    "promises checked only once": (0, 5, forget_a_promise_during_a_reseed),
    "promise does not fence": (0, 3, write_between_the_promises_and_the_seed),
    "join without a confirmation": (0, 3, join_a_cluster_that_was_replaced),
    "seed ignores a fork": (0, 3, fork_with_a_longer_unconfirmed_branch),
    "lost disk counts for no branch": (
        0,
        3,
        functools.partial(fork_with_a_longer_unconfirmed_branch, loses_disk=True),
    ),
    "damaged leader is kept": (0, 3, restart_beside_a_damaged_leader),
    "unwritable disk blocks a seed": (0, 3, restart_all_with_one_unwritable_disk),
    "superseded disk takes part": (0, 3, partition_with_a_replaced_machine),
    "incarnation is not announced": (0, 3, partition_before_the_successor_votes),
    "incarnations are not saved": (
        1,
        3,
        functools.partial(partition_with_a_replaced_machine, restarts=True),
    ),
    "old vote replaces the latest": (1, 3, restore_a_disk_beside_a_lagging_peer),
    "votes are not saved": (
        0,
        3,
        functools.partial(
            restore_a_disk_beside_a_lagging_peer, is_trusted=True, restarts_peer=True
        ),
    ),
    "seed preempts a starting seed": (10, 3, stop_the_member_between_two_cut_replicas),
}
