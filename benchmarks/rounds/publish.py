"""Time closes and commands, and measure the replica's memory and what a commit adds to its disk.

PYTHONPATH=examples/resnet18 taskset -c 0-3 python -m benchmarks.rounds.publish \\
    --model resnet18:create_backbone --shape 96 96 3

The first publish anchors a large PyTorch model, so that the later figures are those of scales.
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
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN, VARIANT_COUNT_MAX
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.scheduling.detection import SCORE_MAX
from tests.support.clusters import create_plan
from tests.support.coordinators import FleetAccess

TASKS = (TaskSpec("crowding", 4), TaskSpec("hazards", 3), TaskSpec("doors", 2))


async def measure_close(directory, variants, founder_index=None):
    """Train `variants`, and found one more if `founder_index` is given. Return seconds and kB."""
    fleet = FleetAccess(directory)
    updates = [(index, index, 0) for index in variants]
    updates += [(founder_index, 0, int(SCORE_MAX))] if founder_index else []
    async with fleet.session:
        round_number, version = await fleet.get_open_round()
        pointer = await fleet.create_client("box-0-0").read_current_model()
        _, content = await fleet.send_request("GET", f"/v1/models/{pointer.digest}")
        model = fleet.model.read_architecture(content)
        for index, variant, score in updates:
            record = TrainingRecord(
                (100,) * 3, (10,) * 3, (1 / 3,) * 3, 10, version, variant, (score, 0, 0)
            )
            random = np.random.default_rng([round_number, index])
            delta = 1e-6 * random.standard_normal(model.parameter_count, np.float32)
            payload = encode_update(model, record, delta, 2.0)
            for member in range(PUBLIC_CONTRIBUTOR_COUNT_MIN):
                await fleet.send_upload(
                    fleet.create_upload(f"box-{index}-{member}", round_number, version, payload)
                )
        while not (await fleet.create_client("box-0-0").read_current_model()).error_rates:
            await asyncio.sleep(0.2)  # the replica is still measuring a published model
        started_s = time.monotonic()
        manifest = await fleet.decide_round(round_number, timeout_s=600)
    if len({update.variant for update in manifest.updates}) < len(updates):
        raise ValueError(f"round {round_number} did not train {len(updates)} models: {manifest}")
    duration_s = time.monotonic() - started_s
    paths = fleet.config.data_dir.glob(f"blobs/{round_number}-*")
    return round(duration_s, 2), sum(path.stat().st_size for path in paths) // 1000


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
                # The weights are random, and this waits for version 1's measurement.
                figures["note"] = publishing.publish_model(client, model_file, force=True).note
                figures["close_stable_s_kb"] = asyncio.run(measure_close(directory, [0]))
                for index in range(1, VARIANT_COUNT_MAX + 1):
                    asyncio.run(measure_close(directory, range(1, index), index))
                variants = range(VARIANT_COUNT_MAX + 1)
                figures["close_variant_s_kb"] = asyncio.run(measure_close(directory, [1]))
                figures["close_five_models_s_kb"] = asyncio.run(measure_close(directory, variants))
                figures["rounds_peak_rss_mb"] = round(meter.peak_rss_mb)
                figures["gate_data_s"] = time_call(publishing.replace_gate_data, client, data_file)
                figures["canary_s"] = time_call(
                    publishing.publish_model, client, model_file, "a=b", True
                )
                figures["promote_s"] = time_call(publishing.promote_canary, client, True)
                figures["rollback_s"] = time_call(client.roll_back, 3)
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
