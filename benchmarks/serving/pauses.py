"""Late requests in a dense fleet when servers or a generator shard lose their CPU.

    taskset -c 0-3 python benchmarks/serving/pauses.py

Three boxes in ten get 262 requests/s and the rest 20, from the shards that `mirabel run` uses.
SIGSTOP and SIGCONT stand in for a hypervisor that withholds a vCPU. Several `--serving` values run
at the same time, each on its share of the boxes. There is no agent, trainer or coordinator.
"""

import argparse
import functools
import gc
import os
import signal
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np
from fleet import read_scheduler_statistics
from serve_mirabel import serve_model
from workload import SPEC, TASK_NAME

from mirabel.box.serving.priority import SERVER_REAL_TIME_PRIORITY, raise_priority
from mirabel.cluster.ports import PortReservation
from mirabel.common.processes import fork_process, raise_open_file_limit
from mirabel.common.toml_files import convert_settings
from mirabel.harness.clock import RunClock
from mirabel.harness.data.pools import PoolKey, ScenePools
from mirabel.harness.history.requests import Outcome, classify_outcomes, list_request_files
from mirabel.harness.history.run import create_history
from mirabel.harness.load.generator import count_shards, start_shards
from mirabel.harness.runner.playback import create_workload, describe_run
from mirabel.harness.scenario import Scenario
from mirabel.harness.workers import Workers
from mirabel.learning.policy.policies import split_policy

SURGING_FRACTION = 0.3
WARM_UP_S = 4
PAUSES_MS = (30, 45, 60, 75)
PAUSE_INTERVAL_S = 0.713  # not a multiple of any period in the shard
# A slowed process is paused for the first time, and then runs for the second.
SLOWDOWNS_MS = ((12, 12), (12, 8), (12, 5))
SLOWDOWN_S = 0.5
SERVER_GROUP_COUNT = 4  # the timers of about 30 servers are on one vCPU
ROW_COUNT = 1000


class Phase(NamedTuple):
    name: str
    start_s: float
    end_s: float
    pauses: list[tuple[float, float, int | None]]  # start, duration, server group or None


def plan_phases(steady_s, repeat_count):
    """Servers are paused last, because a pause raises their margins for a minute."""
    phases = [Phase("no pause", WARM_UP_S, WARM_UP_S + steady_s, [])]

    def add_phase(name, interval_s, offsets_s, pause_ms, groups):
        start_s = phases[-1].end_s
        pauses = [
            (start_s + 0.2 + index * interval_s + offset_s, pause_ms / 1000, group)
            for index, group in enumerate(groups * repeat_count)
            for offset_s in offsets_s
        ]
        end_s = start_s + repeat_count * len(groups) * interval_s
        phases.append(Phase(name, start_s, end_s, pauses))

    if not repeat_count:
        return phases
    for pause_ms in PAUSES_MS:
        add_phase(f"shard {pause_ms} ms", PAUSE_INTERVAL_S, [0], pause_ms, [None])
    for pause_ms, run_ms in SLOWDOWNS_MS:
        name = f"shard at {run_ms / (pause_ms + run_ms):.0%} speed"
        offsets_s = np.arange(0, SLOWDOWN_S, (pause_ms + run_ms) / 1000).tolist()
        add_phase(name, PAUSE_INTERVAL_S + SLOWDOWN_S, offsets_s, pause_ms, [None])
    for pause_ms in PAUSES_MS:
        groups = list(range(SERVER_GROUP_COUNT))
        add_phase(f"servers {pause_ms} ms", PAUSE_INTERVAL_S / 2, [0], pause_ms, groups)
    return phases


def build_workload(box_count, duration_s, seed, directory):
    surge = {"kind": "surge", "start_s": 0, "duration_s": duration_s, "task": TASK_NAME}
    document = {
        "name": "pauses",
        "seed": seed,
        "duration_s": duration_s,
        "box_count": box_count,
        "traffic": {
            "box_rate_sigma": 0,
            "task_mix": dict(zip(SPEC.task_names, (0.4, 0.4, 0.2), strict=True)),
        },
        "events": [surge | {"boxes": [0, SURGING_FRACTION], "rate_per_s": 250}],
    }
    images = np.random.default_rng(seed).integers(0, 256, (ROW_COUNT, 28, 28), np.uint8)
    keys = [PoolKey(task, None, flag) for task in range(len(SPEC.tasks)) for flag in (False, True)]
    pools = ScenePools(
        SPEC, images, np.indices((ROW_COUNT, 3))[0] % 3, dict.fromkeys(keys, range(ROW_COUNT))
    )
    scenario = convert_settings(document, Scenario, "pauses")
    return create_workload(scenario, pools, directory, RunClock())


def sleep_until(clock, time_s):
    time.sleep(max(0.0, time_s - clock.get_time_s()))


def inject_pauses(clock, phase, shard_pid, server_pids):
    for start_s, duration_s, group in phase.pauses:
        pids = [shard_pid] if group is None else server_pids[group::SERVER_GROUP_COUNT]
        for time_s, action in ((start_s, signal.SIGSTOP), (start_s + duration_s, signal.SIGCONT)):
            sleep_until(clock, time_s)
            for pid in pids:
                os.kill(pid, action)


def play_phases(workload, urls, shard_count, phases, server_pids):
    """Return the CPU seconds of each server and of all shards in the first phase."""
    create_history(workload.directory, describe_run(workload, "dpp", shard_count))
    with Workers() as shards:
        start_shards(shards, workload, urls, shard_count)
        raise_priority(-20, SERVER_REAL_TIME_PRIORITY + 2)
        workload.clock.start(0.1)
        pid_groups = [*([pid] for pid in server_pids), shards.list_pids()]
        readings_ns = []
        for time_s in (phases[0].start_s, phases[0].end_s):
            sleep_until(workload.clock, time_s)
            readings_ns.append([read_scheduler_statistics(pids)[0] for pids in pid_groups])
        for phase in phases:
            inject_pauses(workload.clock, phase, shards.list_pids()[0], server_pids)
        while shards.count_running():
            time.sleep(0.1)
    cpu_s = np.diff(readings_ns, axis=0)[0] / 1e9
    return cpu_s[:-1], cpu_s[-1]


def print_results(workload, variants, phases, server_cpu_s, shard_cpu_s):
    files = list_request_files(workload.directory)
    requests = np.concatenate([block for file in files for block in file.read_blocks()])
    outcomes = classify_outcomes(requests, workload.scenario.deadline_ms)
    times_s = requests["scheduled_us"] / 1e6
    in_phases = [(phase.start_s <= times_s) & (times_s < phase.end_s) for phase in phases]
    box_indices = np.arange(workload.scenario.box_count)
    is_surging = box_indices < round(SURGING_FRACTION * len(box_indices))
    groups = []
    for index, variant in enumerate(variants):
        print(f"variant {index}: {variant or 'default'}")
        for name, selection in (("surging", is_surging), ("quiet", ~is_surging)):
            is_member = selection & (box_indices % len(variants) == index)
            groups.append(is_member[requests["box_index"]])
            selected = groups[-1] & in_phases[0]
            latencies_ms = np.percentile(requests["latency_us"][selected], [50, 99, 100]) / 1000
            print(
                f"  {name:8} {1e6 * server_cpu_s[is_member].sum() / selected.sum():4.0f} "
                f"us/request, {np.mean(outcomes[selected] == Outcome.REFUSED):.3%} refused, "
                f"p50/p99/max {latencies_ms.round()} ms"
            )
    print(f"{len(files)} shards: {1e6 * shard_cpu_s / in_phases[0].sum():.0f} us/request")
    print("phase                 max lag, ms   late or lost on surging + quiet boxes, by variant")
    for phase, in_phase in zip(phases, in_phases, strict=True):
        counts = [np.sum(outcomes[in_phase & group] >= Outcome.LATE) for group in groups]
        cells = map("{:6} + {:<4}".format, counts[::2], counts[1::2])
        print(f"{phase.name:22}{requests['send_lag_us'][in_phase].max() / 1000:11.0f}", *cells)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--boxes", type=int, default=100)
    parser.add_argument("--seconds", type=float, default=15, help="before the first pause")
    parser.add_argument("--repeats", type=int, default=3, help="of each pause, for each process")
    parser.add_argument("--shards", type=int, help="default: as in `mirabel run`")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--serving", action="append", help="settings such as safety_margin_ms=30")
    arguments = parser.parse_args()
    variants = arguments.serving or [""]
    phases = plan_phases(arguments.seconds, arguments.repeats)
    raise_open_file_limit()
    gc.freeze()
    with PortReservation() as ports, tempfile.TemporaryDirectory() as name:
        directory, server_pids, urls = Path(name), [], {}
        for index in range(arguments.boxes):
            variant = variants[index % len(variants)]
            _, settings = split_policy(f"dpp,target_latency_ms=90,{variant}".rstrip(","))
            port = ports.reserve_port()
            serve = functools.partial(serve_model, port, directory, "metered", **settings)
            server_pids.append(fork_process(serve))
            urls[index] = f"http://127.0.0.1:{port}"
        time.sleep(3)
        workload = build_workload(arguments.boxes, phases[-1].end_s + 1, arguments.seed, directory)
        shard_count = arguments.shards or count_shards(workload, list(urls))
        cpu_s = play_phases(workload, urls, shard_count, phases, server_pids)
        for pid in server_pids:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
        print_results(workload, variants, phases, *cpu_s)


if __name__ == "__main__":
    main()
