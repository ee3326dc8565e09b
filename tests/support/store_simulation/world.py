"""Replicas, clients, faults and checks, all drawn from one seed."""

import asyncio
import collections
import contextlib
import logging
import random

from mirabel.coordinator.consensus.interfaces import StoredCopy
from mirabel.coordinator.consensus.messages import Confirm, Poll
from mirabel.coordinator.consensus.state import Generation
from mirabel.coordinator.metadata import MetadataUnavailableError
from tests.support.protocol_simulation.event_loop import CURRENT_PROCESS, Process, VirtualTimeLoop
from tests.support.store_simulation.etcd_model import MEMBER_DEFECTS
from tests.support.store_simulation.machine import Machine

KEY = "counter"
PHASE_COUNT = 3
RESUME_TIMEOUT_S = 60.0


class World:
    """Any number of replicas and etcd members may fail, and a minority may have lost its copy.

    In a quarter of the seeds no copy is lost, and etcd instead forgets records that it has
    delivered. Both at once can leave two copies, either of which may be the confirmed one.
    """

    def __init__(self, seed, replica_count):
        self.random = random.Random(f"{seed} {replica_count}")
        self.has_second_record = seed % 2 == 1
        self.does_etcd_fork = seed % 8 >= 6
        self.machines = {f"r{index}": Machine(self, f"r{index}") for index in range(replica_count)}
        self.majority = replica_count // 2 + 1
        self.clusters, self.cut_links = {}, set()
        self.network = Process()
        self.processes = []
        self.is_faulty = False
        self.held_requests = {}  # by recipient and type: an event that releases them
        self.seeded_generation = Generation()
        self.confirmed = {}  # the counter's values by revision, as clients have seen them
        self.newest = (0, 0)  # revision, value
        self.violations, self.counts = [], collections.Counter()
        self.resume_s_max = 0.0
        self._written_values = set()

    def create_nonce(self):
        return f"{self.random.getrandbits(96):024x}"

    async def wait_for_delay(self, mean_s=0.004):
        is_long = self.is_faulty and self.random.random() < 0.03
        await asyncio.sleep(self.random.expovariate(1 / (0.7 if is_long else mean_s)))

    def is_message_lost(self):
        return self.is_faulty and self.random.random() < 0.005

    def is_connected(self, source_id, target_id, kind):
        return source_id == target_id or (source_id, target_id, kind) not in self.cut_links

    def check_exit(self, task):
        if not task.cancelled():
            self.violations.append(f"a supervisor exited with {task.exception()!r}")

    def observe_reply(self, machine, request):
        """Crash a replica just after it has answered, above all in a reseed."""
        probability = {Poll: 0.0, Confirm: 0.004}.get(type(request), 0.15)
        if self.is_faulty and self.random.random() < probability:
            self.counts[f"crash after {type(request).__name__}"] += 1
            self.random.choice([self.lose_disk, self.lose_disk, self.restart_replica])(machine)

    async def start(self):
        for machine in self.machines.values():
            machine.start()
            self.network.start_task(self._run_client(machine))
        await self.wait_until_healthy()
        self.network.start_task(self._check_disks_periodically())

    async def inject_random_faults(self):
        for _ in range(PHASE_COUNT):
            self.is_faulty = True
            for _ in range(self.random.randint(2, 10)):
                self._inject_fault()
                await asyncio.sleep(self.random.choice([0.02, 0.3, 1.5, 6]) * self.random.random())
            self.end_faults()
            await self.wait_until_healthy()
            if self.violations:
                break
        self.counts.update(writes=len(self._written_values), generations=len(self.clusters))

    def restart_replica(self, machine):
        machine.kill()
        machine.start()

    def lose_disk(self, machine, kind=None):
        machine.kill()
        lost_count = sum(item.has_lost_disk or item is machine for item in self.machines.values())
        if lost_count < self.majority and not self.does_etcd_fork:
            kind = kind or self.random.choice(["old", "old", "empty", "damaged"])
            self.counts[f"{kind} copy"] += 1
            machine.has_lost_disk = True
            machine.disk = (
                self.random.choice(machine.old_disks[-3:] + machine.old_disks[:1])
                if kind == "old"
                else StoredCopy(Generation(), None, has_history=kind == "damaged")
            )
        machine.start()

    def _inject_fault(self):
        machines = list(self.machines.values())
        machine, other = self.random.sample(machines, 2)
        kinds = ["kill", "restart", "lose disk", "lose disk", "pause", "cut link", "cut link"]
        kinds += ["isolate", "restart all", "fail disk", "damage member", "damage all members"]
        kinds += ["break cluster", *["fork"] * 4 * self.does_etcd_fork]
        kind = self.random.choice(kinds)
        self.counts[kind] += 1
        for item in machines:
            item.old_disks.append(item.disk)
        match kind:
            case "kill":
                machine.kill()
            case "restart":
                self.restart_replica(machine)
            case "lose disk":
                self.lose_disk(machine)
            case "pause" if machine.process:
                machine.process.is_stopped = True
            case "cut link":
                self.cut_links.add((machine.id, other.id, self.random.choice(["api", "etcd"])))
            case "isolate":
                for port in self.random.choice([["api"], ["etcd"], ["api", "etcd"]]):
                    self.cut_links |= {(machine.id, item.id, port) for item in machines}
                    self.cut_links |= {(item.id, machine.id, port) for item in machines}
            case "restart all":
                self.cut_links.clear()
                for item in machines:
                    self.random.choice([self.lose_disk, self.restart_replica])(item)
                if self.random.random() < 0.5:
                    machine.kill()
            case "fail disk":
                machine.is_disk_failing = True
            case "damage member" | "damage all members":
                for item in [machine] if kind == "damage member" else machines:
                    if item.log:
                        item.log.defect = self.random.choice(MEMBER_DEFECTS)
            case "break cluster":
                self.clusters[max(self.clusters)].is_broken = True
            case "fork":
                self.clusters[max(self.clusters)].forget_records(self.random.randint(1, 8))

    def end_faults(self):
        """Damage to etcd stays, since the replicas must repair it."""
        self.is_faulty = False
        self.cut_links.clear()
        for machine in self.machines.values():
            machine.is_disk_failing = False
            machine.process.resume() if machine.process else machine.start()

    async def wait_until_healthy(self):
        """Wait until every replica has joined, and has had a write confirmed."""
        loop = asyncio.get_running_loop()
        start_s, pending = loop.time(), list(self.machines.values())
        while pending and not self.violations:
            await asyncio.sleep(0.1)
            machine = pending[-1]
            if machine.supervisor.waiting_reason is None and await self._call_store(machine, True):
                pending.pop()
            if loop.time() > start_s + RESUME_TIMEOUT_S:
                reasons = [item.supervisor.waiting_reason for item in self.machines.values()]
                self.violations.append(f"no write within {RESUME_TIMEOUT_S} s: {reasons}")
        self.resume_s_max = max(self.resume_s_max, loop.time() - start_s)

    async def _run_client(self, machine):
        while True:
            await asyncio.sleep(self.random.expovariate(3))
            await self._call_store(machine, self.random.random() < 0.6)

    async def _call_store(self, machine, writes):
        if machine.process is None:
            return False
        call = machine.process.start_task(self._increment_counter(machine.supervisor.store, writes))
        await asyncio.wait([call], timeout=5)
        return call.done() and call.result()

    async def _increment_counter(self, store, writes):
        with contextlib.suppress(MetadataUnavailableError):
            newest = self.newest
            entry = await store.read_key(KEY)
            revision, value = (entry.revision, int(entry.value.split()[0])) if entry else (0, 0)
            self._record_result(revision, value, entry and entry.value, newest)
            if writes:
                newest, content = self.newest, f"{value + 1} {self.create_nonce()}".encode()
                if revision := await store.compare_and_swap(KEY, revision, content):
                    if value + 1 in self._written_values:
                        self.violations.append(f"two writes of {value + 1} have succeeded")
                    self._written_values.add(value + 1)
                    self._record_result(revision, value + 1, content, newest)
                return True
        return False

    def _record_result(self, revision, value, content, newest_at_start):
        if revision < newest_at_start[0] or value < newest_at_start[1]:
            self.violations.append(f"got {(revision, value)} after {newest_at_start}")
        if revision and self.confirmed.setdefault(revision, content) != content:
            self.violations.append(f"revision {revision} has two values")
        self.newest = max(self.newest, (revision, value))
        self._check_disks()

    async def _check_disks_periodically(self):
        while True:
            await asyncio.sleep(0.1)
            self._check_disks()

    def _check_disks(self):
        """A majority must have each confirmed write and each used promise, or be recovering."""
        write_count = promise_count = 0
        for machine in self.machines.values():
            entry = machine.disk.state and machine.disk.state.entries.get(KEY)
            write_count += (
                machine.has_lost_disk or (entry.revision if entry else 0) >= self.newest[0]
            )
            promise_count += machine.has_lost_disk or machine.disk.promise >= self.seeded_generation
        if write_count < self.majority:
            self.violations.append(f"revision {self.newest[0]} is on {write_count} disks")
        if promise_count < self.majority:
            self.violations.append(f"a seeded generation has {promise_count} promises")


def run_seed(seed, replica_count, schedule=World.inject_random_faults):
    """Return the `World` after its run. It has the violations and the counts."""

    async def run_world():
        CURRENT_PROCESS.set(None)  # the loop replaces an empty context with the caller's
        await world.start()
        await schedule(world)
        violations = world.violations[:3]
        for machine in world.machines.values():
            machine.is_disk_failing = False
        for process in world.processes:
            process.resume()
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        world.violations = violations

    world = World(seed, replica_count)
    logging.disable()
    try:
        with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
            runner.run(run_world())
    finally:
        logging.disable(logging.NOTSET)
    return world
