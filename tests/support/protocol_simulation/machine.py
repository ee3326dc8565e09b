"""One simulated coordinator: its disks, its process, and its connections to the rest."""

import asyncio
import contextlib

from mirabel.common.files import compute_digest
from mirabel.coordinator.fleet.access import AccessControl
from mirabel.coordinator.metadata import Entry, MetadataUnavailableError
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.operations import UnknownVersionError
from mirabel.coordinator.protocol.records import HEAD_KEY
from mirabel.coordinator.protocol.replica import Environment, Replica, ReplicaSettings
from mirabel.coordinator.rounds.commands import CommandRefusedError
from tests.support.protocol_simulation.aggregator import ListingAggregator
from tests.support.protocol_simulation.disk import SimulatedDisk
from tests.support.protocol_simulation.event_loop import Process

ROUND_PERIOD_S = 1.0
CALL_TIMEOUT_S = 2.0


class Machine:
    def __init__(self, world, replica_id):
        self._world = world
        self.id = replica_id
        self.spool_disk = SimulatedDisk(world.random, self._reach_disk_step)
        self.blob_disk = SimulatedDisk(world.random, self._reach_disk_step)
        self.spooled_digests = set()  # in any boot
        self.snapshots = [{}]
        self.has_lost_data = False  # and has not recovered since
        self.trusts_disk = False  # at the next boot
        self.is_isolated = False
        self.process = None
        self.replica = self.access = None

    def mark_data_lost(self):
        self.has_lost_data, self.trusts_disk = True, False

    def start_process(self):
        world = self._world
        settings = ReplicaSettings(
            own_id=self.id,
            replica_ids=tuple(world.machines),
            round_period_s=ROUND_PERIOD_S,
            start_frozen=False,
            initial_model=b"version 1",
            manifest_retention_s=1000.0,
        )
        metadata = SimulatedMetadata(world, self)
        self.access = AccessControl(b"secret", metadata)
        self.spool_disk.replace_contents({})
        environment = Environment(
            write_payload=self._write_payload,
            generations=self.access,
            blob_disk=self.blob_disk,
            peers=SimulatedPeers(world, self),
            metadata=metadata,
            aggregator=ListingAggregator(world.random, world.has_slow_gate),
            get_unix_time=asyncio.get_running_loop().time,
            list_absences=lambda *_: ({}, {}),
            count_boxes_by_variant=dict,
            get_flood_closer=lambda entry: world.get_flood_closer(entry.round),
        )
        self.process, self.replica = Process(), Replica(settings, environment)
        world.processes.append(self.process)
        world.watch_task(self.process.start_task(self._run_replica(self.replica)))

    def kill_process(self, loses_power):
        self.process.is_stopped = True
        self.process = self.replica = None
        if loses_power:
            self.blob_disk.lose_power()

    def take_snapshot(self):
        self.snapshots.append(dict(self.blob_disk.durable))

    def restore_snapshot(self, snapshot):
        self.blob_disk.replace_contents(snapshot)
        self.mark_data_lost()

    def _write_payload(self, payload):
        file = self.spool_disk.write_payload(payload)
        self.spooled_digests.add(compute_digest(payload))
        return file

    def _reach_disk_step(self, label):
        is_failed = self._world.reach_step(self, f"disk {label}")
        return is_failed or self.process is None

    async def _run_replica(self, replica):
        await replica.load_files()
        await replica.join_fleet(lambda: self.trusts_disk, self._mark_recovered)
        catch_up = replica.archive.catch_up

        async def catch_up_unless_sparse(head):
            if not (self._world.has_sparse_copies and self._world.is_faulty):
                await catch_up(head)

        replica.archive.catch_up = catch_up_unless_sparse
        self._world.watch_task(asyncio.create_task(replica.follow_head()))
        self._world.watch_task(asyncio.create_task(self.access.refresh_periodically()))
        while True:
            with contextlib.suppress(UnavailableError, UnknownVersionError, CommandRefusedError):
                await self._act_as_leader(replica)

    def _mark_recovered(self):
        self.has_lost_data = self.trusts_disk = False
        self._world.checker.check_state()

    async def _act_as_leader(self, replica):
        """Every replica believes that it leads, and acts on its own view, however stale."""
        random, world = self._world.random, self._world
        head = replica.view.get_head()
        await asyncio.sleep(random.uniform(0, ROUND_PERIOD_S * len(world.machines)))
        choice = random.random() if world.is_faulty else 1.0
        if world.is_finished:
            return
        operations = replica.operations
        if choice < 0.05:
            await operations.roll_back(random.randint(1, head.current.version))
        elif choice < 0.1:
            await operations.publish_model(
                random.randbytes(8), random.choice([None, "depot=north"])
            )
        elif choice < 0.13:
            await operations.promote_canary()
        elif choice < 0.15:
            await operations.replace_gate_data(random.randbytes(8))
        elif choice < 0.2 or head.frozen:
            await operations.set_frozen(not head.frozen)
        else:
            head = replica.view.get_head()
            if world.has_slow_gate:
                await replica.rounds.prepare_stable_step(head)
                await asyncio.sleep(random.uniform(0, ROUND_PERIOD_S / 2))
            # With no fault, a close must count whatever had been accepted when it began.
            world.checker.observe_close(head)
            await replica.rounds.close_round(head, ROUND_PERIOD_S)


class SimulatedPeers:
    def __init__(self, world, machine):
        self._world = world
        self._machine = machine

    def is_responsive(self, replica_id):
        is_running = self._world.machines[replica_id].process is not None
        return is_running != (self._world.is_faulty and self._world.random.random() < 0.2)

    async def call(self, replica_id, request, payload=b""):
        return await self._world.call_replica(
            self._machine,
            self._world.machines[replica_id],
            type(request).__name__,
            lambda replica: replica.acceptor.handle_request(request, payload),
        )


class SimulatedMetadata:
    """A linearizable store. A request may take effect long after its caller gave up or died."""

    def __init__(self, world, machine):
        self._world = world
        self._machine = machine
        self._entries = world.metadata_entries

    async def read_key(self, key):
        return await self._send_request("read", lambda: self._entries.get(key))

    async def read_prefix(self, prefix, after_revision=0):
        return await self._send_request(
            "read",
            lambda: {
                key: item
                for key, item in self._entries.items()
                if key.startswith(prefix) and item.revision > after_revision
            },
        )

    async def compare_and_swap(self, key, expected_revision, value):
        return await self.swap_entries({key: Entry(value, expected_revision)})

    async def swap_entries(self, entries):
        def swap_values():
            stored = self._entries
            if any(stored.get(k, Entry(b"", 0)).revision != v.revision for k, v in entries.items()):
                return None
            revision = 1 + max((item.revision for item in stored.values()), default=0)
            stored.update({key: Entry(item.value, revision) for key, item in entries.items()})
            if HEAD_KEY in entries:
                self._world.checker.observe_head(entries[HEAD_KEY].value, stored)
            return revision

        return await self._send_request("swap", swap_values)

    async def _send_request(self, label, apply_request):
        async def handle_request():
            return apply_request()

        try:
            return await self._world.exchange_messages(self._machine, None, label, handle_request)
        except UnavailableError as error:
            raise MetadataUnavailableError(str(error)) from None
