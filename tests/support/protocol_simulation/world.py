"""One simulated run: a phase with faults, then a healthy one in which the fleet must converge."""

import asyncio
import contextlib
import logging
from collections import Counter
from random import Random
from unittest import mock

from mirabel.common.files import compute_digest
from mirabel.coordinator.fleet.access import AccessControl, get_generation_key
from mirabel.coordinator.fleet.box_commands import BoxCommands
from mirabel.coordinator.fleet.registry import BoxRegistry
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.protocol import archive, history
from mirabel.coordinator.protocol.messages import UnavailableError, UploadEntry
from mirabel.coordinator.protocol.replica import UploadRefusedError
from mirabel.coordinator.rounds.commands import NO_PRECONDITION
from mirabel.coordinator.storage import blobs
from tests.support.protocol_simulation.checker import Checker, require
from tests.support.protocol_simulation.event_loop import Process, VirtualTimeLoop
from tests.support.protocol_simulation.faults import FAULT_KINDS, inject_fault
from tests.support.protocol_simulation.machine import (
    CALL_TIMEOUT_S,
    ROUND_PERIOD_S,
    Machine,
    SimulatedMetadata,
)

BOX_COUNT = 4
BURST_STEP_COUNT = 30
FAULT_PHASE_S = 6.0
SETTLING_S = 3.5  # every pause, partition and restart of the faulty phase has then ended
HEALING_TIMEOUT_S = 60.0


class World:
    """A step is one disk operation, or the departure or arrival of one request or reply.

    With `single_fault`, a pair of a step's index and a fault kind, only that fault is injected,
    between the bootstrap and the first commit.
    Otherwise the seed chooses the default `fault_kinds`, their rate, and how uneven the delays are.
    Each message with `slow_label` takes up to half a round longer.
    """

    def __init__(self, seed, replica_count, fault_kinds=None, slow_label=None, single_fault=None):
        self.random = random = Random(seed)
        self._single_fault = single_fault
        self._slow_label = slow_label
        # Blobs then stay on a bare majority, so that a recovery's mistake loses one.
        self.has_sparse_copies = "successive_empty_disks" in (fault_kinds or ()) or seed % 3 == 0
        self.has_slow_gate, self._has_floods = seed % 5 == 4, seed % 7 == 6
        self._fault_kinds = random.sample(FAULT_KINDS, random.randint(1, 4))
        self._fault_kinds = fault_kinds or self._fault_kinds
        self._fault_probability = 0 if single_fault else random.choice([0.002, 0.006, 0.02])
        self._burst_factor = random.choice([1, 8])
        self._burst_end = 0
        self._slow_probability = 0 if single_fault else random.choice([0.0, 0.03, 0.1])
        self.restart_delay_max_s = random.choice([0.01, 0.1, 1.0])
        replica_ids = [f"coordinator-{index}" for index in range(replica_count)]
        self.machines = {replica_id: Machine(self, replica_id) for replica_id in replica_ids}
        self.checker = Checker(list(self.machines.values()))
        self.metadata_entries = {}
        self.outside = Process()  # boxes, the network and the metadata store
        self.processes = []
        self.is_faulty = True
        self.is_finished = False
        self.steps = []
        self.fault_counts = Counter()
        self._tasks = []
        self._healed_time_s = float("inf")
        self._checks_accepted = not single_fault and seed % 4 == 0  # it doubles a run's length

    def run(self):
        """Raise `ViolationError`, or whatever the product's code raised unexpectedly."""
        loop = VirtualTimeLoop(self.draw_delay)
        logging.disable(logging.ERROR)
        try:
            linger_s = None if self.has_sparse_copies else archive.STORE_LINGER_S
            with (
                mock.patch.object(history, "PACKED_MANIFEST_COUNT", 2),
                mock.patch.object(blobs, "VERIFIED_BYTES_MAX", 1),
                mock.patch.object(archive, "STORE_LINGER_S", linger_s),
            ):
                loop.run_until_complete(self._run_phases())
        finally:
            self._cancel_tasks(loop)
            loop.close()
            logging.disable(logging.NOTSET)
        return self

    def draw_delay(self):
        is_slow = self.is_faulty and self.random.random() < self._slow_probability
        return self.random.uniform(0, 0.5 if is_slow else 0.004)

    def reach_step(self, machine, label):
        """Perhaps inject a fault. Return whether the step's message or write fails."""
        if not self.is_faulty:
            return False
        self.steps.append((machine.id, label))
        if self._single_fault and self._single_fault[0] == len(self.steps) - 1:
            return inject_fault(self, machine, self._single_fault[1])
        # Faults come in bursts, because most protocol bugs need two of them close together.
        in_burst = len(self.steps) < self._burst_end
        if self.random.random() < self._fault_probability * (self._burst_factor if in_burst else 1):
            if not in_burst:
                self._burst_end = len(self.steps) + BURST_STEP_COUNT
            return inject_fault(self, machine, self.random.choice(self._fault_kinds))
        return False

    def watch_task(self, task):
        self._tasks.append(task)

    def start_outside(self, coroutine):
        self.watch_task(self.outside.start_task(coroutine))

    def get_flood_closer(self, round_number):
        return [*self.machines][round_number % len(self.machines)] if self._has_floods else None

    async def call_replica(self, sender, receiver, label, handle_request):
        async def run_handler():
            if receiver.process is None:
                raise UnavailableError(f"{receiver.id} refused the connection")
            return await receiver.process.start_task(handle_request(receiver.replica))

        return await self.exchange_messages(sender, receiver, label, run_handler)

    async def exchange_messages(self, sender, receiver, label, handle_request):
        """Send a request and wait for its reply. `None` stands for a box or the metadata store."""
        reply = asyncio.get_running_loop().create_future()

        async def carry_message(source, destination, kind):
            is_lost = source is not None and self.reach_step(source, f"send {label} {kind}")
            await asyncio.sleep(self.draw_delay())
            if self.is_faulty and f"{label} {kind}" == self._slow_label:
                await asyncio.sleep(self.random.uniform(0, ROUND_PERIOD_S / 2))
            if destination is not None:
                is_lost |= self.reach_step(destination, f"receive {label} {kind}")
            return not (is_lost or any(end and end.is_isolated for end in (source, destination)))

        async def carry_exchange():
            if await carry_message(sender, receiver, "request"):
                try:
                    outcome = (reply.set_result, await handle_request())
                except (UnavailableError, UploadRefusedError) as error:
                    outcome = (reply.set_exception, error)
                if await carry_message(receiver, sender, "reply") and not reply.done():
                    outcome[0](outcome[1])

        self.start_outside(carry_exchange())
        try:
            async with asyncio.timeout(CALL_TIMEOUT_S):
                return await reply
        except TimeoutError:
            raise UnavailableError(f"{label} timed out") from None

    async def _run_phases(self):
        for machine in self.machines.values():
            machine.start_process()
        for index in range(BOX_COUNT):
            self.start_outside(self._run_box(f"box-{index}"))
        loop = asyncio.get_running_loop()
        if not self._single_fault:
            self.start_outside(self._revoke_boxes())
        if self._single_fault:
            await self._wait_until(lambda: self._has_commit_after(0), "the first round commits")
        else:
            await self._wait_until(lambda: loop.time() >= FAULT_PHASE_S, "time passes")
        self.is_faulty = False
        for process in self.processes:
            process.has_hung_threads = False
        self._healed_time_s = loop.time() + SETTLING_S
        healed_round = self.checker.head.round if self.checker.head else 0
        await self._wait_until(lambda: self._has_commit_after(healed_round), "a round commits")
        if self._checks_accepted:
            await self._wait_until(lambda: self.checker.accepted, "an update is accepted")
            healed_round = self.checker.head.round - 1
            await self._wait_until(lambda: self._has_commit_after(healed_round), "a round commits")
        self.is_finished = True
        await self._wait_until(self.checker.has_converged, "the replicas store the same blobs")

    def _has_commit_after(self, round_number):
        manifests = self.checker.manifests
        return any(number > round_number and item.updates for number, item in manifests.items())

    async def _wait_until(self, condition, description):
        for _ in range(int(HEALING_TIMEOUT_S / 0.25)):
            await asyncio.sleep(0.25)
            for task in self._tasks:
                if task.done():
                    task.result()
            self._tasks = [task for task in self._tasks if not task.done()]
            self.random.choice(list(self.machines.values())).take_snapshot()
            if condition():
                return
        require(False, f"liveness: it never happened that {description}")

    async def _revoke_boxes(self):
        """The box then gets the new credential, as after an `enroll`."""
        metadata = SimulatedMetadata(self, None)
        commands = BoxCommands(metadata, AccessControl(b"secret", metadata), BoxRegistry(metadata))
        while True:
            await asyncio.sleep(self.random.uniform(0, 2 * ROUND_PERIOD_S))
            if not self.is_faulty:
                return
            with contextlib.suppress(MetadataUnavailableError):
                box_id = f"box-{self.random.randrange(BOX_COUNT)}"
                await commands.revoke_box(box_id, NO_PRECONDITION)

    async def _run_box(self, box_id):
        """Upload in every round, to several replicas at once, and again after the round."""
        entry, payload, base_version = None, b"", 0
        while not self.is_finished:
            await asyncio.sleep(self.random.uniform(0, ROUND_PERIOD_S / 2))
            head = self.checker.head
            if head is None:
                continue
            stored = self.metadata_entries.get(get_generation_key("box", box_id))
            generation = int(stored.value) if stored else 0
            if entry is not None and head.round > entry.round:  # for its receipt, or too late
                self.start_outside(self._send_upload(entry, payload, base_version))
            is_wiped = self.is_faulty and self.random.random() < 0.1
            if (
                entry is None
                or (head.round, generation) != (entry.round, entry.generation)
                or is_wiped
            ):
                payload, base_version = self.random.randbytes(16), head.current.version
                digest = compute_digest(payload)
                summary = bytes([1 + payload[0] % 3])
                entry = UploadEntry(head.round, box_id, digest, len(payload), summary, generation)
                self.checker.entries[digest] = entry
            elif self.random.random() < 0.5:
                continue
            self.start_outside(self._send_upload(entry, payload, base_version))

    async def _send_upload(self, entry, payload, base_version):
        async def handle_upload(replica):
            """Return whether a receipt is due."""
            if replica.waiting_reason is not None:
                raise UnavailableError(replica.waiting_reason)
            if not await replica.check_upload(
                entry.round, entry.box_id, entry.digest, base_version
            ):
                return True
            try:
                await replica.uploads.add_upload(entry, payload)
            except OSError as error:
                raise UnavailableError(str(error)) from None
            await replica.sync.forward_upload(entry, payload)
            return False

        machine = self.random.choice(list(self.machines.values()))
        is_healed = asyncio.get_running_loop().time() > self._healed_time_s
        try:
            has_receipt = await self.call_replica(None, machine, "upload", handle_upload)
        except UnavailableError:
            return
        except UploadRefusedError:
            self.checker.observe_refusal(entry)
            return
        if has_receipt:
            self.checker.observe_receipt(entry.round, entry.box_id, payload)
        else:
            self.checker.observe_acceptance(entry, is_healed)

    def _cancel_tasks(self, loop):
        """Unwind every task, including those of killed processes. Nothing is checked any more."""
        self.is_faulty = False
        loop.set_exception_handler(lambda *_: None)

        async def cancel_tasks():
            for process in self.processes:
                process.resume()
            while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)

        loop.run_until_complete(cancel_tasks())
