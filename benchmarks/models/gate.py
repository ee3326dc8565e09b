"""The gate with ResNet-18 at 224 px and 1,000 frames: its time, and a replica's start and memory.

Run it on four cores. The weights and frames are random, which changes neither time nor memory.
"""

import argparse
import asyncio
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
sys.path.append(str(Path(__file__).parents[2] / "examples" / "resnet18"))

import numpy as np
import resnet18

import mirabel
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.common.files import compute_digest
from mirabel.learning.aggregation.gate import ValidationGate
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.learning.exchange.updates import create_random_update
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.policy.policies import get_policy
from mirabel.wire.client import CoordinatorClient, Upload, create_session

FRAME_COUNT = 1000
BOX_COUNT = 8
TASKS = tuple(mirabel.TaskSpec(name, 5) for name in ("first", "second", "third"))
SPEC = mirabel.ModelSpec(TASKS, "resnet18:create_backbone", input_shape=(224, 224, 3))


def compare_with_runtime(model, weights, data, repeat_count):
    gate, prepared = ValidationGate(model, data), model.prepare(weights)
    print(f"The gate in {prepared.precision}:")
    reference = gate.create_reference(weights, None)
    for _ in range(repeat_count):
        started_at_s = time.perf_counter()
        prepared.compute_features(data.inputs)
        pass_s = time.perf_counter() - started_at_s
        gate.check_accuracy(weights, reference, 0.1)
        gate_s = time.perf_counter() - started_at_s - pass_s
        print(f"one pass {pass_s:.2f} s, gate {gate_s:.2f} s, ratio {gate_s / pass_s:.2f}")


async def play_rounds(layout, model, round_count):
    operator = OperatorClient(layout.operator_config_file)
    (replica,) = layout.read_nodes().coordinators
    payloads = [create_random_update(model, seed, 1.0, 1e-5) for seed in range(BOX_COUNT)]
    async with create_session(None) as session:
        clients = {
            box_id: CoordinatorClient(
                session, [replica.url], operator.enroll_box(box_id).credential
            )
            for box_id in (f"box-{index}" for index in range(BOX_COUNT))
        }
        for index in range(2 * round_count):
            if index == round_count:
                replace_gate_data_and_publish(layout)
            operator.freeze_fleet()
            state = operator.resume_fleet()  # the round gets a full period
            for (box_id, client), payload in zip(clients.items(), payloads, strict=True):
                digest = compute_digest(payload)
                await client.upload_update(
                    Upload(state.round, box_id, state.model.version, digest, payload)
                )
            while not (manifests := operator.list_manifests(state.round - 1)):
                await asyncio.sleep(0.5)
            manifest = manifests[0]
            print(
                f"round {manifest.round}: {manifest.status} with {len(manifest.updates)} updates, "
                f"{manifest.commit_delay_s:.2f} s after its deadline; the replica's peak memory "
                f"is {read_peak_memory(replica.pids[0]) / 1e6:.0f} MB"
            )


def replace_gate_data_and_publish(layout):
    for name, *options in (
        ("gate-data", "gate.npz"),
        ("publish", "canary.safetensors", "--canary", "depot=north", "--force"),
    ):
        started_at_s = time.monotonic()
        command = [sys.executable, "-m", "mirabel", name, *options, "--data-dir", layout.directory]
        subprocess.run(command, cwd=layout.directory.parent, check=True, stdout=subprocess.DEVNULL)
        print(f"{name}: {time.monotonic() - started_at_s:.1f} s")


def read_peak_memory(pid):
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def measure_replica(model, weights, data, directory, round_count):
    (directory / "model.safetensors").write_bytes(model.serialize(weights))
    (directory / "canary.safetensors").write_bytes(model.serialize(model.initialize_weights(1)))
    write_dataset(directory / "gate.npz", SPEC, data)
    command = [
        *(sys.executable, "-m", "mirabel", "up", "--data-dir", directory / "fleet"),
        *("--boxes", "0", "--coordinators", "1", "--round-period", "20", "--model", SPEC.factory),
        *("--weights", directory / "model.safetensors", "--validation", directory / "gate.npz"),
        "--force",  # the labels are random
    ]
    model, _, _ = anchor_model(model, weights, data, get_policy("dpp").training)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, cwd=Path(resnet18.__file__).parent, **pipes) as process:
        try:
            times_s = {}
            for line in process.stdout:
                times_s[line.split()[0]] = time.monotonic()
                if line.startswith("Ready"):
                    break
            print(f"ready {times_s['Ready.'] - times_s['Starting']:.1f} s after its start")
            asyncio.run(play_rounds(FleetLayout(directory / "fleet"), model, round_count))
        finally:
            process.terminate()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    repeat_count = parser.parse_args().repeats
    model, generator = mirabel.load_model(SPEC), np.random.default_rng(0)
    weights = model.initialize_weights(0)
    frames = generator.integers(256, size=(FRAME_COUNT, *SPEC.input_shape), dtype=np.uint8)
    data = LabelledData(frames, tuple(generator.integers(5, size=(len(TASKS), FRAME_COUNT))))
    compare_with_runtime(model, weights, data, repeat_count)
    ranges = next(model.backbone.generate_int8_candidates(weights, frames[:16])).ranges
    weights = {**weights, INT8_RANGES: ranges}
    compare_with_runtime(model, weights, data, repeat_count)
    with tempfile.TemporaryDirectory() as directory:
        measure_replica(model, weights, data, Path(directory), repeat_count)


if __name__ == "__main__":
    main()
