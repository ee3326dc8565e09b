"""What learning costs where it should change nothing: real boxes against version 1, frame by frame.

    python -m benchmarks.photographs.no_harm photographs.npz v1.safetensors --drift snow

One fleet passes through `list_phases`. A row is one camera in one phase, on all boxes. Its loss is
the served error minus that of version 1 in INT8 on the same frames, in points.
"""

import argparse
import asyncio
import json
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import aiohttp
import numpy as np

from benchmarks.photographs import unlabelled
from benchmarks.photographs.fleets import run_local_fleet
from benchmarks.photographs.further_drifts import SIDE
from mirabel.harness.data.sources import MosaicSource, Part, draw_part

ROUND_PERIOD_S, GATE_FRAME_COUNT = 20, 1000
QUIET_RATE, BUSY_RATE = 12, 100  # frames a second


class Phase(NamedTuple):
    name: str
    duration_s: int
    cameras: dict[str, tuple[str, int]]  # by name: a case of unlabelled.py, and its rate
    label_fraction: float = 0.0
    wrong_label_fraction: float = 0.0


def list_phases(drift):
    ordinary = {"road": ("none", QUIET_RATE)}
    door = {"door": ("none", QUIET_RATE)}
    return [
        Phase("ordinary", 100, ordinary, 0.05, 0.1),
        *(Phase(name, 20, {"road": (f"none:{name}", QUIET_RATE)}) for name in unlabelled.CROWDS),
        Phase("after the crowds", 10, ordinary),
        Phase("parked", 30, {"road": ("none:parked", QUIET_RATE)}),
        Phase("after parking", 10, ordinary),
        Phase("covered", 30, {"road": ("none:covered", QUIET_RATE)}),
        Phase("after the cover", 10, ordinary | door),
        Phase("drift", 40, {"road": (drift, BUSY_RATE)} | door),
        Phase("after the drift", 40, ordinary | door),
    ]


async def infer_frame(session, url, camera, pixels):
    """Return the reply, or `None` if the request was not answered."""
    entry = {"name": "image", "datatype": "UINT8", "shape": [1, *pixels.shape]}
    entry["parameters"] = {"binary_data_size": pixels.nbytes}
    header = json.dumps({"id": "frame", "parameters": {"camera": camera}, "inputs": [entry]})
    async with session.post(
        f"{url}/v2/models/_all/infer",
        data=header.encode() + pixels.tobytes(),
        headers={"Inference-Header-Content-Length": str(len(header))},
    ) as response:
        return await response.json() if response.status == 200 else None


async def send_labels(session, url, reply, labels):
    token = reply["parameters"]["label_token"]
    pairs = zip(MODEL.spec.task_names, labels.tolist(), strict=True)
    entries = [{"token": token, "task": name, "label": label} for name, label in pairs]
    async with session.post(f"{url}/v1/labels", json={"labels": entries}) as response:
        response.raise_for_status()


async def stream_camera(session, url, phase, camera, data, generator):
    """Return the replies, and the seconds after which each was requested."""
    labels, started_at_s = np.stack(data.labels, axis=1), time.monotonic()
    times_s = np.arange(len(data)) * phase.duration_s / len(data)

    async def send_frame(row):
        reply = await infer_frame(session, url, camera, data.inputs[row])
        if reply and generator.random() < phase.label_fraction:
            offsets = generator.integers(1, unlabelled.CLASS_COUNTS)
            offsets *= generator.random(len(offsets)) < phase.wrong_label_fraction
            await send_labels(
                session, url, reply, (labels[row] + offsets) % unlabelled.CLASS_COUNTS
            )
        return reply

    requests = []
    for row, time_s in enumerate(times_s):
        await asyncio.sleep(started_at_s + time_s - time.monotonic())
        requests.append(asyncio.create_task(send_frame(row)))
    return await asyncio.gather(*requests), times_s


async def run_phases(urls, streams):
    """`streams` has each phase's frames by camera and box index. Return the replies likewise."""
    results, generator = [], np.random.default_rng(ARGUMENTS.seed)
    async with aiohttp.ClientSession() as session:
        for phase, frames in streams:
            requests = [
                stream_camera(session, urls[index], phase, camera, data, generator)
                for (camera, index), data in frames.items()
            ]
            results.append(dict(zip(frames, await asyncio.gather(*requests), strict=True)))
    return results


def compute_frozen_answers(prepared, inputs):
    parts = np.array_split(inputs, max(len(inputs) // 50, 1))
    probabilities = np.concatenate([prepared.predict_all(part) for part in parts])
    task_indices = np.tile(np.arange(MODEL.task_count), len(inputs))
    answers = MODEL.decide_labels(probabilities.reshape(len(task_indices), -1), task_indices)
    return answers.reshape(len(inputs), -1)


def summarize_camera(prepared, box_results):
    """`box_results` has each box's frames, replies and request times."""
    served, frozen, variants, first_variant_times_s = [], [], Counter(), []
    for data, replies, times_s in box_results:
        rows = [row for row, reply in enumerate(replies) if reply]
        outputs = [{x["name"]: x["data"][0] for x in replies[row]["outputs"]} for row in rows]
        answers = [[x[f"{name}.label"] for name in MODEL.spec.task_names] for x in outputs]
        labels = np.stack(data.labels, axis=1)[rows]
        served.append(np.array(answers) != labels)
        frozen.append(compute_frozen_answers(prepared, data.inputs[rows]) != labels)
        numbers = np.array([int(replies[row]["parameters"]["model_variant"]) for row in rows])
        variants.update(numbers.tolist())
        first_variant_times_s += times_s[rows][numbers > 0][:1].round(1).tolist()
    served_error, frozen_error = (100 * np.concatenate(x).mean() for x in (served, frozen))
    return {
        "frozen": round(frozen_error, 2),
        "loss": round(served_error - frozen_error, 2),
        "unanswered": sum(len(data) for data, *_ in box_results) - variants.total(),
        "answers_by_variant": dict(variants),
        "first_variant_times_s": first_variant_times_s,
        "version": max(
            int(x["model_version"]) for _, replies, _ in box_results for x in replies if x
        ),
    }


def draw_phase(phase, phase_index):
    return {
        (camera, index): unlabelled.draw_frames(
            case, index, Part.LABELLED_REQUESTS, rate * phase.duration_s, 2 * phase_index + offset
        )
        for offset, (camera, (case, rate)) in enumerate(phase.cameras.items())
        for index in range(ARGUMENTS.boxes)
    }


def main():
    phases = list_phases(ARGUMENTS.drift)
    streams = [(phase, draw_phase(phase, index)) for index, phase in enumerate(phases)]
    gate = draw_part(unlabelled.SOURCE, Part.VALIDATION, GATE_FRAME_COUNT)
    settings = (ARGUMENTS.weights, ARGUMENTS.boxes, ROUND_PERIOD_S)
    with run_local_fleet(MODEL.spec, gate, *settings) as (_, urls):
        results = asyncio.run(run_phases(urls, streams))
    prepared = MODEL.prepare(WEIGHTS)
    for (phase, frames), replies in zip(streams, results, strict=True):
        by_camera = defaultdict(list)
        for key, data in frames.items():
            by_camera[key[0]].append((data, *replies[key]))
        for camera, box_results in by_camera.items():
            figures = summarize_camera(prepared, box_results)
            print(json.dumps({"phase": phase.name, "camera": camera} | figures), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("dataset", type=Path)
    parser.add_argument("weights", type=Path)
    parser.add_argument("--drift", default="blind_night_gain")
    parser.add_argument("--boxes", type=int, default=4)
    parser.add_argument("--seed", type=int, default=31)
    unlabelled.ARGUMENTS = ARGUMENTS = parser.parse_args()
    unlabelled.SOURCE = MosaicSource(ARGUMENTS.dataset, SIDE, ARGUMENTS.seed)
    MODEL, WEIGHTS = unlabelled.load_anchored_model()
    main()
