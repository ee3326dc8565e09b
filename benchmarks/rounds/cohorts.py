"""Simulate a fleet with cohorts and without, and print what the sampling costs.

    python -m benchmarks.rounds.cohorts --boxes 1000

`drift` is a surge into a drift on 30% of the boxes, and `wide_drift` on all of them. In `congested`
those 30% also have slow links, and in each round another tenth of the fleet is offline at the end.
`congested_surge` has no drift, so surging and quiet boxes share one model. In `slow_onset` the
links become so slow that the early round's uploads outlast it. In `stale_reports` the
surge moves to another task while every report is 10 s old.
"""

import argparse

import numpy as np
from msgspec.structs import replace

from benchmarks.rounds.measurement import print_result
from mirabel.harness.events import Drift, Offline, ReportDelay, SlowLink, Surge
from mirabel.harness.scenario import load_scenario
from mirabel.harness.simulation.simulation import simulate_scenario
from mirabel.learning.policy.policies import get_policy

DURATION_S, ONSET_S = 360, 60
SPAN = {"start_s": ONSET_S, "duration_s": DURATION_S - ONSET_S}
SURGING = (0.0, 0.3)


def create_burst(boxes):
    surge = Surge(**SPAN, boxes=boxes, task="stop_crowding", rate_per_s=250)
    return [surge, Drift(**SPAN, boxes=boxes, task="stop_crowding", severity=0.8)]


def create_congestion():
    """Dropouts start every 60 s and last 60 s, each on other boxes."""
    link = {"uplink_mbit_s": 0.5, "downlink_mbit_s": 2, "reset_probability": 0.1}
    dropouts = [
        Offline(start_s=start_s, duration_s=60, boxes=(first + offset, first + offset + width))
        for index, start_s in enumerate(range(ONSET_S - 3, DURATION_S - 3, 60))
        for first, width in ((0.0, 0.03), (0.3, 0.07))
        for offset in [index * width]
    ]
    return [SlowLink(**SPAN, boxes=SURGING, **link), *dropouts]


CASES = {
    "drift": create_burst(SURGING),
    "wide_drift": create_burst((0.0, 1.0)),
    "congested": create_burst(SURGING) + create_congestion(),
    "congested_surge": create_burst(SURGING)[:1] + create_congestion(),
    "slow_onset": [*create_burst(SURGING), SlowLink(**SPAN, boxes=SURGING, uplink_mbit_s=0.1)],
    "stale_reports": [
        ReportDelay(start_s=0, duration_s=DURATION_S, delay_s=10, jitter_s=4),
        Surge(start_s=ONSET_S, duration_s=150, boxes=SURGING, task="door_counting", rate_per_s=250),
        Surge(start_s=210, duration_s=150, boxes=(0.4, 0.7), task="road_hazards", rate_per_s=250),
    ],
}


def measure_case(name, box_count, cohort_size, seed, worker_count):
    scenario = load_scenario("stadium_exit", seed, box_count)
    scenario = replace(scenario, duration_s=DURATION_S, events=tuple(CASES[name]))
    policy = get_policy("dpp", {"aggregation.cohort_size": cohort_size})
    metrics = simulate_scenario(scenario, policy, worker_count=worker_count)
    weights, rounds = np.array(metrics.task_weights)[:, 1:], metrics.rounds
    print_result(
        case=name,
        seed=seed,
        cohort_size=cohort_size,
        bad_percent=100 * metrics.bad_answer_rate,
        update_counts=[item.update_count for item in rounds],
        commit_delays_s=[round(item.commit_delay_s, 1) for item in rounds],
        # In points: the surging boxes' share of the weight, less their share of the requests.
        share_errors=[
            round(100 * (item.surging_weight_share - item.surging_request_share), 1)
            for item in rounds
        ],
        task_weight_variation=float(np.abs(np.diff(weights, axis=0)).sum() / 2),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--boxes", type=int, default=1000)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--cohort-sizes", nargs="+", type=int, default=[300, 10**6])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    for seed in options.seeds:
        for name in options.cases:
            for cohort_size in options.cohort_sizes:
                measure_case(name, options.boxes, cohort_size, seed, options.workers)


if __name__ == "__main__":
    main()
