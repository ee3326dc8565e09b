"""Many simulations in parallel, each stored as one JSON file."""

import functools
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from mirabel.common.errors import InputError
from mirabel.common.files import compute_digest, write_atomically
from mirabel.harness.scenario import Scenario
from mirabel.harness.simulation.metrics import Metrics
from mirabel.harness.simulation.processes import run_in_processes
from mirabel.harness.simulation.simulation import simulate_scenario
from mirabel.learning.policy.policies import Policy, get_policy, split_policy

FORMAT_VERSION = 1


class Experiment(msgspec.Struct, frozen=True):
    scenario: Scenario
    policy: str  # as `parse_policy` reads it


class Result(msgspec.Struct, frozen=True):
    scenario: str
    data: str  # "synthetic", or the dataset file's name without its suffix
    seed: int
    box_count: int
    policy: str
    metrics: Metrics
    format_version: int = FORMAT_VERSION
    model: str | None = None  # MODULE:FACTORY, or `None` for the reference model


def parse_policy(text: str) -> Policy:
    return get_policy(*split_policy(text))


def run_experiments(
    experiments: Sequence[Experiment],
    directory: Path,
    process_count: int,
    on_result: Callable[[Result], None] = lambda result: None,
) -> list[Result]:
    """Simulate `experiments`, and write each result to `directory` as soon as it is known."""
    policies = [parse_policy(experiment.policy) for experiment in experiments]
    directory.mkdir(parents=True, exist_ok=True)
    worker_count = -(-process_count // max(len(experiments), 1))
    jobs = [
        functools.partial(simulate_scenario, experiment.scenario, policy, None, worker_count)
        for experiment, policy in zip(experiments, policies, strict=True)
    ]
    results = {}
    for index, metrics in run_in_processes(jobs, Metrics, process_count):
        scenario, policy = experiments[index].scenario, experiments[index].policy
        data = Path(scenario.data.source).stem
        result = Result(
            scenario.name,
            data,
            scenario.seed,
            scenario.box_count,
            policy,
            metrics,
            model=scenario.data.model,
        )
        name = compute_digest(msgspec.json.encode(experiments[index]))[:16]
        write_atomically(directory / f"{name}.json", msgspec.json.encode(result), durable=False)
        results[index] = result
        on_result(result)
    return [results[index] for index in sorted(results)]


def read_results(directory: Path) -> list[Result]:
    """Read every result in `directory` and below it."""
    results = []
    for path in sorted(directory.rglob("?" * 16 + ".json")):
        try:
            result = msgspec.json.decode(path.read_bytes(), type=Result)
        except msgspec.DecodeError as error:
            raise InputError(f"{path}: {error}") from None
        if result.format_version != FORMAT_VERSION:
            raise InputError(f"{path}: format_version = {result.format_version}, expected 1")
        results.append(result)
    return results
