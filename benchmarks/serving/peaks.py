"""Closed-loop peaks of several servers on one core, in short alternating steps.

    python benchmarks/serving/peaks.py --work-dir DIR [--cores 0 1 2 3] [--baseline CHECKOUT]

A shared host changes speed within seconds. compare.py measures each server for half a minute, so
its ratios vary by as much. Here the servers alternate every second, and the ratios are of totals.
"""

import contextlib
import statistics

import compare


def main():
    arguments = compare.parse_arguments(__doc__, repeat_count=20, duration_s=0.5)
    comparison = compare.Comparison(arguments)
    for case in arguments.cases:
        names = ["mirabel", "mosec"]
        names += ["mlserver"] if case.startswith("json") else []
        names += ["baseline"] if arguments.baseline else []
        names += ["minimal"] if case == "binary-1" else []
        peaks = {name: [] for name in names}
        with contextlib.ExitStack() as stack:
            loads = {}
            for name in names:
                is_peer = name in compare.PEER_SETTINGS
                settings = comparison.tune_peer(name, case) if is_peer else (0, 0)
                loads[name] = stack.enter_context(comparison.start_server(name, case, settings))
            for _ in range(arguments.repeats):
                for name in names:
                    peaks[name].append(compare.measure_peak(loads[name], name, case))
        for name, values in peaks.items():
            print(
                f"{case:10} {name:9} {statistics.mean(values):7,.0f} requests/s "
                f"({min(values):,.0f}-{max(values):,.0f}), "
                f"Mirabel is {sum(peaks['mirabel']) / sum(values):.2f}x",
                flush=True,
            )


if __name__ == "__main__":
    main()
