"""The fault schedule: one sequence for the coordinators, one for the boxes, one for a trainer."""

import asyncio
import itertools
import random
import time
from collections.abc import Awaitable, Callable
from functools import partial

import safetensors
import safetensors.numpy

from tools.promise_check import model
from tools.promise_check.cluster import (
    ROUND_PERIOD_S,
    Cluster,
    RecoveryError,
    has_exited,
    replace_directory,
    wait_until,
)
from tools.promise_check.damage import BOX_FILES, REPLICA_FILES, damage_files
from tools.promise_check.fleet_client import FleetClient
from tools.promise_check.history import Fault
from tools.promise_check.model import UPLOADER_IDS

# This box gets only trainer faults, in pairs of slots in random order, which tests P5.
ISOLATION_BOX_ID = "box-0000"
ISOLATION_SLOT_S = 1.0
CANARY_BOX_ID = "box-0001"
_CANARY_TAG = "group=canary"
_DISKS = ("kept", "empty", "old")
_API_ROLES = ("main", "worker")  # every process of a replica but its etcd member


class FaultSchedule:
    def __init__(
        self, cluster: Cluster, client: FleetClient, seed: int, keeps_box_disks: bool
    ) -> None:
        self._cluster, self._client = cluster, client
        self._random = random.Random(seed)
        self._replica_ids = cluster.list_node_ids("coordinator")
        self._minority_count = len(self._replica_ids) // 2
        self._box_ids = [item for item in cluster.list_node_ids("box") if item != ISOLATION_BOX_ID]
        self._box_disks = ("kept",) * len(_DISKS) if keeps_box_disks else _DISKS
        self._box_fault_kinds = ("kill", "kill", "terminate", "pause", "trainer", "agent")
        self._box_lock, self._trainer_lock = asyncio.Lock(), asyncio.Lock()
        self._box_files = itertools.cycle(self._random.sample(BOX_FILES, len(BOX_FILES)))

    def list_steps(self) -> dict:
        """Return the coordinator faults by name. None exceeds what docs/replicas.md tolerates."""
        steps = {
            "kill the leader": partial(self._restart_replicas, 1, "kept"),
            "terminate the leader": partial(self._restart_replicas, 1, "kept", "terminate"),
            "pause the leader": partial(self._pause_replicas, 1),
            "kill every replica, and boot a box": self._restart_every_replica,
            "freeze, kill the leader, resume": self._freeze_and_resume,
            "roll back while the leader is killed": self._roll_back,
            "revoke and enroll": self._revoke_uploader,
            "kill every node, and resume `up`": partial(self._restart_cluster, "kill"),
        }
        if count := self._minority_count:
            steps |= {
                "wipe a minority": partial(self._restart_replicas, count, "empty"),
                "give a minority old disks": partial(self._restart_replicas, count, "old"),
                "wipe every replica in turn": self._wipe_in_turn,
                "pause a majority": partial(self._pause_replicas, count + 1),
                "pause the leader but not its etcd": partial(self._pause_replicas, 1, *_API_ROLES),
                "pause the leader's etcd": partial(self._pause_replicas, 1, "etcd"),
                "wipe a minority after a pause": self._wipe_after_pause,
                "send commands to a paused replica": self._send_commands_to_paused_replica,
            }
            for kind, pattern in REPLICA_FILES.items():
                steps[f"damage {kind}, with a peer down"] = partial(self._damage_holder, pattern)
                steps[f"damage {kind}, cut off"] = partial(self._damage_and_cut_off, pattern)
        return steps

    def list_common_steps(self) -> dict:
        """Return what every stage runs: the operator's procedures, a split and worker faults."""
        steps = {
            "publish while the leader is killed": self._publish,
            "publish a canary, promote, roll back": self._publish_canary,
            "back up, lose every replica, restore": self._restore_backup,
            "split a variant while the leader is killed": self._split_variant,
        }
        if self._cluster.worker_count:
            steps |= {
                "kill a worker": self._kill_worker,
                "pause a worker": self._pause_worker,
                "pause a worker until it is replaced": partial(self._pause_worker, resumes=False),
                "pause the workers' parent": partial(self._pause_replicas, 1, "main"),
                "kill the workers' parent": partial(self._restart_replicas, 1, "kept", "kill_main"),
            }
        return steps

    def list_network_steps(self) -> dict:
        """The nodes of `mirabel up` share one network."""
        return {}

    async def run_steps(self, names: list[str]) -> None:
        await self._prepare_snapshots()
        await self._inject_faults(names)

    def _begin_step(self, name: str) -> None:
        self._cluster.history.steps.append((time.monotonic(), name))

    async def _inject_faults(self, names: list[str]) -> None:
        steps = self.list_steps() | self.list_common_steps() | self.list_network_steps()
        async with asyncio.TaskGroup() as group:
            stopped = asyncio.Event()
            group.create_task(self._inject_box_faults(stopped))
            group.create_task(self._inject_trainer_faults(stopped))
            for name in names:
                await asyncio.gather(*map(self._cluster.wait_for_workers, self._replica_ids))
                self._begin_step(name)
                await steps[name]()
                await self._wait_for_commit()
            stopped.set()

    async def run_negative_control(self) -> None:
        """Restore every node's disk together with its second record, which no promise covers.

        A current record or one current box would make the replica wait instead.
        """
        cluster = self._cluster
        records, snapshot = cluster.directory / "records", cluster.snapshot_directory / "records"
        await self._wait_for_commit()
        await self._restart_cluster("terminate", partial(replace_directory, records, snapshot))
        await self._wait_for_commit()
        for _ in range(3):
            await self._wait_for_commit()
        await asyncio.sleep(ROUND_PERIOD_S / 2)
        faults = await asyncio.gather(*map(cluster.stop_node, cluster.list_node_ids()))
        await replace_directory(snapshot, records)
        await asyncio.gather(*(cluster.restart_node(fault, "old") for fault in faults))
        # The old disk may hold every box's update for its open round, and so repeat its outputs.
        for _ in range(2):
            await self._wait_for_commit()

    async def _prepare_snapshots(self) -> None:
        await self._wait_for_commit()
        await self._restart_cluster("terminate")
        await self._wait_for_commit()
        await self._cluster.run_command("tag", CANARY_BOX_ID, _CANARY_TAG)

    async def _wait_for_replicas(self) -> None:
        start_s = time.monotonic()
        await wait_until(lambda: self._client.all_ready_at_s > start_s, "every replica is ready")

    async def _wait_for_commit(self) -> None:
        await self._wait_for_replicas()
        version = self._client.version
        await wait_until(lambda: self._client.version > version, "a round commits")

    async def _wait_for_round_end(self, lead_s: float = 0.0) -> None:
        """Return during the last uploads, or during the wait, the sum or the commit."""
        delay_s = self._client.round_end_s - lead_s - time.monotonic()
        await asyncio.sleep(delay_s + self._random.uniform(-0.1, 0.3))

    def _choose_replicas(self, count: int) -> list[str]:
        """Return `count` replicas, the leader first."""
        followers = [item for item in self._replica_ids if item != self._client.leader_id]
        return [self._client.leader_id, *self._random.sample(followers, count - 1)]

    def _choose_disks(self) -> dict[str, str]:
        """Return a disk for each replica, with the largest tolerated number of lost ones."""
        lost_ids = self._random.sample(self._replica_ids, self._minority_count)
        return {
            item: self._random.choice(_DISKS[1:]) if item in lost_ids else "kept"
            for item in self._replica_ids
        }

    async def _restart_nodes(self, disks: dict[str, str], down_s: float, kind="kill") -> None:
        faults = await asyncio.gather(*(self._cluster.stop_node(item, kind) for item in disks))
        await asyncio.sleep(down_s)
        await asyncio.gather(*(self._cluster.restart_node(f, disks[f.node_id]) for f in faults))

    async def _restart_replicas(self, count: int, disk: str, kind: str = "kill") -> None:
        await self._wait_for_round_end()
        disks = dict.fromkeys(self._choose_replicas(count), disk)
        await self._restart_nodes(disks, self._random.choice((0, 0, 2)), kind)

    async def _pause_replicas(self, count: int, *roles: str) -> None:
        await self._wait_for_round_end()
        cluster = self._cluster
        await asyncio.gather(
            *(
                cluster.pause_processes(item, "pause", cluster.list_pids(item, *roles), 4)
                for item in self._choose_replicas(count)
            )
        )

    async def _choose_worker(self) -> tuple[str, int]:
        """Return a replica and the pid of one of its workers, during a round's last uploads."""
        await self._wait_for_round_end(lead_s=0.15)
        node_id = self._random.choice([self._client.leader_id, *self._replica_ids])
        return node_id, self._random.choice(self._cluster.list_pids(node_id, "worker"))

    async def _kill_worker(self) -> None:
        node_id, pid = await self._choose_worker()
        self._cluster.kill_process(node_id, "kill_worker", pid)

    async def _pause_worker(self, resumes: bool = True) -> None:
        node_id, pid = await self._choose_worker()
        wait_for_exit = partial(wait_until, partial(has_exited, pid), "a hung worker is killed")
        until = 4 if resumes else asyncio.create_task(wait_for_exit())
        await self._cluster.pause_processes(node_id, "pause_worker", [pid], until)

    async def _wipe_in_turn(self) -> None:
        for node_id in self._replica_ids:
            await self._restart_nodes({node_id: "empty"}, 0)
            await self._wait_for_replicas()

    async def _wipe_after_pause(self) -> None:
        """One minority misses a commit, and another loses it before the first can catch up."""
        cluster, client, count = self._cluster, self._client, self._minority_count
        node_ids = self._choose_replicas(2 * count)
        wiped = asyncio.get_running_loop().create_future()
        pauses = asyncio.gather(
            *(
                cluster.pause_processes(item, "pause", cluster.get_node(item)["pids"], wiped)
                for item in node_ids[count:]
            )
        )
        version = client.version
        await wait_until(lambda: client.version > version, "a majority commits a round")
        faults = await asyncio.gather(*map(cluster.stop_node, node_ids[:count]))
        wiped.set_result(None)
        await asyncio.gather(pauses, *(cluster.restart_node(fault, "empty") for fault in faults))

    async def _restart_every_replica(self) -> None:
        async with self._box_lock:
            await self._wait_for_round_end()
            await asyncio.gather(
                self._restart_nodes(self._choose_disks(), 2),
                self._restart_nodes({self._random.choice(self._box_ids): self._box_disks[2]}, 0.2),
            )

    async def _restart_cluster(
        self, kind: str, while_stopped: Callable[[], Awaitable[None]] | None = None
    ) -> None:
        cluster = self._cluster
        async with self._box_lock, self._trainer_lock:
            await self._wait_for_round_end()
            node_ids = cluster.list_node_ids()
            disks = dict.fromkeys(node_ids, "kept")
            if kind == "kill":
                faults = await asyncio.gather(*map(cluster.stop_node, node_ids))
                disks |= self._choose_disks() | dict(
                    zip(self._box_ids, self._box_disks, strict=True)
                )
            else:
                faults = [cluster.begin_fault(item, kind) for item in node_ids]
            await cluster.stop()
            if while_stopped is not None:
                await while_stopped()
            await asyncio.gather(*(cluster.prepare_disk(f, disks[f.node_id]) for f in faults))
            await asyncio.gather(cluster.start(), *map(cluster.end_fault_when_listening, faults))

    async def _freeze_and_resume(self) -> None:
        await self._wait_for_round_end(lead_s=0.4)  # the command takes about this long to start
        await self._cluster.run_command("freeze")
        await self._restart_nodes({self._client.leader_id: "kept"}, 0)
        await self._wait_for_replicas()
        await asyncio.sleep(ROUND_PERIOD_S + 0.5)
        await self._cluster.run_command("resume")

    async def _roll_back(self) -> None:
        await self._wait_for_round_end(lead_s=0.4)
        version = self._random.randint(max(1, self._client.version - 10), self._client.version)
        await asyncio.gather(
            self._cluster.run_command("rollback", version), self._restart_replicas(1, "kept")
        )

    async def _split_variant(self) -> None:
        client = self._client
        client.is_splitting = True
        await wait_until(client.find_large_variant, "the uploaders found a variant")
        await asyncio.sleep(0.3)  # for each uploader to see the new round
        client.is_splitting = False
        await self._restart_replicas(1, "kept")

    def _write_model_file(self, drops_int8: bool = False) -> str:
        """Write version 1 with other biases in its heads, as a centrally trained model."""
        source, published = self._client.get_model_path(1, 0), self._cluster.history.published
        weights = safetensors.numpy.load_file(source)
        weights["heads.bias"] += [self._random.gauss(0, 0.05) for _ in weights["heads.bias"]]
        if drops_int8:
            weights.pop(model.INT8_TENSOR, None)
        path = str(self._cluster.directory / f"published-{len(published)}.safetensors")
        with safetensors.safe_open(source, "numpy") as file:
            safetensors.numpy.save_file(weights, path, file.metadata())
        published[path] = model.compute_content_digest(weights)
        return path

    async def _run_until_success(self, *arguments: object) -> None:
        """Run a command while the leader is killed, and again if it fails."""
        await self._wait_for_round_end(lead_s=0.4)
        command, _ = await asyncio.gather(
            self._cluster.run_command(*arguments), self._restart_replicas(1, "kept")
        )
        await self._wait_for_replicas()
        if command.exit_status:
            command = await self._cluster.run_command(*arguments)
            if command.exit_status and "no canary" not in command.error:
                raise RecoveryError(f"`mirabel {arguments[0]}` failed twice: {command.error}")

    async def _publish(self) -> None:
        await self._run_until_success("publish", self._write_model_file(), "--force")

    async def _publish_canary(self) -> None:
        """The canary of an INT8 model is in float32, so boxes swap between the two."""
        path = self._write_model_file(drops_int8=True)
        await self._run_until_success("publish", path, "--canary", _CANARY_TAG, "--force")
        async with self._box_lock:
            await self._restart_nodes({CANARY_BOX_ID: self._random.choice(self._box_disks)}, 0)
        await self._wait_for_commit()
        version = self._client.version
        await self._run_until_success("promote", "--force")
        await self._wait_for_commit()
        await self._cluster.run_command("rollback", version)

    async def _restore_backup(self) -> None:
        """Follow docs/recovery.md, while the boxes serve versions that the backup lacks."""
        cluster, client = self._cluster, self._client
        path = cluster.directory / f"backup-{client.version}.zip"
        await self.freeze_and_export()
        await cluster.run_command("backup", path)
        await cluster.run_command("resume")
        await self._wait_for_commit()
        await self.freeze_and_export()
        faults = await asyncio.gather(*map(cluster.stop_node, self._replica_ids))
        for fault in faults:
            await cluster.prepare_disk(fault, "empty")
            await replace_directory(None, cluster.directory / "records" / fault.node_id)
        await cluster.run_command("restore", path, options=("--no-other-records",))
        await asyncio.gather(*map(cluster.start_node, faults))
        await self._wait_for_replicas()
        await cluster.run_command("resume")

    async def freeze_and_export(self) -> None:
        client = self._client
        await self._cluster.run_command("freeze")
        await asyncio.sleep(1)
        await wait_until(lambda: client.exported_version >= client.version, "exports are complete")

    async def _damage_nodes(self, fault: Fault, pattern: str) -> None:
        """Start the dead replica with damaged files, and likewise a box that reaches no quorum."""
        cluster, draw = self._cluster, self._random
        box_fault = await cluster.stop_node(draw.choice(self._box_ids))
        await cluster.prepare_disk(box_fault, draw.choice(("kept", "old")))
        for item, files in ((fault, pattern), (box_fault, next(self._box_files))):
            with cluster.change_disk(item.node_id):
                for paths in (cluster.list_files(item.node_id, word) for word in files.split()):
                    item.damage += await asyncio.to_thread(damage_files, paths, draw)
        await asyncio.gather(cluster.start_node(fault), cluster.start_node(box_fault))

    async def _damage_holder(self, pattern: str) -> None:
        """A bare majority commits and dies. One returns damaged, with those that missed it."""
        cluster, client, count = self._cluster, self._client, self._minority_count
        node_ids = self._random.sample(self._replica_ids, len(self._replica_ids))
        async with self._box_lock:
            lagging = await asyncio.gather(*map(cluster.stop_node, node_ids[:count]))
            version = client.version
            await wait_until(lambda: client.version > version, "a majority commits a round")
            if pattern == REPLICA_FILES["uploads"]:
                await self._wait_for_round_end(lead_s=0.4)
            damaged, *intact = await asyncio.gather(*map(cluster.stop_node, node_ids[count:]))
            await asyncio.gather(
                self._damage_nodes(damaged, pattern), *map(cluster.start_node, lagging)
            )
            await asyncio.sleep(self._random.uniform(0, 3))
            await asyncio.gather(*map(cluster.start_node, intact))

    async def _damage_and_cut_off(self, pattern: str) -> None:
        """A replica returns damaged while its peers' etcd members answer, but not the peers."""
        cluster = self._cluster
        node_id, *peer_ids = self._random.sample(self._replica_ids, len(self._replica_ids))
        async with self._box_lock:
            await self._wait_for_round_end()
            started = asyncio.create_task(
                self._damage_nodes(await cluster.stop_node(node_id), pattern)
            )
            await asyncio.gather(
                *(
                    cluster.pause_processes(
                        item, "pause", cluster.list_pids(item, *_API_ROLES), started
                    )
                    for item in peer_ids
                )
            )

    async def _revoke_uploader(self) -> None:
        box_id = self._random.choice(UPLOADER_IDS)
        await self._cluster.run_command("revoke", box_id)
        await self._restart_replicas(1, "old" if self._minority_count else "kept")
        await self._wait_for_commit()
        await self._client.enroll_uploader(box_id)

    async def _send_commands_to_paused_replica(self) -> None:
        """Commands fail over from a paused replica, which must not execute them when it resumes."""
        cluster, client, node_id = self._cluster, self._client, self._replica_ids[0]

        async def send_commands() -> None:
            await asyncio.gather(
                cluster.run_command("rollback", max(1, client.version - 1)),
                client.enroll_uploader(UPLOADER_IDS[0]),
            )
            version = client.version
            await wait_until(lambda: client.version > version + 1, "a majority commits rounds")

        pids = cluster.list_pids(node_id, *_API_ROLES)
        await cluster.pause_processes(node_id, "pause", pids, asyncio.create_task(send_commands()))
        await self._wait_for_commit()

    async def _inject_box_faults(self, stopped: asyncio.Event) -> None:
        cluster, draw = self._cluster, self._random
        while not stopped.is_set():
            await asyncio.sleep(draw.uniform(0.5, 3))
            async with self._box_lock:
                box = cluster.get_node(draw.choice(self._box_ids))
                await self._inject_box_fault(box, draw.choice(self._box_fault_kinds))

    async def _inject_box_fault(self, box: dict, kind: str) -> None:
        cluster, draw = self._cluster, self._random
        if kind in ("kill", "terminate"):
            await self._restart_nodes({box["id"]: draw.choice(self._box_disks)}, 0, kind)
        elif kind == "pause":
            await cluster.pause_processes(box["id"], kind, box["pids"], draw.random())
        elif draw.random() < 0.5:
            await cluster.pause_processes(box["id"], f"pause_{kind}", [box[f"{kind}_pid"]], 2.0)
        elif pid := box[f"{kind}_pid"]:
            cluster.kill_process(box["id"], f"kill_{kind}", pid)

    async def _inject_trainer_faults(self, stopped: asyncio.Event) -> None:
        cluster = self._cluster
        while not stopped.is_set():
            async with self._trainer_lock:
                pid = cluster.get_node(ISOLATION_BOX_ID)["trainer_pid"]
                for kind, pids in self._random.sample(
                    [("pause_trainer", [pid]), ("control", [])], 2
                ):
                    await cluster.pause_processes(ISOLATION_BOX_ID, kind, pids, ISOLATION_SLOT_S)
