"""The store's protocol in the seeded simulation. The benchmark `simulate_store` runs more."""

import asyncio
import functools

import pytest

from mirabel.coordinator.consensus.acceptor import Acceptor
from mirabel.coordinator.consensus.messages import Join, PeerError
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
