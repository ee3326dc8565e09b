"""Record and check clusters under load and faults, and show that the checks can fail."""

import argparse
import asyncio
import gc
import random
import signal
import sys
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

from tools.promise_check import (
    label_checks,
    model_checks,
    round_checks,
    serving_checks,
    throughput_checks,
)
from tools.promise_check.evidence import Export, Result, read_exports, read_history
from tools.promise_check.faults import FaultSchedule
from tools.promise_check.history import History
from tools.promise_check.model import TORCH_FACTORY
from tools.promise_check.mutations import MUTATIONS
from tools.promise_check.recorder import Stage, record_run

_TORCH = ("--model", TORCH_FACTORY, "--precision")
_SCALES = ("training.parameters=scales",)
STAGES = {
    "1": Stage(1),
    "3": Stage(has_every_fault=True),
    "5": Stage(5),
    "tls": Stage(options=("--tls",)),
    "no-record": Stage(has_second_record=False, has_every_fault=True),
    "torch": Stage(options=(*_TORCH, "fp32")),
    "int8": Stage(options=(*_TORCH, "int8")),
    "scales": Stage(options=(*_TORCH, "fp32"), overrides=_SCALES, has_second_record=False),
    "scales-int8": Stage(options=(*_TORCH, "int8"), overrides=_SCALES),
    "pipelines": Stage(load_options=("--streaming",)),
    "partitions": Stage(gateway_count=2),
    "cores": Stage(
        options=(*_TORCH, "int8"), load_options=("--large",), gateway_count=0, device="native"
    ),
    "labels": Stage(
        gateway_count=0,
        device="native",
        label_log_bytes_max=1_000_000,
        keeps_box_disks=True,
        extra_steps=3 * ("roll back while the leader is killed", "freeze, kill the leader, resume"),
    ),
    "upgrade": Stage(gateway_count=0),
    "control": Stage(1),
}
# A stage without every fault gets this many, drawn from the seed.
SAMPLED_STEP_COUNT = 4
CONTROL_RULES = {"P1 wrong_output", "P2 manifests_differ", "P2 version_decreased"}
CONTROL_RULES |= {"P2 not_on_majority", "P3 version_decreased"}
CHECKS = serving_checks.CHECKS + round_checks.CHECKS + model_checks.CHECKS + label_checks.CHECKS
CHECKS += (throughput_checks.check_throughput,)
_PRINTED_CASE_COUNT = 3


def check_history(history: History, exports: dict[int, Export], checks: tuple = CHECKS) -> Result:
    result = Result()
    for check in checks:
        check(history, exports, result)
    return result


async def run_faults(options: argparse.Namespace, stage: str, schedule: FaultSchedule) -> None:
    if stage == "control":
        return await schedule.run_negative_control()
    draw, names = random.Random(f"{options.seed} {stage}"), list(schedule.list_steps())
    network_names = list(schedule.list_network_steps())
    if STAGES[stage].keeps_box_disks:
        names = [name for name in names if not name.startswith("damage")]
    if not (STAGES[stage].has_every_fault or options.every_fault or options.only):
        names = draw.sample(names, SAMPLED_STEP_COUNT)
        if network_names and not STAGES[stage].gateway_count:
            network_names = draw.sample(network_names, SAMPLED_STEP_COUNT)
    names += [*schedule.list_common_steps(), *network_names, *STAGES[stage].extra_steps]
    names = [name for name in names if options.only in name]
    names *= options.repeats
    draw.shuffle(names)
    return await (schedule.run_upgrade if stage == "upgrade" else schedule.run_steps)(names)


def list_missed_mutations(directory: Path, exports: dict[int, Export], original: Result) -> list:
    """Plant one violation of each rule, and return the rules that report no new case.

    Those of labels are planted apart, since a changed manifest would upset their balance.
    """
    missed_rules = []
    for is_labels in (False, True):
        history = read_history(directory)
        rules = [rule for rule in MUTATIONS if rule.startswith("labels") == is_labels]
        for rule in rules:
            MUTATIONS[rule](history)
        violations = check_history(
            history, exports, label_checks.CHECKS if is_labels else CHECKS
        ).violations
        missed_rules += [
            r for r in rules if not {*violations[r]} - {*original.violations.get(r, ())}
        ]
    return missed_rules


def print_cases(title: str, cases: list[str]) -> None:
    print(f"  {title}: {len(cases)}")
    for case in cases[:_PRINTED_CASE_COUNT]:
        print(f"    {case[:300]}")


def report_stage(stage: str, directory: Path, plants_violations: bool) -> bool:
    """Print the result of one stage, and return whether it passed."""
    history, exports = read_history(directory), read_exports(directory)
    result = check_history(history, exports)
    if stage == "control":
        print("Negative control: a single replica and every box return with old disks and records")
        print(f"  reported: {', '.join(sorted(result.violations))}")
        missed_rules = sorted(CONTROL_RULES - set(result.violations))
    else:
        print(f"Stage {stage}. Faults: {'; '.join(name for _, name in history.steps[1:])}")
        for name, text in result.figures.items():
            print(f"  {name}: {text}")
        print_cases(
            "late, with a stall of the host or the client that explains it", result.host_misses
        )
        if sources := Counter(case.split()[-3] for case in result.host_misses):
            print(f"    by source: {', '.join(f'{key} {n}' for key, n in sources.items())}")
        for rule, cases in sorted(result.violations.items()):
            print_cases(f"VIOLATION {rule}", cases)
        if history.recovery_failures or not plants_violations:
            return not result.violations
        missed_rules = list_missed_mutations(directory, exports, result)
        print(f"  planted violations: {len(MUTATIONS) - len(missed_rules)} of {len(MUTATIONS)}")
    if missed_rules:
        print(f"  NOT REPORTED: {', '.join(missed_rules)}")
    return not missed_rules and (stage == "control" or not result.violations)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tools.promise_check", description=__doc__)
    add_option = parser.add_argument
    add_option("--output-dir", type=Path, help="a stage that it already holds is only checked")
    add_option("--seed", type=int, default=random.randrange(10_000), help="default: random")
    add_option("--stages", nargs="+", choices=STAGES, help="default: all")
    add_option("--device", choices=("metered", "native"), default="metered", help="of the boxes")
    add_option("--every-fault", action="store_true", help="in every stage")
    add_option("--only", default="", metavar="TEXT", help="the faults whose names contain TEXT")
    add_option("--repeats", type=int, default=1, help="of each fault")
    add_option("--old-release", type=Path, metavar="PATH", help="the `mirabel` command of 0.4.0")
    options = parser.parse_args()
    gc.set_threshold(100_000)  # a history has millions of objects, and no cycles
    if options.stages is None:
        options.stages = [name for name in STAGES if name != "upgrade" or options.old_release]
    elif "upgrade" in options.stages and not options.old_release:
        parser.error("the stage `upgrade` needs --old-release")
    # Like SIGINT, this unwinds the recorder, which stops the processes that it started.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    output_directory = options.output_dir or Path(tempfile.mkdtemp(prefix="promise-check-"))
    print(f"Seed {options.seed}. Histories and logs are in {output_directory}.", flush=True)
    has_passed = True
    for stage in options.stages:
        directory = output_directory.absolute() / stage
        if not directory.exists():
            schedule = partial(run_faults, options, stage)
            old_executable = options.old_release.absolute() if stage == "upgrade" else None
            arguments = STAGES[stage], options.seed, schedule, options.device, old_executable
            asyncio.run(record_run(directory, *arguments))
        is_long = STAGES[stage].has_every_fault or STAGES[stage].gateway_count
        has_passed &= report_stage(stage, directory, bool(is_long and not options.only))
        sys.stdout.flush()
    print("Passed." if has_passed else "FAILED.")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
