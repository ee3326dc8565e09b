"""Time the history's writer and `write_results` on a generated record of a surge.

    python benchmarks/results/history.py DIRECTORY [--boxes 1000] [--duration 960]

The records are random, with the size and shape of a `stadium_exit` run. They say nothing about
the system; only the times and sizes are results.
"""

import argparse
import resource
import time
from pathlib import Path

import numpy as np

from mirabel.harness.history.events import ComputeSample, EventWriter, Injection
from mirabel.harness.history.requests import REQUEST_DTYPE, RequestWriter
from mirabel.harness.history.run import RunInfo, create_history
from mirabel.harness.results.writer import write_results

SHARD_COUNT = 8
APPEND_RECORD_COUNT = 1000


def generate_second(generator, second, boxes, rates):
    box_indices = generator.permutation(np.repeat(boxes, generator.poisson(rates)))
    count = len(box_indices)
    requests = np.zeros(count, REQUEST_DTYPE)
    requests["scheduled_us"] = np.sort(generator.integers(0, 10**6, count)) + second * 10**6
    requests["send_lag_us"] = generator.exponential(500, count)
    requests["latency_us"] = generator.uniform(10_000, 130_000, count)
    requests["box_index"] = box_indices
    requests["task_index"] = generator.integers(0, 3, count)
    requests["correct"] = generator.random(count) < 0.85
    requests["status"], requests["version"] = 200, 1
    return requests


def write_history(directory, run):
    """Return the duration of every call of `append_requests`."""
    create_history(directory, run)
    surging = np.arange(run.box_count) < 0.3 * run.box_count
    start_s, end_s = run.duration_s * 3 / 16, run.duration_s * 15 / 16
    events = EventWriter(directory, "events")
    for kind in ("surge", "drift"):
        indices = tuple(np.flatnonzero(surging).tolist())
        events.append_event(
            Injection(kind=kind, time_s=start_s, end_s=end_s, box_indices=indices, task="a")
        )
    for second in range(0, run.duration_s, 5):
        for box in range(run.box_count):
            training_s = second // 10 * 4.0
            events.append_event(
                ComputeSample(time_s=second, box_index=box, serving_s=0, training_s=training_s)
            )
    events.close()

    generator, durations_s = np.random.default_rng(1), []
    for shard in range(SHARD_COUNT):
        boxes, count = np.arange(shard, run.box_count, SHARD_COUNT), 0
        writer = RequestWriter(directory, f"shard-{shard}")
        for second in range(run.duration_s):
            rates = np.where(surging[boxes] & (start_s <= second < end_s), 262, 20)
            requests = generate_second(generator, second, boxes, rates)
            count += len(requests)
            for offset in range(0, len(requests), APPEND_RECORD_COUNT):
                started_s = time.perf_counter()
                writer.append_requests(requests[offset : offset + APPEND_RECORD_COUNT])
                durations_s.append(time.perf_counter() - started_s)
        writer.close(count)
    return np.array(durations_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--boxes", type=int, default=1000)
    parser.add_argument("--duration", type=int, default=960)
    arguments = parser.parse_args()
    run = RunInfo(
        scenario="generated",
        policy="none",
        seed=1,
        mode="simulated",
        duration_s=arguments.duration,
        box_ids=tuple(f"box-{index:04}" for index in range(arguments.boxes)),
        coordinator_count=3,
        task_names=("a", "b", "c"),
        deadline_ms=150,
        round_period_s=120,
        shard_count=SHARD_COUNT,
    )
    durations_us = write_history(arguments.directory, run) * 1e6
    started_s = time.perf_counter()
    count = write_results(arguments.directory).offered
    elapsed_s = time.perf_counter() - started_s
    byte_count = sum(path.stat().st_size for path in arguments.directory.rglob("*.requests"))
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000
    median_us, p99_us = np.percentile(durations_us, (50, 99))
    print(f"{count:,} requests, {byte_count / count:.1f} bytes each on disk")
    print(f"append of {APPEND_RECORD_COUNT} records: p50 {median_us:.0f} us, p99 {p99_us:.0f} us")
    print(f"write_results: {elapsed_s:.1f} s, peak memory {peak_mb:.0f} MB")


if __name__ == "__main__":
    main()
