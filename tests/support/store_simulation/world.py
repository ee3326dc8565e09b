"""Replicas, clients, faults and checks, all drawn from one seed."""

import asyncio
import collections
import contextlib
import itertools
import logging
import random

from mirabel.common.errors import OperationError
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
        self.former_machines = []  # replaced ones: they send requests, and receive none
        self._replaced_ids = set()  # these count as lost disks until the next healthy fleet
        self.majority = replica_count // 2 + 1
        self.clusters, self.cut_links = {}, set()
        self.network = Process()
        self.processes = []
        self.is_faulty = False
        self.is_cut_refused = False  # a request on a cut link then fails at once
        self.member_start_s = 0.0  # added to the random time that a member takes to start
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

    def list_machines(self):
        return [*self.machines.values(), *self.former_machines]

    def check_exit(self, machine, supervisor, task):
        if task.cancelled():
            return
        if isinstance(task.exception(), OperationError) and machine.id in self._replaced_ids:
            self.network.start_task(self._restart_after_exit(machine, supervisor))
        else:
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

    async def inject_replacements(self):
        """A machine is replaced while it runs. Partitions and other faults follow."""
        for _ in range(PHASE_COUNT):
            machine = self.random.choice(list(self.machines.values()))
            self.replace_machine(machine, self.random.choice(["empty", "cloned"]))
            await asyncio.sleep(self.random.choice([0.1, 1, 4]) * self.random.random())
            self.is_faulty = True
            for _ in range(self.random.randint(2, 6)):
                machines = self.list_machines()
                self.partition_network(self.random.sample(machines, len(machines) // 2))
                for item in self.random.sample(machines, self.random.choice([0, 1, len(machines)])):
                    self.restart_replica(item)
                if self.random.random() < 0.3:
                    self._inject_fault()
                await asyncio.sleep(self.random.choice([0.3, 3, 15]) * self.random.random())
            machine.kill()
            self.former_machines.clear()
            self.end_faults()
            await self.wait_until_healthy()
            self._replaced_ids.clear()
            if self.violations:
                break
        self.counts.update(writes=len(self._written_values), generations=len(self.clusters))

    def replace_machine(self, machine, disk_kind="empty"):
        """Cut `machine` off, and return a new one that has its id and its address."""
        self.counts[f"{disk_kind} replacement"] += 1
        successor = Machine(self, machine.id, f"{machine.name}+")
        successor.has_lost_disk = True
        successor.disk = machine.disk if disk_kind == "cloned" else StoredCopy(Generation(), None)
        self.machines[machine.id] = successor
        self.former_machines.append(machine)
        self._replaced_ids.add(machine.id)
        self.partition_network([machine])
        successor.start()
        self.network.start_task(self._run_client(successor))
        return successor

    def partition_network(self, side):
        self.cut_links = {
            (source.name, target.name, port)
            for source, target in itertools.permutations(self.list_machines(), 2)
            if (source in side) != (target in side)
            for port in ("api", "etcd")
        }

    async def _restart_after_exit(self, machine, supervisor):
        if machine.supervisor is supervisor:
            self.counts["exit"] += 1
            self.restart_replica(machine)

    def restart_replica(self, machine):
        machine.kill()
        machine.start()

    def lose_disk(self, machine, kind=None):
        machine.kill()
        lost_ids = {key for key, item in self.machines.items() if item.has_lost_disk}
        if (
            len(lost_ids | self._replaced_ids | {machine.id}) < self.majority
            and not self.does_etcd_fork
        ):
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
                self.cut_links.add((machine.name, other.name, self.random.choice(["api", "etcd"])))
            case "isolate":
                for port in self.random.choice([["api"], ["etcd"], ["api", "etcd"]]):
                    self.cut_links |= {(machine.name, item.name, port) for item in machines}
                    self.cut_links |= {(item.name, machine.name, port) for item in machines}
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
            if entry and not entry.value.split()[0].isdigit():
                self.violations.append(f"read {entry.value}, which no client has written")
                return False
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
            # A replaced machine may take its id back, and its successor's disk is then an old one.
            is_lost = machine.has_lost_disk or machine.id in self._replaced_ids
            entry = machine.disk.state and machine.disk.state.entries.get(KEY)
            write_count += is_lost or (entry.revision if entry else 0) >= self.newest[0]
            promise_count += is_lost or machine.disk.promise >= self.seeded_generation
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
        for machine in world.list_machines():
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
