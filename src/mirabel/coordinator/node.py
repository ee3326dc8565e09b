"""A running replica: the protocol, the soft state around it, and its status."""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections.abc import Collection

from aiohttp import hdrs, web
from msgspec.structs import replace

from mirabel import __version__
from mirabel.coordinator.aggregation.fleet_aggregator import ModelAggregator
from mirabel.coordinator.api.command_leases import CommandLeases
from mirabel.coordinator.api.ingest import Ingest
from mirabel.coordinator.api.peer_client import HEARTBEAT_TIMEOUT_S, PeerClient
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.consensus.membership import Membership
from mirabel.coordinator.consensus.peers import format_cluster_id
from mirabel.coordinator.fleet.access import AccessControl
from mirabel.coordinator.fleet.batch_relay import BatchQueues, is_full
from mirabel.coordinator.fleet.guidance import GuidanceService
from mirabel.coordinator.fleet.registry import BoxRegistry
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.monitoring.last_reports import restore_figures, restore_reports
from mirabel.coordinator.monitoring.monitor import ROUND_COUNT_MAX, FleetMonitor
from mirabel.coordinator.protocol.commits import Absences
from mirabel.coordinator.protocol.failures import FailureTracker
from mirabel.coordinator.protocol.messages import UnavailableError, UploadEntry
from mirabel.coordinator.protocol.replica import Environment, Replica, ReplicaSettings
from mirabel.coordinator.replication.health import (
    HELD_FRACTION_MIN,
    Heartbeats,
    accepts_uploads,
    find_blocked_reason,
    select_closer,
)
from mirabel.coordinator.replication.heartbeat import Heartbeat
from mirabel.coordinator.replication.witness import WitnessCheck
from mirabel.coordinator.rounds.closing_rule import RoundProgress
from mirabel.coordinator.rounds.old_boxes import is_old_agent
from mirabel.coordinator.rounds.outages import OutageLog
from mirabel.coordinator.storage.disk import DirectoryDisk
from mirabel.coordinator.storage.monitored_disk import PROBE_DURATION_MAX_S, MonitoredDisk
from mirabel.coordinator.storage.outdated_state import OutdatedState
from mirabel.coordinator.storage.spool import UploadSpool
from mirabel.coordinator.transport.replica_port import ReplicaPort
from mirabel.scheduling.upload_timing import EARLY_ROUND_FRACTION
from mirabel.security.credentials import Identity, Role, read_secret
from mirabel.security.tls import is_loopback
from mirabel.wire.operator import FleetState, ReplicaStatus

logger = logging.getLogger(__name__)

HEARTBEAT_INTERVAL_S = 0.25
FLOOD_UPDATE_BYTES_MIN = 512 << 10  # a smaller one is cheap, and a successor's gate needs it
FLOOD_BYTES_MIN = 48 << 20  # of updates that one replica is verifying or forwarding
FLOOD_LINGER_S = 2.0  # the close that follows a flood then competes with no fetch
BURST_LEAD_S = 1.5  # before the round's end
BURST_UPDATE_COUNT_MAX = 1000  # a successor sums this many small updates in about half a second


class Node:
    _seen_round = _resumed_round = 0  # of the previous head, and the last one that was frozen

    def __init__(self, config: CoordinatorConfig) -> None:
        self.config = config
        self.secret = read_secret(config.secret_file)
        self.aggregator = ModelAggregator(config)
        self.membership = Membership(config)
        self.access = AccessControl(self.secret, self.membership.store, config.restore is not None)
        self.monitor = FleetMonitor(config.id, config.fleet)
        self.registry = BoxRegistry(self.membership.store, self.monitor.telemetry.register_box)
        self.gateways = self.monitor.gateways
        self.disk = MonitoredDisk(
            DirectoryDisk(config.data_dir / "blobs", self.membership.progress.advance)
        )
        self._spool = UploadSpool(config.data_dir / "spool")
        self.port = ReplicaPort(config, self.record_failure)
        self.peers = PeerClient(
            config, self.secret, self.port, self.get_disk_fault, self.membership.verify_cluster
        )
        self.replica = self._create_replica()
        self.witnesses = WitnessCheck(
            self.secret,
            config,
            self.membership.store,
            self.replica.head_store,
            self.replica.view,
        )
        self.outdated_state = OutdatedState(
            self.replica, config.fleet.model.tasks, config.validation_file is not None
        )
        self.ingest = Ingest(self.replica, self.aggregator, self._spool, self.port)
        self.guidance = GuidanceService(config.fleet, self.aggregator.policy, self.monitor)
        self._unsent, self._unforwarded = (BatchQueues(self.peers.states) for _ in range(2))
        self._uncopied_peer_ids = set(self.peers.states)  # until one has sent its boxes' reports
        self.leader_id: str | None = None
        self.is_closing = self.is_awaiting_uploads = False
        self.clock_deadline = (0, math.inf)  # a head's sequence, and its end after a reboot
        self._early_round = 0
        self._flood_closer_id: str | None = None
        self._flooded_at = -math.inf
        self._shortening: tuple[int, float] = (0, 0.0)  # a round, and how far its end has moved
        self.replica.view.on_new_head = self._continue_early_rounds
        self.replica.uploads.should_presum = self._should_presum
        self.replica.sync.may_hold_uploads = self._may_hold_uploads
        self._accepting_ids: set[str] = set()  # the replicas that were last seen to take uploads
        self._failed_at = -math.inf
        self.command_leases = CommandLeases(self.secret, self.access)
        self._heartbeat_requests: dict[str, tuple[float, Heartbeat]] = {}  # with their times
        self.close_failures = FailureTracker()
        self._blocked_reason: str | None = None
        self._warnings: tuple[str, ...] = ()

    @functools.cached_property
    def outages(self) -> OutageLog:
        return OutageLog()

    @property
    def waiting_reason(self) -> str | None:
        """Why boxes should use another replica, or `None` if this one is ready."""
        return self.witnesses.halt_reason or self._find_unavailable_reason()

    def _find_unavailable_reason(self) -> str | None:
        if reason := self.membership.waiting_reason or self.replica.waiting_reason:
            return reason
        return self._find_missing_majority()

    def _find_fault(self) -> str | None:
        """Without a majority, the store fails on a healthy replica too."""
        failure = self.replica.head_store.read_failures.get_lasting_failure()
        return self.get_disk_fault() or (None if self._find_missing_majority() else failure)

    def _find_missing_majority(self) -> str | None:
        silent = [
            peer_id
            for peer_id, state in self.peers.states.items()
            if state.heartbeat is None or not state.heartbeat.is_recovered
        ]
        if len(silent) >= self.replica.replicas.majority:
            return f"no majority: {', '.join(silent)} are unreachable or recovering"
        return None

    def check_ready(self, *, allows_halt: bool = False) -> None:
        if reason := self._find_unavailable_reason() if allows_halt else self.waiting_reason:
            raise UnavailableError(f"{self.config.id} is not ready: {reason}")

    async def authenticate(self, request: web.Request, *roles: Role) -> Identity:
        try:
            return await self.access.authenticate(request.headers.get(hdrs.AUTHORIZATION), *roles)
        except MetadataUnavailableError as error:
            raise MetadataUnavailableError(self.explain_access_error(error)) from None

    def explain_access_error(self, error: MetadataUnavailableError) -> str:
        reason = self.waiting_reason
        return f"{self.config.id} is not ready: {reason}; {error}" if reason else str(error)

    async def admit_request(
        self, request: web.Request, *roles: Role, allows_halt: bool = False
    ) -> Identity:
        """Authenticate a request that only a ready replica may answer."""
        identity = await self.authenticate(request, *roles)
        self.check_ready(allows_halt=allows_halt)
        return identity

    async def authorize_change(self, request: web.Request) -> None:
        identity = await self.admit_request(request, "operator")
        await self.access.authorize_writes(identity)
        logger.info("operator_request", extra={"operator": identity.name, "path": request.path})

    @property
    def has_public_monitoring(self) -> bool:
        return self.config.public_monitoring or is_loopback(self.config.host)

    async def authorize_monitoring(self, request: web.Request) -> None:
        if not self.has_public_monitoring:
            await self.authenticate(request, "operator", "viewer")

    def get_disk_fault(self) -> str | None:
        return self.disk.get_fault()

    def prefers_peer(self) -> bool:
        """Return whether this replica takes no uploads, and another one does."""
        if self.get_disk_fault() is None:
            return False
        heartbeats = (state.heartbeat for state in self.peers.states.values())
        return any(item and accepts_uploads(item) for item in heartbeats)

    def collect_heartbeats(self) -> Heartbeats:
        peers = {peer_id: state.heartbeat for peer_id, state in self.peers.states.items()}
        return {self.config.id: self.create_heartbeat()} | peers

    def get_progress(self) -> RoundProgress:
        """Return what the closing rule needs to know about the open round."""
        round_number = self.replica.view.get_head().round
        heartbeats = self._observe_failures()
        roster, outages, now = self.guidance.roster, self.outages, asyncio.get_running_loop().time()
        relayed = {
            key: activity
            for item in heartbeats.values()
            for key, activity in item.relayed_uploads.items()
        }
        activities = [*(relayed | {key: item.uploads for key, item in heartbeats.items()}).values()]
        return RoundProgress(
            roster.list_expected(round_number, self.is_round_early),
            self.replica.uploads.get_uploads(round_number).keys(),
            activities,
            lambda box_id: outages.get_available_s(roster.get_report_time_s(box_id), now),
            outages.get_return_age_s(now),
            has_every_replica=len(activities) > len(self.peers.states),
            is_early=self.is_round_early,
            is_roster_partial=any(map(self.peers.is_responsive, self._uncopied_peer_ids)),
            is_old_box=self._is_old_box,
            outage_duration_s=outages.duration_s,
            omit_outages=lambda age_s: (
                outages.get_available_s(now - age_s, now) if math.isfinite(age_s) else age_s
            ),
        )

    def _is_old_box(self, box_id: str) -> bool:
        index = self.monitor.telemetry.indices.get(box_id)
        report = None if index is None else self.monitor.telemetry.get_report(index)
        return report is not None and is_old_agent(report)

    @property
    def is_round_early(self) -> bool:
        return self._early_round == self.replica.view.get_head().round

    def record_failure(self) -> None:
        self._failed_at = asyncio.get_running_loop().time()

    def _observe_failures(self) -> dict[str, Heartbeat]:
        """Return the latest heartbeat, in either direction, of each replica that takes uploads."""
        now, own_id = asyncio.get_running_loop().time(), self.config.id
        latest = {key: self._get_latest_heartbeat(key) for key in self.peers.states}
        latest[own_id] = self.create_heartbeat()
        accepting = {key: item for key, item in latest.items() if item and accepts_uploads(item)}
        # No heartbeat carries this: a replica's return moves no box of a closer that had a quorum.
        self.outages.observe_state(own_id in accepting, now)
        if self.outages.has_just_resumed(now):  # a peer has failed only if it stays absent
            self._accepting_ids |= accepting.keys()
            return accepting
        if self._accepting_ids - accepting.keys():
            self.record_failure()
            if own_id in accepting:
                accepting[own_id] = self.create_heartbeat()
        self._accepting_ids = set(accepting)
        return accepting

    def _get_flood_closer(self, entry: UploadEntry) -> str | None:
        now = asyncio.get_running_loop().time()
        if self.ingest.reserved_bytes > FLOOD_BYTES_MIN:
            self._flooded_at = now
        is_overdue = self.replica.view.get_remaining_s() < 0
        is_flooded = is_overdue or now < self._flooded_at + FLOOD_LINGER_S
        is_large = entry.size >= FLOOD_UPDATE_BYTES_MIN
        return self._flood_closer_id if is_flooded and is_large else None

    def _may_hold_uploads(self, peer_id: str) -> bool:
        heartbeat = self.peers.states[peer_id].heartbeat
        return heartbeat is None or heartbeat.uploads.held_count > 0

    def _should_presum(self, entry: UploadEntry) -> bool:
        """In a burst at the round's end, only the closer spends its time on the running sums."""
        return (
            self._flood_closer_id in (None, self.config.id)
            or entry.size >= FLOOD_UPDATE_BYTES_MIN
            or self.replica.view.get_remaining_s() > BURST_LEAD_S
            or len(self.replica.uploads.get_uploads(entry.round)) > BURST_UPDATE_COUNT_MAX
        )

    def _list_absences(
        self, round_number: int, base_version: int, uploader_ids: Collection[str]
    ) -> tuple[Absences, Absences]:
        heartbeats = self._observe_failures().values()
        reasons = {box_id: "late" for item in heartbeats for box_id in item.uploads.started_box_ids}
        for box_id in self.replica.uploads.get_uploads(round_number):
            is_valid = self.replica.find_valid_upload(round_number, box_id)
            reasons[box_id] = "late" if is_valid else "revoked"
        return self.monitor.list_absences(round_number, base_version, uploader_ids, reasons)

    def get_fleet_state(self) -> FleetState:
        view = self.replica.view
        head = view.get_head()
        is_shared = self.aggregator.policy.variants.resolve_small_steps(head.shares_small_steps)
        return FleetState(
            head.round,
            view.get_remaining_s(),
            head.frozen,
            head.current.pointer,
            is_shared,
            head.rollout,
            head.withdrawals,
            head.command_count,
        )

    def get_status(self) -> ReplicaStatus:
        reason = self.waiting_reason
        guidance = self.guidance.guidance
        task_names = [task.name for task in self.guidance.tasks]
        keys = self.replica.blobs.list_keys() if self.replica.acceptor.loaded else []
        return ReplicaStatus(
            id=self.config.id,
            ready=reason is None,
            waiting_reason=reason,
            leader_id=self.leader_id,
            fleet=self.get_fleet_state() if self.replica.view.head else None,
            task_weights=dict(zip(task_names, guidance.weights, strict=False))
            if guidance
            else None,
            stored_models=tuple(key.digest for key in keys if key.kind == "model"),
            software_version=__version__,
            blocked_reason=self._blocked_reason,
            fault=self._find_fault(),
            warnings=self._warnings,
            has_second_record=self.config.progress_dir is not None,
        )

    def create_heartbeat(self) -> Heartbeat:
        head, (sequence, clock_end_s) = self.replica.view.head, self.clock_deadline
        clock_end_s = clock_end_s if head and head.sequence == sequence else math.inf
        return Heartbeat(
            status=self.get_status(),
            is_recovered=self.replica.acceptor.ready,
            head=head,
            clock_remaining_s=clock_end_s - asyncio.get_running_loop().time(),
            remaining_s=self.replica.view.get_remaining_s(),
            is_closing=self.is_closing,
            uploads=self.ingest.describe_activity(self._failed_at),
            is_awaiting_uploads=self.is_awaiting_uploads,
            early_round=self._early_round,
            guidance=self.guidance.guidance if self.leader_id == self.config.id else None,
            unreachable_ids=tuple(
                key for key, state in self.peers.states.items() if state.heartbeat is None
            ),
            disk_fault=self.get_disk_fault(),
            close_error=self.close_failures.get_lasting_failure(),
            missing_data=self.replica.base_failures.get_lasting_failure(),
            settings_checksums=self.guidance.mismatches.settings_checksums,
            takes_batches=True,
            cluster_id=format_cluster_id(self.config.cluster_suffix),
        )

    def observe_heartbeat(self, heartbeat: Heartbeat) -> None:
        if heartbeat.head is not None:
            self.replica.view.observe_head(heartbeat.head, heartbeat.remaining_s)
            head = self.replica.view.get_head()
            if heartbeat.head.sequence == head.sequence and self._may_be_early():
                self._early_round = max(self._early_round, heartbeat.early_round)
        if heartbeat.guidance is not None and self.leader_id != self.config.id:
            self.guidance.guidance = heartbeat.guidance
        now_s = asyncio.get_running_loop().time()
        self.guidance.mismatches.observe_settings(
            heartbeat.status.id, heartbeat.settings_checksums, now_s
        )
        for batch in heartbeat.batches + heartbeat.forwarded_batches:
            with contextlib.suppress(ValueError):
                self.guidance.observe_batch(batch)
        for batch in heartbeat.batches:
            self._unforwarded.add_batch(batch, heartbeat.unreachable_ids)

    def accept_batch(self, batch: bytes) -> None:
        """Take reports from one of this replica's gateways, or raise `ValueError`."""
        self.guidance.observe_batch(batch)
        self._unsent.add_batch(batch, self.peers.states)

    def answer_heartbeat(self, heartbeat: Heartbeat) -> Heartbeat:
        """The reply also carries whatever a cut link keeps from the sender."""
        self.observe_heartbeat(heartbeat)
        reply, peer_id = self.create_heartbeat(), heartbeat.status.id
        if peer_id in self.peers.states:
            self._heartbeat_requests[peer_id] = (time.monotonic(), heartbeat)
        relayed = {
            key: item.uploads
            for key in heartbeat.unreachable_ids
            if (item := self._get_latest_heartbeat(key)) and accepts_uploads(item)
        }
        reply = replace(reply, relayed_uploads=relayed) if relayed else reply
        leader_id = self.leader_id or ""
        hears_leader = leader_id not in reply.unreachable_ids or self._sends_heartbeats(leader_id)
        if hears_leader and leader_id in heartbeat.unreachable_ids:
            reply = replace(reply, guidance=self.guidance.guidance)
        return self._attach_reports(reply, peer_id) if peer_id in reply.unreachable_ids else reply

    def _get_latest_heartbeat(self, peer_id: str) -> Heartbeat | None:
        """Return the peer's last reply, or else its last request if that is recent."""
        if (state := self.peers.states.get(peer_id)) and state.heartbeat:
            return state.heartbeat
        return self._heartbeat_requests[peer_id][1] if self._sends_heartbeats(peer_id) else None

    def _sends_heartbeats(self, peer_id: str) -> bool:
        request_time_s, _ = self._heartbeat_requests.get(peer_id, (-math.inf, None))
        return time.monotonic() - request_time_s < HEARTBEAT_TIMEOUT_S

    def _attach_reports(self, heartbeat: Heartbeat, peer_id: str) -> Heartbeat:
        return replace(
            heartbeat,
            batches=self._unsent.take_batches(peer_id),
            forwarded_batches=self._unforwarded.take_batches(peer_id),
        )

    async def exchange_heartbeats(self, peer_id: str) -> bool:
        """Return whether the peer replied, and more reports may wait in either direction."""
        heartbeat = self.create_heartbeat()
        is_reachable = peer_id not in heartbeat.unreachable_ids
        # Reports wait only for a reply that is due soon, since an old one would pass for new.
        if is_reachable or not self._sends_heartbeats(peer_id):
            heartbeat = self._attach_reports(heartbeat, peer_id)
        if not is_reachable:
            # That address may now belong to another cluster.
            heartbeat = replace(heartbeat, head=None, guidance=None)
        reply = await self.peers.exchange_heartbeats(peer_id, heartbeat)
        self.monitor.observe_replica(peer_id, reply.status if reply else None)
        if reply is not None:
            self.observe_heartbeat(reply)
        return reply is not None and (is_full(heartbeat) or is_full(reply))

    async def refresh_heartbeats(self) -> None:
        peer_ids = [key for key, state in self.peers.states.items() if state.heartbeat]
        await asyncio.gather(*map(self.exchange_heartbeats, peer_ids))

    async def send_heartbeats(self, peer_id: str) -> None:
        """Exchange heartbeats with one peer forever, and at once for a new head or a backlog."""
        while True:
            head = self.replica.view.head
            if not await self.exchange_heartbeats(peer_id):
                await self.replica.view.wait_for_change(head, HEARTBEAT_INTERVAL_S)

    async def copy_last_reports(self, peer_id: str) -> None:
        """Learn of the boxes that the peer has heard from, once it has answered a heartbeat."""
        while not self.peers.is_responsive(peer_id):
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        with contextlib.suppress(UnavailableError):
            reports, figures = await self.peers.fetch_last_reports(peer_id)
            await restore_reports(self.monitor, reports)
            restore_figures(self.monitor, figures)
            if reports:
                self._uncopied_peer_ids.clear()
        self._uncopied_peer_ids.discard(peer_id)

    async def follow_leader(self) -> None:
        """Stand for election forever, while the heartbeats that spread a leader's work arrive."""
        while True:
            candidate_id = None if self._find_missing_majority() else self.config.id
            try:
                leader_id = await self.membership.store.elect_leader(candidate_id)
            except MetadataUnavailableError:
                leader_id = None
            if leader_id != self.leader_id:
                logger.info("leader_changed", extra={"leader_id": leader_id})
            self.leader_id = leader_id
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def update_soft_state(self) -> None:
        """Step the controller forever."""
        while True:
            is_leader = self.leader_id == self.config.id
            self.guidance.advance_controller(is_leader)
            if is_leader and self.guidance.has_early_commits:
                self._shorten_round()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def _may_be_early(self) -> bool:
        """An older peer still calls a resumed round early, so that one must show a shorter end."""
        view, period_s = self.replica.view, self.config.fleet.round_period_s
        if (head := view.get_head()).frozen:
            return False
        is_short = view.get_age_s() + view.get_remaining_s() < EARLY_ROUND_FRACTION * period_s
        return head.round != self._resumed_round or is_short

    def _continue_early_rounds(self) -> None:
        """Otherwise every box would first be told of a whole round, and would start to train."""
        view, period_s = self.replica.view, self.config.fleet.round_period_s
        head = view.get_head()
        # A resume gives the round a whole period, and this replica may have missed the freeze.
        is_whole = head.frozen or view.get_remaining_s() > EARLY_ROUND_FRACTION * period_s
        is_resumed, self._seen_round = is_whole and head.round == self._seen_round, head.round
        if head.frozen or is_resumed:
            self._early_round, self._shortening, self._resumed_round = 0, (0, 0.0), head.round
        elif self.guidance.has_early_commits and 0 < self._early_round == head.round - 1:
            self._shorten_round()

    def _shorten_round(self) -> None:
        """Heartbeats spread the earlier deadline, since every replica keeps the earliest."""
        view = self.replica.view
        head, remaining_s = view.get_head(), view.get_remaining_s()
        limit_s = self.guidance.limit_remaining_s(remaining_s)
        view.observe_head(head, limit_s)
        if not head.frozen:
            shortened_s = self._shortening[1] if self._shortening[0] == head.round else 0.0
            self._shortening = (head.round, shortened_s + remaining_s - limit_s)
            if self._shortening[1] > (1 - EARLY_ROUND_FRACTION) * self.config.fleet.round_period_s:
                self._early_round = head.round

    async def update_status_periodically(self) -> None:
        while True:
            try:
                self._update_health()
                self.monitor.observe_replica(self.config.id, self.get_status())
            except Exception as error:
                self._warnings = (f"monitoring fails, so warnings are missing: {error!r}",)
                self.monitor.replicas[self.config.id] = self.get_status()
                raise
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def _update_health(self) -> None:
        heartbeats = self.collect_heartbeats()
        # As a flood begins, the counts of held updates are too stale to compare.
        has_failure = len(self._observe_failures()) < len(heartbeats)
        fraction = HELD_FRACTION_MIN if has_failure else 0.0
        self._flood_closer_id = select_closer(heartbeats, self.leader_id, fraction)
        reason = find_blocked_reason(heartbeats, self.config.id)
        if reason and not self._blocked_reason and not self.replica.waiting_reason:
            logger.warning("rounds_blocked", extra={"reason": reason})
        self._blocked_reason = reason
        warnings = self.guidance.mismatches.list_warnings(asyncio.get_running_loop().time())
        warnings += self.monitor.list_warnings() + self.outdated_state.warnings
        self.monitor.has_slow_disk = self.disk.is_slow
        if self.monitor.has_slow_disk:  # no `fault`, since it still works and may be needed
            warnings += (f"a replica's disk is slow: a write takes over {PROBE_DURATION_MAX_S} s",)
        if failure := self.replica.catch_up_failures.get_lasting_failure():
            warnings += (failure,)
        elif self.peers.states and self.replica.acceptor.ready:  # until then it is catching up
            warnings += tuple(filter(None, [self.replica.archive.describe_unproven_files()]))
        if len(warnings) > len(self._warnings):
            logger.warning("fleet_warnings", extra={"warnings": warnings})
        self._warnings = warnings

    async def follow_manifests(self) -> None:
        """Show each decided round to the controller, the monitor and the spool, forever."""
        archive, view = self.replica.archive, self.replica.view
        self.monitor.first_round = view.get_head().round
        while True:
            head = view.get_head()
            self._spool.prune_rounds(head.round - 1)
            with contextlib.suppress(UnavailableError):
                details = await self.replica.versions.read_details(head.current)
                self.guidance.follow_model(head, details.architecture)
                self.guidance.update_bytes = self.aggregator.estimate_update_bytes(
                    details.architecture
                )
                catalog = await archive.read_catalog(head)
                tasks = catalog.known_tasks or self.guidance.tasks
                self.monitor.known_task_names = tuple(task.name for task in tasks)
                for key in catalog.manifests[-ROUND_COUNT_MAX:]:
                    last = self.monitor.last_manifest
                    if last is None or key.round > last.round:
                        self.monitor.observe_manifest(
                            await archive.read_manifest(key), view.last_decision
                        )
            await view.wait_for_change(head, 5.0)

    def _create_replica(self) -> Replica:
        config = self.config
        settings = ReplicaSettings(
            own_id=config.id,
            replica_ids=tuple(replica.id for replica in config.replicas),
            round_period_s=config.fleet.round_period_s,
            start_frozen=config.start_frozen,
            initial_model=self.aggregator.initial_model,
            manifest_retention_s=config.manifest_retention_days * 86_400,
            restored_round=config.restored_version,
            shares_small_steps=config.start_with_small_steps
            or self.aggregator.policy.variants.shares_small_steps,
        )
        old_directory = config.data_dir / "uploads"
        environment = Environment(
            write_payload=self._spool.write_payload,
            old_upload_disk=DirectoryDisk(old_directory) if old_directory.exists() else None,
            blob_disk=self.disk,
            generations=self.access,
            peers=self.peers,
            metadata=self.membership.store,
            aggregator=self.aggregator,
            get_unix_time=time.time,
            list_absences=self._list_absences,
            count_boxes_by_variant=self.monitor.count_boxes_by_variant,
            get_flood_closer=self._get_flood_closer,
        )
        return Replica(settings, environment)
