"""Measure a detection task on real boxes with pycocotools: served mAP, and recovery from a drift.

    python -m benchmarks.photographs.detection PHOTOGRAPHS MODEL_FILE --drift night

MODEL_FILE has the mosaics' tasks, with or without `objects`; see docs/detection.md. Each run starts
a fleet, scores held-out frames, sends drifted traffic for two round periods, and scores again.
"""

import argparse
import asyncio
import contextlib
import io
import itertools
import json
import struct
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
from pycocotools.coco import COCO
from pycocotools.cocoeval import COCOeval

from benchmarks.photographs.blind_drifts import BLIND_FRAME_DRIFTS
from benchmarks.photographs.fleets import run_local_fleet
from benchmarks.photographs.further_drifts import FURTHER_DRIFTS
from mirabel.harness.data.frame_files import CAMERA_SIZE, create_coco_document, encode_jpeg
from mirabel.harness.data.photograph_drifts import PHOTOGRAPH_DRIFTS, apply_photograph_drift
from mirabel.harness.data.sources import MosaicSource, Part, draw_part
from mirabel.harness.load.messages import describe_label
from mirabel.learning.datasets.datasets import align_labels
from mirabel.learning.datasets.images import decode_image
from mirabel.learning.model.base_weights import create_spec
from mirabel.learning.model.detections import decode_boxes
from mirabel.learning.model.model import load_model
from mirabel.learning.model.model_files import decode_description

FACTORY = "resnet18:create_backbone"
SCORED_FRAME_COUNT, TRAFFIC_FRAME_COUNT, GATE_FRAME_COUNT = 2000, 6000, 1000


def draw_data(source, tasks, part, count):
    return align_labels(tasks, source.spec.tasks, draw_part(source, part, count))


def draw_frames(source, tasks, part, count, drift=None):
    data = draw_data(source, tasks, part, count)
    if drift:
        data.inputs[:] = apply_photograph_drift(drift, 1, data.inputs, np.random.default_rng(part))
    return [encode_jpeg(pixels, CAMERA_SIZE) for pixels in data.inputs], data.labels


def compute_map(task, labels, detections):
    """`detections` has each frame's corners in pixels, scores and classes."""
    results = [
        {
            "image_id": row,
            "category_id": index,
            "bbox": [x, y, right - x, bottom - y],
            "score": score,
        }
        for row, columns in enumerate(detections)
        for (x, y, right, bottom), score, index in zip(*(x.tolist() for x in columns), strict=True)
    ]
    with contextlib.redirect_stdout(io.StringIO()):
        truth = COCO()
        truth.dataset = create_coco_document(task, labels, [""] * len(labels)) | {"info": {}}
        truth.createIndex()
        evaluation = COCOeval(truth, truth.loadRes(results), "bbox")
        evaluation.evaluate()
        evaluation.accumulate()
        evaluation.summarize()
    return dict(zip(("mAP", "AP50"), (100 * evaluation.stats).round(2).tolist(), strict=False))


def score_offline(model, weights, files, labels):
    """Run the PyTorch module in float32."""
    detections, scale = [], CAMERA_SIZE * 2
    for start in range(0, len(files), 50):
        inputs = np.stack([decode_image(x, model.spec.input_shape) for x in files[start:][:50]])
        tasks = np.full(len(inputs), model.task_count - 1)
        answers = model.decide_labels(model.predict(weights, inputs, tasks).probabilities, tasks)
        detections += [(x.corners * scale, *x[1:]) for x in map(decode_boxes, answers)]
    return compute_map(model.spec.tasks[-1], labels[-1], detections)


async def infer_frame(session, url, content):
    tensor = struct.pack("<I", len(content)) + content
    entry = {"name": "encoded_image", "datatype": "BYTES", "shape": [1]}
    entry["parameters"] = {"binary_data_size": len(tensor)}
    header = json.dumps({"id": "frame", "inputs": [entry]}).encode()
    headers = {"Inference-Header-Content-Length": str(len(header))}
    route = f"{url}/v2/models/_all/infer"
    async with session.post(route, data=header + tensor, headers=headers) as reply:
        return reply.status, msgspec.json.decode(await reply.read())


async def score_served(session, urls, tasks, files, labels):
    replies = [None] * len(files)

    async def send_frames(index, url):
        for row in range(index, len(files), len(urls)):
            for _ in range(100):
                status, replies[row] = await infer_frame(session, url, files[row])
                if status == 200:
                    break
                await asyncio.sleep(0.05)

    await asyncio.gather(*itertools.starmap(send_frames, enumerate(urls)))
    outputs = [{x["name"]: np.array(x["data"]) for x in reply["outputs"]} for reply in replies]
    models = Counter(
        f"{x['model_version']}/{x['parameters']['model_variant']}/{x['parameters'].get('precision')}"
        for x in replies
    )
    result = {"models": dict(models)}
    for task, column in zip(tasks, labels, strict=True):
        if task.kind == "detection":
            names = [f"{task.name}.{name}" for name in ("boxes", "scores", "classes")]
            detections = [(x[names[0]].reshape(-1, 4), x[names[1]], x[names[2]]) for x in outputs]
            result |= compute_map(task, column, detections)
        else:
            answers = np.array([x[f"{task.name}.label"][0] for x in outputs])
            result[task.name] = round(100 * float(1 - task.find_wrong(answers, column).mean()), 2)
    return result


async def send_traffic(session, urls, tasks, files, labels, arguments):
    """Each labelled frame is new. Return the count of each status."""
    generator, statuses = np.random.default_rng(arguments.seed), Counter()
    labelled_rows = itertools.cycle(range(len(files)))

    async def send_frame(url, is_labelled):
        row = next(labelled_rows) if is_labelled else generator.integers(len(files))
        status, reply = await infer_frame(session, url, files[row])
        statuses[status] += 1
        if status == 200 and is_labelled:
            token = reply["parameters"]["label_token"]
            entries = [
                {
                    "token": token,
                    "task": task.name,
                    "label": describe_label(task, int(x[row]), CAMERA_SIZE),
                }
                for task, x in zip(tasks, labels, strict=True)
            ]
            async with session.post(f"{url}/v1/labels", json={"labels": entries}) as response:
                statuses["labels"] += (await response.json())["accepted"]

    started_at_s, interval_s = time.monotonic(), 1 / (arguments.rate * len(urls))
    async with asyncio.TaskGroup() as group:
        for index in range(int(2 * arguments.round_period / interval_s)):
            await asyncio.sleep(started_at_s + index * interval_s - time.monotonic())
            is_labelled = generator.random() < arguments.label_fraction
            group.create_task(send_frame(urls[index % len(urls)], is_labelled))
    return dict(statuses)


async def measure_fleet(directory, urls, tasks, frames, arguments):
    async with aiohttp.ClientSession() as session:
        print("clean, served:", await score_served(session, urls, tasks, *frames["clean"]))
        print("traffic:", await send_traffic(session, urls, tasks, *frames["traffic"], arguments))
        freeze = [sys.executable, "-m", "mirabel", "freeze", "--data-dir", directory]
        await (await asyncio.create_subprocess_exec(*freeze, stdout=subprocess.DEVNULL)).wait()
        print("drifted, after:", await score_served(session, urls, tasks, *frames["drifted"]))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photographs", type=Path)
    parser.add_argument("model_file", type=Path)
    parser.add_argument("--drift", default="night")
    parser.add_argument("--label-fraction", type=float, default=0.05)
    parser.add_argument("--boxes", type=int, default=3)
    parser.add_argument("--rate", type=float, default=100, help="frames a second to each box")
    parser.add_argument("--round-period", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    PHOTOGRAPH_DRIFTS.update(FURTHER_DRIFTS | BLIND_FRAME_DRIFTS)
    content = arguments.model_file.read_bytes()
    spec = msgspec.structs.replace(create_spec(decode_description(content)), factory=FACTORY)
    source = MosaicSource(arguments.photographs, spec.input_shape[0], arguments.seed, True)
    scored = (source, spec.tasks, Part.UNLABELLED_REQUESTS, SCORED_FRAME_COUNT)
    frames = {
        "clean": draw_frames(*scored),
        "drifted": draw_frames(*scored, arguments.drift),
        "traffic": draw_frames(
            source, spec.tasks, Part.LABELLED_REQUESTS, TRAFFIC_FRAME_COUNT, arguments.drift
        ),
    }
    if spec.feature_map:
        model = load_model(spec)
        for name in ("clean", "drifted"):
            result = score_offline(model, model.deserialize(content), *frames[name])
            print(f"{name}, offline in float32:", result, flush=True)
    gate = draw_data(source, spec.tasks, Part.VALIDATION, GATE_FRAME_COUNT)
    settings = (arguments.model_file, arguments.boxes, arguments.round_period)
    with run_local_fleet(spec, gate, *settings) as (directory, urls):
        asyncio.run(measure_fleet(directory, urls, spec.tasks, frames, arguments))


if __name__ == "__main__":
    main()
