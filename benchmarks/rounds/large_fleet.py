"""Real coordinators and gateways under a fleet of emulated boxes, and the figures of each phase."""

import contextlib
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil

from benchmarks.rounds.emulated_boxes import EmulatedFleet, Observations, Target
from benchmarks.rounds.fleet import Traffic, find_leader, run_coordinators, signal_replica
from benchmarks.rounds.measurement import create_parser, time_call, use_cores
from benchmarks.rounds.resnet_assets import prepare_resnet_assets
from mirabel.cluster.gateways import add_gateway
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.local import LocalCluster
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.plan import GatewayPlan, format_box_id
from mirabel.cluster.ports import PortReservation
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.transport.gateway_pool import GATEWAY_MODULE
from mirabel.gateway.config import GatewayConfig
from mirabel.learning.exchange.updates import create_random_update
from mirabel.learning.model.model import load_model
from mirabel.learning.policy.policies import get_policy
from mirabel.security.credentials import read_secret

DELIVERY_TIMEOUT_S = 40.0
GATEWAY_START_S = 3.0
FAULT_SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP}


def create_fleet_parser(description):
    parser = create_parser(description)
    parser.add_argument("--boxes", type=int, default=12_000)
    parser.add_argument("--round-period", type=float, default=120.0)
    parser.add_argument("--window-s", type=float, default=60.0, help="in which the boxes boot")
    parser.add_argument("--gateways", type=int, default=0, help="of one process, as the only URLs")
    parser.add_argument("--cold", action="store_true", help="each box first downloads the version")
    parser.add_argument("--resnet", action="store_true", help="boxes hold its base; needs PyTorch")
    parser.add_argument("--poll", action="store_true", help="the boxes open no stream")
    parser.add_argument(
        "--uplink-mbit-s",
        type=float,
        nargs=2,
        metavar=("LOW", "HIGH"),
        help="limit each box's uplink to a rate in this range, in 1,400-byte segments",
    )
    parser.add_argument(
        "--fleet-dir",
        type=Path,
        help="of a fleet from `mirabel init` that runs elsewhere; faults and CPU are then yours",
    )
    parser.add_argument("--burst-s", type=float, help="start the uploads this close to the end")
    parser.add_argument("--first-box", type=int, default=0, help="if several machines emulate")
    return parser


class CpuMeter:
    """Measures the servers' and the boxes' processes, by role, since its creation."""

    def __init__(self, box_pids):
        self._box_pids, self._first_steal_s = box_pids, psutil.cpu_times().steal
        self._started_s, self._first_s, self._processes = time.monotonic(), {}, {}
        self.sample_processes()
        self._first_s = {pid: cpu_s for pid, (_, cpu_s, _) in self._processes.items()}

    def sample_processes(self):
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.Error):
                if role := self._find_role(process):
                    usage = sum(process.cpu_times()[:2]), process.memory_info().rss
                    self._processes[process.pid] = (role, *usage)

    def sum_cpu_s(self):
        self.sample_processes()
        totals_s = Counter()
        for pid, (role, cpu_s, _) in self._processes.items():
            totals_s[role] += cpu_s - self._first_s.get(pid, 0.0)
        return {role: round(cpu_s, 1) for role, cpu_s in totals_s.items()}

    def summarize(self, box_count):
        self.sample_processes()
        elapsed_s, cores, memory = time.monotonic() - self._started_s, defaultdict(list), Counter()
        for pid, (role, cpu_s, rss_bytes) in self._processes.items():
            cores[role].append((cpu_s - self._first_s.get(pid, 0.0)) / elapsed_s)
            memory[role] += rss_bytes
        server_cores = sum(sum(items) for role, items in cores.items() if role != "boxes")
        return {
            "cores": {role: round(sum(items), 3) for role, items in cores.items()},
            "busiest_process_cores": {role: round(max(items), 3) for role, items in cores.items()},
            "server_cpu_ms_per_box": round(1000 * server_cores * elapsed_s / box_count, 2),
            "steal_s": psutil.cpu_times().steal - self._first_steal_s,
            "rss_mb": {role: round(size / 1e6) for role, size in memory.items()},
        }

    def _find_role(self, process):
        if process.pid in self._box_pids:
            return "boxes"
        if process.name() == "etcd":
            return "etcd"
        if GATEWAY_MODULE in (arguments := process.cmdline()):
            return "gateways"
        return "replicas" if "mirabel.cluster.launcher" in arguments else None


@dataclass
class LargeFleet:
    operator: OperatorClient
    cluster: LocalCluster | None
    boxes: EmulatedFleet
    box_ids: range

    def start_boxes(self, window_s):
        """Return the figures once every box has the current version."""
        meter, observations, started_s = self._create_meter(), Observations(), time.monotonic()
        self.boxes.start_boxes(window_s)
        time.sleep(window_s)
        times_s = observations.started_at
        self._wait_for_boxes(observations, times_s, 2 * DELIVERY_TIMEOUT_S)
        return {
            "boxes": len(self.box_ids),
            "with_version": len(times_s),
            "last_version_s": max(times_s) - started_s,
            **_summarize_reports(observations),
            **meter.summarize(len(self.box_ids)),
        }

    def play_round(self, fault=None, fault_lead_s=0.2):
        """Return the open round's figures. `fault` hits the leader's machine before its end."""
        meter, observations, box_count = self._create_meter(), Observations(), len(self.box_ids)
        state = self.operator.resume_fleet()
        ends_s, leader_id = time.monotonic() + state.remaining_s, find_leader(self.operator)
        time.sleep(max(ends_s - fault_lead_s - 1 - time.monotonic(), 0))
        meter.sample_processes()
        delivery_meter = self._create_meter()
        self.boxes.collect_observations(observations)
        time.sleep(max(ends_s - fault_lead_s - time.monotonic(), 0))
        if fault is not None:
            signal_replica(self.cluster, leader_id, FAULT_SIGNALS[fault])
        version = state.model.version + 1
        times_s = observations.delivered_at[version]
        self._wait_for_boxes(observations, times_s, DELIVERY_TIMEOUT_S)
        delivery_cpu_s = delivery_meter.sum_cpu_s()
        time.sleep(2)  # for the receipts
        self.boxes.collect_observations(observations)
        usage = meter.summarize(box_count)
        if fault is not None:
            signal_replica(self.cluster, leader_id, signal.SIGKILL)
        manifest = self.operator.list_manifests(state.round - 1)[0]
        if manifest.status != "committed":
            raise ValueError(f"round {manifest.round} was skipped: {manifest.reason}")
        listed_ids = [item.box_id for item in (*manifest.updates, *manifest.rejected)]
        receipt_ids = {key for number, key in observations.receipts if number == manifest.round}
        if len(set(listed_ids)) < len(listed_ids) or receipt_ids - set(listed_ids):
            raise ValueError(f"round {manifest.round} lists a box twice, or omits a receipt")
        commit_s = min(observations.heard_at[version])
        delays_s = np.array(times_s + [np.inf] * (box_count - len(times_s))) - commit_s
        drifted_s = np.array(observations.drifted_delivered_at[version]) - commit_s
        if fault is not None:
            self._restart_replica(leader_id)
        return {
            "boxes": box_count,
            "fault": fault,
            "uploads": observations.counts["uploads"],
            "upload_p50_p90_max_s": _round_quantiles(observations.upload_durations_s),
            "heard_p50_p90_max_s": _round_quantiles(
                np.array(observations.heard_at[version]) - commit_s
            ),
            "counted": len(manifest.updates),
            "commit_after_end_s": commit_s - ends_s,
            "delivered_p50_s": np.quantile(delays_s, 0.5, method="higher"),
            "delivered_p99_s": np.quantile(delays_s, 0.99, method="higher"),
            "drifted_p99_s": np.quantile(drifted_s, 0.99),
            "delivery_cpu_s": delivery_cpu_s,
            "download_bytes": observations.counts["downloaded_bytes"] // box_count,
            **_summarize_reports(observations),
            **usage,
        }

    def time_queries(self):
        operator, box_id = self.operator, format_box_id(self.box_ids[-1])
        states = Counter(item.state for item in operator.list_boxes())
        return {
            "status_s": time_call(operator.get_statuses),
            "boxes_s": time_call(operator.list_boxes),
            "explain_s": time_call(operator.explain_box, box_id),
            "dashboard_s": time_call(operator.send_with_failover, "GET", "/dashboard/data.json"),
            "metrics_s": time_call(operator.send_with_failover, "GET", "/metrics"),
            "states": dict(states),
        }

    def _create_meter(self):
        return CpuMeter([process.pid for process in self.boxes.processes])

    def _wait_for_boxes(self, observations, times_s, timeout_s):
        """Return once `times_s`, a list in `observations`, has an entry for every box."""
        timeout_s += time.monotonic()
        while len(times_s) < len(self.box_ids) and time.monotonic() < timeout_s:
            time.sleep(1)
            self.boxes.collect_observations(observations)

    def _restart_replica(self, replica_id):
        while self.cluster.read_nodes().get_node(replica_id).pids:
            time.sleep(0.1)
        self.cluster.restart_node(replica_id)


def _round_quantiles(values):
    return np.quantile(values, (0.5, 0.9, 1)).round(2).tolist()


def _summarize_reports(observations):
    latencies_s = observations.report_latencies_s
    return {
        "reports": len(latencies_s),
        "failed_reports": observations.counts["failed_reports"],
        "emulator_lag_s": observations.lag_s,
        "report_p99_ms": round(1000 * np.quantile(latencies_s, 0.99)),
    }


@contextlib.contextmanager
def _run_gateway(layout, port):
    """Yield its URL."""
    path = add_gateway(layout, GatewayPlan(port=port, process_count=1))
    with subprocess.Popen([sys.executable, "-m", "mirabel", "gateway", path]) as process:
        try:
            yield read_toml(path, GatewayConfig).url
        finally:
            process.terminate()


@contextlib.contextmanager
def run_large_fleet(options, delay_port=lambda port: None):
    with contextlib.ExitStack() as stack:
        cluster, layout = None, FleetLayout(options.fleet_dir)
        if options.fleet_dir is None:
            traffic = Traffic(tls=True, is_compressed=True)
            assets = prepare_resnet_assets() if options.resnet else None
            cluster = stack.enter_context(
                run_coordinators(
                    options, options.round_period, traffic, assets=assets, delay_port=delay_port
                )
            )
            layout, ports = cluster.layout, stack.enter_context(PortReservation())
            with use_cores(options.server_cores):
                for _ in range(options.gateways):
                    stack.enter_context(_run_gateway(layout, ports.reserve_port()))
            time.sleep(GATEWAY_START_S * bool(options.gateways))
        config = read_toml(layout.get_config_file("coordinator-0"), CoordinatorConfig)
        operator, fleet = OperatorClient(layout.operator_config_file), config.fleet
        urls = operator.config.coordinator_urls
        digest = operator.get_replica_status(urls[0]).fleet.model.digest
        content = operator.send_with_failover("GET", f"/v1/models/{digest}")
        model = load_model(fleet.model).read_architecture(content)
        codec = get_policy(fleet.policy, fleet.policy_overrides).codec
        gateways = [read_toml(path, GatewayConfig) for path in layout.list_config_files("gateway")]
        target = Target(
            urls=tuple(item.url for item in gateways) or urls,
            secret=read_secret(config.secret_file),
            ca_file=layout.ca_file if config.tls else None,
            fleet=fleet,
            update=create_random_update(model, 0, codec.get_update_bits(model.trains_scales)),
            has_model=not options.cold,
            has_streams=not options.poll,
            uplink_mbit_s=options.uplink_mbit_s,
            burst_s=options.burst_s,
        )
        box_ids = range(options.first_box, options.first_box + options.boxes)
        stack.enter_context(use_cores(options.client_cores))
        boxes = stack.enter_context(EmulatedFleet(target, box_ids, len(options.client_cores)))
        yield LargeFleet(operator, cluster, boxes, box_ids)
