"""Time new gate data, a publish, a promote and a rollback, and measure the replica's memory.

PYTHONPATH=examples/resnet18 taskset -c 0-3 python -m benchmarks.rounds.publish \\
    --model resnet18:create_backbone --shape 224 224 3
"""

import asyncio
import dataclasses
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.rounds.measurement import ResourceMeter, create_parser, print_result, time_call
from mirabel.cluster import publishing
from mirabel.cluster.local import LocalCluster
from mirabel.cluster.ports import PortReservation
from mirabel.learning.datasets import write_dataset
from mirabel.learning.examples import LabelledData
from mirabel.learning.spec import ModelSpec, TaskSpec
from mirabel.learning.updates import create_random_update
from tests.support.clusters import create_plan
from tests.support.coordinators import FleetAccess

TASKS = (TaskSpec("crowding", 4), TaskSpec("hazards", 3), TaskSpec("doors", 2))


async def time_close(directory, seed):
    fleet = FleetAccess(directory)
    async with fleet.session:
        round_number, version = await fleet.get_open_round()
        payload = create_random_update(fleet.model, seed, bits=2.0, deviation=1e-6)
        await fleet.send_upload(fleet.create_upload("box-0", round_number, version, payload))
        started_s = time.monotonic()
        manifest = await fleet.decide_round(round_number)
    if manifest.status != "committed":
        raise ValueError(f"round {round_number} was skipped: {manifest.reason}")
    return time.monotonic() - started_s


def measure_commands(directory, spec, frame_count):
    random = np.random.default_rng(0)
    inputs = random.integers(256, size=(frame_count, *spec.input_shape), dtype=np.uint8)
    labels = tuple(np.arange(frame_count) % task.class_count for task in TASKS)
    data_file = directory / "gate.npz"
    write_dataset(data_file, spec, LabelledData(inputs, labels))
    figures = {}
    with PortReservation() as ports:
        plan = create_plan(
            directory, ports, box_count=0, spec=spec, round_period_s=1000, start_frozen=True
        )
        started_s = time.monotonic()
        with LocalCluster(
            directory, dataclasses.replace(plan, validation_file=data_file)
        ) as cluster:
            figures["start_s"] = time.monotonic() - started_s
            client, model_file = cluster.create_operator_client(), plan.initial_model_file
            with ResourceMeter(cluster.read_nodes().coordinators[0].pids) as meter:
                publishing.publish_model(client, model_file)  # it waits for version 1's measurement
                for seed in range(2):
                    figures[f"close_{seed}_s"] = asyncio.run(time_close(directory, seed))
                figures["gate_data_s"] = time_call(publishing.replace_gate_data, client, data_file)
                figures["canary_s"] = time_call(publishing.publish_model, client, model_file, "a=b")
                figures["promote_s"] = time_call(publishing.promote_canary, client)
                figures["rollback_s"] = time_call(client.roll_back, 1)
    return figures | {"peak_rss_mb": round(meter.peak_rss_mb)}


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--model", default=ModelSpec(TASKS).factory, metavar="MODULE:FACTORY")
    parser.add_argument("--shape", type=int, nargs="+", default=[28, 28])
    parser.add_argument("--frames", type=int, default=1000)
    options = parser.parse_args()
    spec = ModelSpec(TASKS, options.model, input_shape=tuple(options.shape))
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        print_result(**measure_commands(Path(name).resolve(), spec, options.frames))


if __name__ == "__main__":
    main()
