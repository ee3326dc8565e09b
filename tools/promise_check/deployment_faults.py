"""The faults that need a `Deployment`: partitions, gateways on their own machines, an upgrade."""

import asyncio
from functools import partial

from tools.promise_check.cluster import EXECUTABLE, ROUND_PERIOD_S, RecoveryError, wait_until
from tools.promise_check.deployment import Deployment
from tools.promise_check.faults import FaultSchedule
from tools.promise_check.fleet_client import FleetClient
from tools.promise_check.model import BOX_IDS, UPLOADER_IDS

_CUT_DURATION_S = 6.0


class DeploymentSchedule(FaultSchedule):
    _cluster: Deployment

    def __init__(
        self, cluster: Deployment, client: FleetClient, seed: int, keeps_box_disks: bool
    ) -> None:
        super().__init__(cluster, client, seed, keeps_box_disks)
        self._gateway_ids = cluster.list_node_ids("gateway")
        self._node_ids = cluster.list_node_ids()
        self._box_fault_kinds += ("cut_off", "cut_off", "decoder")

    def list_network_steps(self) -> dict:
        cut_leader, replica_ids = self._cut_off_leader, self._replica_ids
        steps = {
            "cut off the leader": partial(cut_leader, self._node_ids),
            "cut the leader off from its peers": partial(cut_leader, replica_ids),
            "drop what the leader sends": partial(cut_leader, self._node_ids, True),
            "drop what the leader receives from its peers": self._drop_input_of_leader,
            "cut one link of the leader": self._cut_one_link,
            "cut every link between replicas": self._cut_every_link,
            "wipe a replica that a cut-off one lags behind": partial(self._lose_disk, "empty"),
            "give an old disk to one that a cut-off one lags behind": partial(
                self._lose_disk, "old"
            ),
            "send commands to a cut-off replica": self._send_commands_to_cut_off_replica,
            "boot an empty box beside a cut-off replica": self._boot_box_beside_stale_nodes,
        }
        if self._gateway_ids:
            steps |= {
                "kill a gateway": partial(self._restart_gateways, 1, "kill"),
                "terminate a gateway": partial(self._restart_gateways, 1, "terminate"),
                "kill every gateway": partial(self._restart_gateways, 2, "kill"),
                "pause a gateway": self._pause_gateway,
                "cut a gateway off from the replicas": partial(self._cut_gateway, replica_ids),
                "cut a gateway off from the boxes": partial(self._cut_gateway, BOX_IDS),
                "revoke while a gateway is cut off": self._revoke_behind_stale_gateway,
            }
        return steps

    async def _wait_for_versions(self) -> None:
        """Wait for two commits, and until the box that is never restarted has a newer version."""
        client, version = self._client, self._client.version
        await wait_until(lambda: client.version > version + 1, "a majority commits two rounds")
        await wait_until(
            lambda: self._cluster.read_stored_version(BOX_IDS[0]) > version,
            f"{BOX_IDS[0]} has a version above {version}",
        )

    async def _cut_off_leader(self, target_ids: list[str], is_one_way: bool = False) -> None:
        await self._wait_for_round_end()
        async with self._cluster.cut_links([self._client.leader_id], target_ids, is_one_way):
            await self._wait_for_versions()

    async def _drop_input_of_leader(self) -> None:
        await self._wait_for_round_end()
        async with self._cluster.cut_links(self._replica_ids, [self._client.leader_id], True):
            await self._wait_for_versions()

    async def _cut_one_link(self) -> None:
        await self._wait_for_round_end()
        leader_id, follower_id = self._choose_replicas(2)
        async with self._cluster.cut_links([leader_id], [follower_id]):
            await self._wait_for_versions()

    async def _cut_every_link(self) -> None:
        await self._wait_for_round_end()
        async with self._cluster.cut_links(self._replica_ids, self._replica_ids):
            await asyncio.sleep(_CUT_DURATION_S)

    async def _lose_disk(self, disk: str) -> None:
        """A holder of the last commits loses them, and then reaches only one that missed them."""
        cluster = self._cluster
        lagging_id, lost_id, *holder_ids = self._random.sample(self._replica_ids, 3)
        async with cluster.cut_links([lagging_id], holder_ids):
            async with cluster.cut_links([lagging_id], [lost_id]):
                await self._wait_for_versions()
                fault = await cluster.stop_node(lost_id)
            async with cluster.cut_links([lost_id], holder_ids):
                await cluster.restart_node(fault, disk)
                await asyncio.sleep(_CUT_DURATION_S)

    async def _send_commands_to_cut_off_replica(self) -> None:
        """The operator's first replica gets each command, and must not execute it after the cut."""
        cluster, client = self._cluster, self._client
        async with cluster.cut_links(self._replica_ids[:1], self._replica_ids):
            await asyncio.gather(
                cluster.run_command("rollback", max(1, client.version - 1)),
                client.enroll_uploader(UPLOADER_IDS[0]),
            )
            await self._wait_for_versions()
        await self._wait_for_commit()

    async def _boot_box_beside_stale_nodes(self) -> None:
        """A box loses its disk and its floor, and reaches only nodes that name an older version."""
        cluster, box_id = self._cluster, self._random.choice(self._box_ids)
        stale_ids = [self._random.choice(self._replica_ids), *self._gateway_ids[:1]]
        current_ids = {*self._replica_ids, *self._gateway_ids} - {*stale_ids}
        async with self._box_lock, cluster.cut_links(stale_ids, current_ids):
            await asyncio.sleep(1)
            version = self._client.version
            await wait_until(
                lambda: cluster.read_stored_version(box_id) > version, f"{box_id} gets a version"
            )
            await asyncio.sleep(1)
            async with cluster.cut_links([box_id], current_ids):
                fault = await cluster.stop_node(box_id)
                for path in cluster.list_files(box_id, "floor"):
                    path.unlink()
                await cluster.restart_node(fault, self._random.choice(self._box_disks[1:]))
                await asyncio.sleep(_CUT_DURATION_S)

    async def _restart_gateways(self, count: int, kind: str) -> None:
        await self._wait_for_round_end(lead_s=0.3)
        node_ids = self._random.sample(self._gateway_ids, count)
        faults = await asyncio.gather(*(self._cluster.stop_node(item, kind) for item in node_ids))
        if count < len(self._gateway_ids):
            await self._wait_for_versions()
        await asyncio.gather(*map(self._cluster.start_node, faults))

    async def _pause_gateway(self) -> None:
        await self._wait_for_round_end(lead_s=0.3)
        node = self._cluster.get_node(self._random.choice(self._gateway_ids))
        until = asyncio.create_task(self._wait_for_versions())
        await self._cluster.pause_processes(node["id"], "pause", node["pids"], until)

    async def _cut_gateway(self, target_ids: list[str]) -> None:
        for node_id in self._gateway_ids:
            await self._wait_for_round_end(lead_s=0.3)
            async with self._cluster.cut_links([node_id], target_ids):
                await self._wait_for_versions()

    async def _revoke_behind_stale_gateway(self) -> None:
        box_id = self._random.choice(UPLOADER_IDS)
        stale_ids = [self._replica_ids[-1], self._gateway_ids[0]]
        async with self._cluster.cut_links(stale_ids, self._replica_ids[:-1]):
            await self._cluster.run_command("revoke", box_id)
            await self._wait_for_versions()
        await self._wait_for_commit()
        await self._client.enroll_uploader(box_id)

    async def _inject_box_fault(self, box: dict, kind: str) -> None:
        cluster, draw = self._cluster, self._random
        if kind == "cut_off":
            async with cluster.cut_links([box["id"]], self._node_ids, draw.random() < 0.3):
                await asyncio.sleep(draw.uniform(1, _CUT_DURATION_S))
        elif kind != "decoder":
            await super()._inject_box_fault(box, kind)
        elif pids := cluster.list_decoders(box["id"]):
            cluster.kill_process(box["id"], "kill_decoder", draw.choice(pids))

    async def run_upgrade(self, names: list[str]) -> None:
        """Follow the changelog's steps under load, with a fault in each state of the fleet."""
        cluster = self._cluster

        async def upgrade_node(node_id: str, kind: str) -> None:
            self._begin_step(f"upgrade {node_id}")
            fault = await cluster.stop_node(node_id, kind)
            cluster.node_executables[node_id] = EXECUTABLE
            if observer := cluster.label_observers.get(node_id):
                observer.record_upgrade()
            await cluster.restart_node(fault, "kept")

        await self._prepare_snapshots()
        await self._inject_faults(["kill the leader"])
        await cluster.run_command("backup", cluster.directory / "before-upgrade.zip")
        await self._wait_for_round_end(lead_s=self._random.uniform(0.4, ROUND_PERIOD_S))
        await cluster.run_command("freeze")
        for node_id in reversed(self._choose_replicas(len(self._replica_ids))):
            await upgrade_node(node_id, self._random.choice(("terminate", "kill")))
            await asyncio.sleep(self._random.uniform(0, 3))
        cluster.executable = EXECUTABLE
        await self._wait_for_replicas()
        if (command := await cluster.run_command("resume")).exit_status:
            raise RecoveryError(f"`mirabel resume` failed: {command.error}")
        await self._wait_for_versions()
        # The old disks of the replicas are still those of the earlier release.
        for box_id in self._random.sample(BOX_IDS, len(BOX_IDS)):
            step_count = -(-len(names) // len(BOX_IDS))
            await self._inject_faults(names[BOX_IDS.index(box_id) * step_count :][:step_count])
            await self._wait_for_round_end(lead_s=self._random.uniform(0, ROUND_PERIOD_S))
            await upgrade_node(box_id, "terminate")
        await self._inject_faults(["kill the leader"])
