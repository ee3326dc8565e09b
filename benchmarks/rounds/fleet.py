"""Real coordinator replicas under generated traffic, and the check of each round's outcome."""

import contextlib
import multiprocessing
import os
import signal
import tempfile
import time
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from benchmarks.rounds.generator import MARKER, RoundOrder, run_generator
from benchmarks.rounds.latency import run_proxy
from benchmarks.rounds.measurement import ResourceMeter, use_checkout, use_cores
from mirabel.cluster.local import LocalCluster, plan_local_coordinator
from mirabel.cluster.plan import LOCAL_RECORD_ROOT, FleetPlan
from mirabel.cluster.ports import PortReservation
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.aggregation.fleet_aggregator import ModelAggregator
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.protocol.aggregator import RoundBase
from mirabel.coordinator.protocol.records import Architecture, VersionDetails
from mirabel.coordinator.transport.replica_port import get_default_worker_count
from mirabel.harness.data.assets import prepare_assets
from mirabel.harness.data.sources import DataSettings
from mirabel.learning.exchange.updates import create_random_update, decode_update
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.policy.settings import FLOAT_BITS, CodecSettings
from mirabel.security.credentials import read_secret
from mirabel.wire.fleet import FleetSettings


@dataclass(frozen=True)
class Traffic:
    """By default, updates and downloads are the whole model, and links are as fast as loopback."""

    tls: bool = False
    is_compressed: bool = False

    @property
    def policy_overrides(self):
        uncompressed = {"codec": {"update_bits": FLOAT_BITS, "delta_bits": FLOAT_BITS}}
        return {} if self.is_compressed else uncompressed

    def create_shared_update(self, model):
        return create_random_update(
            model, 0, CodecSettings().update_bits if self.is_compressed else None
        )


@dataclass(frozen=True)
class Target:
    urls: tuple[str, ...]
    secret: bytes
    ca_file: Path | None
    spec: ModelSpec
    round_period_s: float
    traffic: Traffic


class Fleet:
    """The fleet is frozen between measured rounds, so each starts when it is asked to."""

    def __init__(self, cluster, config, connections, traffic, checks_model):
        self.cluster = cluster
        self.operator = cluster.create_operator_client()
        self._model = load_model(config.fleet.model)
        self._aggregator = ModelAggregator(config)
        self._connections = connections
        self._traffic = traffic
        self._checks_model = checks_model

    def play_round(
        self,
        upload_leads_s,
        sends_reports=False,
        during_round=lambda ends_at: None,
        after_round=lambda: None,
    ):
        """Play one round, check it, and return its figures.

        Uploads start between the two `upload_leads_s` before the round's end, or are paced if that
        is `None`. `during_round` may inject faults, and `after_round` end them.
        """
        state = self.operator.resume_fleet()
        ends_at = time.monotonic() + state.remaining_s
        window = upload_leads_s and tuple(ends_at - lead_s for lead_s in upload_leads_s)
        order = RoundOrder(state.round, state.model.version, ends_at, window, sends_reports)
        pids = [pid for node in self.cluster.read_nodes().coordinators for pid in node.pids[:1]]
        generator_pids = [process.pid for process in multiprocessing.active_children()]
        with ResourceMeter(pids) as meter, ResourceMeter(generator_pids) as generator_meter:
            for connection in self._connections:
                connection.send(order)
            during_round(ends_at)
            outcomes = [item for connection in self._connections for item in connection.recv()]
        after_round()
        self.operator.freeze_fleet()
        manifest = self.operator.list_manifests(state.round - 1)[0]
        self._check_round(manifest, outcomes)
        figures = summarize_outcomes(outcomes, ends_at)
        start_s = min(item.upload_started_at for item in outcomes)
        interval_s = (start_s, start_s + figures["uploads_90_percent_s"])
        return figures | {
            "servers_in_uploads": meter.measure_interval(*interval_s),
            "generators_in_uploads": generator_meter.measure_interval(*interval_s),
            "counted": len(manifest.updates),
            "server_cpu_s": meter.cpu_s,
            "busiest_main_process_cpu_s": meter.root_cpu_s_max,
            "server_peak_rss_mb": round(meter.peak_rss_mb),
        }

    def find_leader(self):
        return find_leader(self.operator)

    def kill_replica(self, replica_id, signal_number=signal.SIGKILL):
        signal_replica(self.cluster, replica_id, signal_number)

    def _check_round(self, manifest, outcomes):
        """Every receipt is in the manifest, and the model holds each listed update exactly once."""
        counted = {update.box_id: update for update in manifest.updates}
        if manifest.status != "committed" or len(counted) != len(manifest.updates):
            raise ValueError(
                f"round {manifest.round} is {manifest.reason or 'listing a box twice'}"
            )
        for outcome in outcomes:
            update = counted.get(outcome.box_id)
            if outcome.refusal is None and (update is None or update.digest != outcome.digest):
                raise ValueError(f"{outcome.box_id} has a receipt but was not counted")
        if not self._checks_model:  # another checkout takes another step from the same updates
            return
        model, aggregator = self._model, self._aggregator
        shared_update = self._traffic.create_shared_update(model)
        total = decode_update(model, shared_update)[1].copy()
        for update in () if self._traffic.is_compressed else manifest.updates:
            total[int(update.box_id.removeprefix("box-"))] += MARKER * update.weight
        base_model, committed = map(
            self.operator.download_model, (manifest.base_version, manifest.version)
        )
        base = RoundBase(manifest.base_version, VersionDetails(), {STABLE: base_model})
        summaries = dict.fromkeys(
            counted, aggregator.summarize_update(Architecture(), shared_update)
        )
        plan = aggregator.plan_round(base, summaries)
        result = aggregator.finish_round(base, plan, {STABLE: total.data})
        expected = result.models[STABLE].model_bytes
        vectors = [
            model.flatten_parameters(model.deserialize(item)) for item in (committed, expected)
        ]
        # In a quantised delta, the sum's rounding error moves a few parameters by a whole step.
        quantile = 0.9999 if self._traffic.is_compressed else 1.0
        error = np.quantile(np.abs(np.subtract(*vectors)), quantile)
        error_in_updates = error / (MARKER / len(counted))
        if error_in_updates > 0.25:
            raise ValueError(f"the model is off by {error_in_updates:.2f} of one update's marker")


def find_leader(operator):
    statuses = operator.get_statuses().values()
    return next(item.leader_id for item in statuses if getattr(item, "leader_id", None))


def signal_replica(cluster, replica_id, signal_number):
    for pid in cluster.read_nodes().get_node(replica_id).pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def summarize_outcomes(outcomes, ends_at):
    first_upload_at = min(item.upload_started_at for item in outcomes)
    receipts = [item for item in outcomes if item.refusal is None]
    last_upload_at = max(item.upload_ended_at for item in receipts)
    commit_at = min(item.commit_seen_at for item in outcomes)
    last_download_at = max(item.download_ended_at for item in outcomes)
    latencies_s = [item.upload_ended_at - item.upload_started_at for item in receipts]
    end_times_s = [item.upload_ended_at - first_upload_at for item in receipts]
    figures = {
        "sent": len(outcomes),
        "receipts": len(receipts),
        "round_s": last_download_at - first_upload_at,
        "uploads_s": last_upload_at - first_upload_at,
        "uploads_50_percent_s": np.quantile(end_times_s, 0.5),
        "uploads_90_percent_s": np.quantile(end_times_s, 0.9),
        "commit_after_uploads_s": commit_at - max(ends_at, last_upload_at),
        "commit_after_end_s": commit_at - ends_at,
        "downloads_s": last_download_at - commit_at,
        "upload_p50_ms": round(1000 * np.median(latencies_s)),
        "upload_max_ms": round(1000 * max(latencies_s)),
    }
    if report_latencies_s := [value for item in outcomes for value in item.report_latencies_s]:
        figures["reports"] = len(report_latencies_s)
        figures["failed_reports"] = sum(item.failed_report_count for item in outcomes)
        figures["report_p99_ms"] = round(1000 * np.quantile(report_latencies_s, 0.99))
    return figures


@contextlib.contextmanager
def run_coordinators(
    options,
    round_period_s,
    traffic,
    replica_count=3,
    has_record=False,
    assets=None,
    delay_port=lambda port: None,
):
    """Yield a cluster of frozen replicas. `delay_port` gets each port that other machines use."""
    assets = assets or prepare_assets(DataSettings(), seed=1)
    worker_count = options.workers
    if worker_count is None and options.checkout is None:  # an older checkout has no workers
        worker_count = get_default_worker_count(len(options.server_cores) // replica_count)
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory))
        ports = stack.enter_context(PortReservation())

        def plan_coordinator():
            plan = plan_local_coordinator(ports)
            delay_port(plan.port)
            delay_port(plan.etcd_peer_port)
            if not options.round_trip_ms:
                return plan
            proxy_ports = ports.reserve_port(), ports.reserve_port()
            for pair in zip(proxy_ports, (plan.port, plan.etcd_peer_port), strict=True):
                with use_cores(options.server_cores):
                    stack.enter_context(run_proxy(*pair, options.round_trip_ms / 1000))
            return replace(plan, replica_proxy_port=proxy_ports[0], etcd_proxy_port=proxy_ports[1])

        plan = FleetPlan(
            fleet=FleetSettings(
                fleet_id="benchmark",
                model=assets.spec,
                policy_overrides=traffic.policy_overrides,
                round_period_s=round_period_s,
            ),
            initial_model_file=assets.initial_model_file,
            validation_file=assets.validation_file,
            coordinators=tuple(plan_coordinator() for _ in range(replica_count)),
            boxes=(),
            tls=traffic.tls,
            start_frozen=True,
            record_root=LOCAL_RECORD_ROOT if has_record else None,
            worker_count=worker_count,
        )
        with use_cores(options.server_cores), use_checkout(options.checkout):
            # The launcher of an older checkout has no option for cores.
            cluster = stack.enter_context(LocalCluster(Path(directory), plan, cores_per_box=None))
        yield cluster


@contextlib.contextmanager
def run_fleet(options, box_count, round_period_s, traffic, replica_count=3, has_record=False):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            run_coordinators(options, round_period_s, traffic, replica_count, has_record)
        )
        config = read_toml(cluster.layout.get_config_file("coordinator-0"), CoordinatorConfig)
        target = Target(
            tuple(node.url for node in cluster.read_nodes().coordinators),
            read_secret(config.secret_file),
            cluster.layout.ca_file if traffic.tls else None,
            config.fleet.model,
            round_period_s,
            traffic,
        )
        stack.enter_context(use_cores(options.client_cores))
        process_count = len(options.client_cores)
        shards = [range(index, box_count, process_count) for index in range(process_count)]
        connections = [stack.enter_context(_start_generator(shard, target)) for shard in shards]
        for connection in connections:
            connection.recv()
        yield Fleet(cluster, config, connections, traffic, options.checkout is None)


@contextlib.contextmanager
def _start_generator(indices, target):
    context = multiprocessing.get_context("spawn")
    connection, child_connection = context.Pipe()
    process = context.Process(target=run_generator, args=(child_connection, indices, target))
    process.start()
    child_connection.close()
    try:
        yield connection
    finally:
        process.kill()
        process.join()
