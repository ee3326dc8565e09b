"""The store's protocol in the seeded simulation. The benchmark `simulate_store` runs more."""

import asyncio
import functools
import random

import msgspec
import pytest
from msgspec.structs import replace

from mirabel.coordinator.consensus.acceptor import Acceptor
from mirabel.coordinator.consensus.messages import Install, Join, PeerError, Prepare, Status
from mirabel.coordinator.consensus.state import Generation, Transaction, create_seed, encode_record
from mirabel.coordinator.metadata import Entry
from tests.support.store_simulation.planted_bugs import PLANTED_BUGS, plant_bug
from tests.support.store_simulation.schedules import SCHEDULES, partition_with_a_replaced_machine
from tests.support.store_simulation.world import World, run_seed

# By planted bug: the seed and the number of replicas that expose it, if (0, 3) does not.
EXPOSING_CASES = SCHEDULES | {
    "vote before recovery": (25, 5),
    "vote without comparing digests": (15, 3),
    "every disk counts as current": (74, 3),
    "record checksum unchecked": (64, 3),
    "promise before the save": (3, 3),
    "seed by any majority": (8, 3),
    "seed from the shortest copy": (0, 5),
    "seed from an earlier generation": (1, 3),
}


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("seed", range(8))
def test_random_faults_lose_no_confirmed_write_and_writes_resume(seed, replica_count):
    world = run_seed(seed, replica_count)
    assert world.violations == []
    assert world.counts["writes"] > 5


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("seed", range(4))
def test_two_machines_with_one_id_lose_no_confirmed_write(seed, replica_count):
    world = run_seed(seed, replica_count, World.inject_replacements)
    assert world.violations == []
    assert world.counts["writes"] > 5


@pytest.mark.parametrize("seed", [0, 1])
def test_replaced_machine_is_refused_although_its_successor_has_a_clone_of_its_disk(seed):
    schedule = functools.partial(partition_with_a_replaced_machine, disk_kind="cloned")
    assert run_seed(seed, 3, schedule).violations == []


def test_fork_beside_a_lost_disk_whose_votes_nobody_remembers_waits_for_a_restore(monkeypatch):
    monkeypatch.setattr(Acceptor, "observe_vote", lambda *_: None)
    [violation] = run_seed(*SCHEDULES["lost disk counts for no branch"]).violations
    assert violation.startswith("no write within") and "so restore a backup" in violation


@pytest.mark.parametrize("catch_up_s", [0, 40])
def test_replica_joins_although_the_copy_takes_longer_than_the_first_timeout(catch_up_s):
    async def restart_behind_slow_link(world):
        machine = world.machines["r0"]
        send_request = machine.send_request

        async def send_slowly(peer_id, request, reply_type, timeout_s):
            reply = await send_request(peer_id, request, reply_type, timeout_s)
            transfer_s = 12 if isinstance(request, Join) else 0
            await asyncio.sleep(min(transfer_s, timeout_s))
            if transfer_s > timeout_s:
                raise PeerError(f"no reply within {timeout_s} s")
            return reply

        machine.send_request = send_slowly
        world.restart_replica(machine)
        run_member = machine.log.run_member

        async def run_slow_member(*arguments):
            await asyncio.sleep(catch_up_s)
            async for item in run_member(*arguments):
                yield item

        machine.log.run_member = run_slow_member
        await asyncio.sleep(catch_up_s)
        await world.wait_until_healthy()

    assert run_seed(0, 3, restart_behind_slow_link).violations == []


def test_a_seed_repeats_exactly():
    assert run_seed(2, 3).confirmed == run_seed(2, 3).confirmed


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_planted_bug_is_found(name):
    """After a change of the protocol, `simulate_store --planted-bugs` finds new seeds."""
    case = EXPOSING_CASES.get(name, (0, 3))
    assert run_seed(*case).violations == []
    with plant_bug(name):
        assert run_seed(*case).violations


@pytest.mark.parametrize("has_old_peers", [False, True])
def test_reseed_sends_only_the_entries_that_a_copy_lacks(has_old_peers):
    """The store would take 48 s at 400 kbit/s. A release before 0.8.0 still gets all of it."""
    sizes = []

    def limit_link(machine):
        send_request = machine.send_request

        async def send_slowly(peer_id, request, reply_type, timeout_s):
            if has_old_peers and isinstance(request, Prepare):
                request = replace(request, known_revision=None)
            reply = await send_request(peer_id, request, reply_type, timeout_s)
            if isinstance(request, Prepare) or reply_type is Status:
                sizes.append(len(msgspec.msgpack.encode((request, reply))))
                transfer_s = 0 if has_old_peers else sizes[-1] / 50_000
                await asyncio.sleep(min(transfer_s, timeout_s))
                if transfer_s > timeout_s:
                    raise PeerError(f"no reply within {timeout_s} s")
            if has_old_peers and isinstance(request, Install):
                assert request.entries_digest is None
            return reply

        machine.send_request = send_slowly

    async def restart_all(world):
        store = world.machines["r0"].supervisor.store
        assert await store.compare_and_swap("large", 0, bytes(2_400_000))
        await asyncio.sleep(1)
        for machine in world.machines.values():
            limit_link(machine)
            world.restart_replica(machine)
        await world.wait_until_healthy()
        for machine in world.machines.values():
            assert len((await machine.supervisor.store.read_key("large")).value) == 2_400_000

    assert run_seed(0, 3, restart_all).violations == []
    assert (max(sizes) > 2_400_000) == has_old_peers


@pytest.mark.parametrize("seed", range(20))
def test_partial_state_is_completed_exactly_or_not_at_all(seed):
    def write_keys(state, count):
        for _ in range(count):
            key = str(generator.randrange(8))
            revision = state.entries.get(key, Entry(b"", 0)).revision
            entries = {key: Entry(generator.randbytes(4), revision)}
            state.apply_record(encode_record(Transaction("", entries)))
        return state

    generator = random.Random(seed)
    shared = write_keys(create_seed(Generation(), None), generator.randrange(20))
    full = write_keys(shared.clone_state(), generator.randrange(5))
    digest, fork = full.compute_entries_digest(), write_keys(shared.clone_state(), 3)
    assert full.omit_entries(shared.revision).complete_entries(shared, digest) == full
    assert full.omit_entries(fork.revision).complete_entries(fork, digest) in (None, full)
