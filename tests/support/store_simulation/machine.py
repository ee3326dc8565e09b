"""One simulated replica: the product's `Supervisor` on a simulated disk and network."""

import asyncio

import msgspec

from mirabel.coordinator.consensus.interfaces import Environment, StoredCopy
from mirabel.coordinator.consensus.messages import PeerError, Request
from mirabel.coordinator.consensus.state import Generation
from mirabel.coordinator.consensus.supervisor import Supervisor
from mirabel.coordinator.metadata import MetadataUnavailableError
from tests.support.protocol_simulation.event_loop import Process
from tests.support.store_simulation.etcd_model import ModelLog

NEW_DISK = StoredCopy(Generation(), None, may_bootstrap=True)


class Machine:
    """It is also its process's `CopyStorage` and `Peers`. `disk` is replaced, never changed."""

    def __init__(self, world, machine_id, name=None):
        self._world, self.id = world, machine_id
        self.name = name or machine_id  # in `cut_links`; two machines can have one id
        self.disk = NEW_DISK
        self.old_disks = [NEW_DISK]
        self.has_lost_disk = False  # until it has saved a state from its peers
        self.is_record_restored = False  # the second record then proves a lost disk too
        self.is_disk_failing = False
        self.process = self.supervisor = self.log = None

    def start(self):
        world = self._world
        self.process = Process()
        world.processes.append(self.process)
        self.log = ModelLog(world, self)
        peer_ids = tuple(key for key in world.machines if key != self.id)
        self.supervisor = Supervisor(
            Environment(self.id, peer_ids, self.id, 1.0, self, self.log, self, world.create_nonce)
        )
        supervisor, task = self.supervisor, self.process.start_task(self.supervisor.run())
        task.add_done_callback(lambda _: world.check_exit(self, supervisor, task))

    def kill(self):
        if self.process is not None:
            self.process.is_stopped = True
        self.process = self.supervisor = self.log = None

    async def load_copy(self):
        await self._world.wait_for_delay()
        disk, has_record = self.disk, self._world.has_second_record
        is_proven = not self.has_lost_disk or self.is_record_restored
        return disk._replace(
            state=disk.state and disk.state.clone_state(),
            is_current=has_record and is_proven,
            is_old=has_record and not is_proven,
            has_history=disk.has_history or (has_record and bool(self._world.confirmed)),
        )

    async def replace_copy(self, promise, state, memory):
        acceptor = self.supervisor.acceptor
        await self._write_disk(self.disk._replace(promise=promise, state=state, memory=memory))
        if state is not None and state.generation == promise:
            self._world.seeded_generation = max(self._world.seeded_generation, promise)
            self.disk = self.disk._replace(may_bootstrap=False)
            self.has_lost_disk &= (
                self.supervisor is None or self.supervisor.acceptor is not acceptor
            )

    async def append_records(self, records, memory):
        state = self.disk.state.clone_state()
        for record in records:
            state.apply_record(record)
        await self._write_disk(self.disk._replace(state=state, memory=memory))

    async def mark_incomplete(self):
        await self._world.wait_for_delay()

    async def _write_disk(self, disk):
        await self._world.wait_for_delay(0.01)
        if self.is_disk_failing:
            raise OSError("no space left on device")
        self.disk = disk
        await self._world.wait_for_delay()

    async def send_request(self, peer_id, request, reply_type, timeout_s):
        world, reply = self._world, asyncio.get_running_loop().create_future()
        content = msgspec.msgpack.encode(request)
        for _ in range(1 + world.is_message_lost()):  # as often, it is duplicated
            world.network.start_task(self._deliver_request(world.machines[peer_id], content, reply))
        try:
            async with asyncio.timeout(timeout_s):
                outcome = await reply
        except TimeoutError:
            raise PeerError(f"no reply within {timeout_s} s") from None
        if isinstance(outcome, str):
            raise PeerError(outcome)
        return msgspec.msgpack.decode(outcome, type=reply_type)

    async def _deliver_request(self, peer, content, reply):
        """A request can arrive after its timeout, and at a later process of the peer."""
        world = self._world
        await world.wait_for_delay()
        if world.is_message_lost() or not world.is_connected(self.name, peer.name, "api"):
            if world.is_cut_refused and not reply.done():
                reply.set_result("no route to host")
            return
        outcome, request = "connection refused", msgspec.msgpack.decode(content, type=Request)
        if release := world.held_requests.get((peer.id, type(request))):
            await release.wait()
        if peer.process is not None:
            outcome = await peer.process.start_task(
                peer._answer_request(peer.supervisor, self.id, request)
            )
            world.observe_reply(peer, request)
        await world.wait_for_delay()
        if not (world.is_message_lost() or reply.done()):
            reply.set_result(outcome)

    async def _answer_request(self, supervisor, sender_id, request):
        try:
            return msgspec.msgpack.encode(await supervisor.handle_request(sender_id, request))
        except (PeerError, MetadataUnavailableError, OSError) as error:
            return str(error)
        except Exception as error:
            self._world.violations.append(f"{self.id} raised {error!r}")
            return str(error)
