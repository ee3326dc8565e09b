"""Be each bus's camera: send JPEG frames to every box of a local cluster, and then their labels.

Every few seconds it prints, for each model that answered, the share of right answers per task.
For a detection task it prints the share of the labelled objects that were found.
"""

import argparse
import contextlib
import csv
import itertools
import json
import random
import struct
import threading
import time
import urllib.error
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path

COUNT_TASK, DETECTION_TASK = "count", "objects"
DEADLINE_S = 0.150
REPORT_INTERVAL_S = 10
LABEL_ATTEMPT_COUNT = 3

opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))  # ignores `http_proxy`
lock = threading.Lock()
outcomes: Counter[str] = Counter()
results: dict[tuple[int, int], dict[str, list[bool]]] = defaultdict(lambda: defaultdict(list))


def post(url: str, body: bytes, headers: dict[str, str]) -> dict:
    with opener.open(urllib.request.Request(url, body, headers), timeout=10) as reply:
        return json.load(reply)


def infer_all_tasks(box_url: str, frame_id: str, jpeg: bytes) -> dict:
    """Send the file as a binary BYTES tensor: its length, and then its content."""
    tensor = struct.pack("<I", len(jpeg)) + jpeg
    entry = {"name": "encoded_image", "datatype": "BYTES", "shape": [1]}
    entry["parameters"] = {"binary_data_size": len(tensor)}
    header = json.dumps({"id": frame_id, "inputs": [entry]}).encode()
    headers = {"Inference-Header-Content-Length": str(len(header))}
    return post(f"{box_url}/v2/models/_all/infer", header + tensor, headers)


def post_labels(box_url: str, entries: list[dict]) -> bool:
    """Post the labels again while the box's disk is slow or full. Return false if it stays so."""
    body = json.dumps({"labels": entries}).encode()
    for _ in range(LABEL_ATTEMPT_COUNT):
        with contextlib.suppress(OSError):
            if "dropped" not in post(f"{box_url}/v1/labels", body, {}):
                return True
        time.sleep(1)
    return False


def list_confident_boxes(reply: dict) -> list[tuple[list[float], float, int]]:
    """Return each box's left, top, right and bottom, its score and its class."""
    data = {output["name"]: output["data"] for output in reply["outputs"]}
    corners, scores, classes = (
        data[f"{DETECTION_TASK}.{x}"] for x in ("boxes", "scores", "classes")
    )
    return [(corners[4 * i :][:4], x, classes[i]) for i, x in enumerate(scores) if x >= 0.5]


def compute_overlap(first: list[float], second: list[float]) -> float:
    """Return the intersection over the union."""
    inner = [*map(max, first[:2], second[:2]), *map(min, first[2:], second[2:])]
    shared, *areas = (max(x[2] - x[0], 0) * max(x[3] - x[1], 0) for x in (inner, first, second))
    return shared / (sum(areas) - shared)


def check_answers(reply: dict, labels: dict, class_names: dict) -> dict[str, list[bool]]:
    """Return whether each task's answer is right, or whether each object was found."""
    checks = {}
    for output in reply["outputs"]:
        task, _, name = output["name"].partition(".")
        if name == "boxes":
            found = [(box, class_names[task][i]) for box, _, i in list_confident_boxes(reply)]
            checks[task] = [
                any(
                    x == item["class"] and compute_overlap(box, item["box"]) >= 0.5
                    for box, x in found
                )
                for item in labels[task]
            ]
        if name != "label":
            continue
        answer, label = output["data"][0], labels[task]
        if task == COUNT_TASK:
            checks[task] = [abs(answer - label) <= 0.2 * label]
        else:
            checks[task] = [class_names[task][answer] == label]
    return checks


def read_labels(directory: Path) -> list[dict]:
    with (directory / "labels.csv").open(newline="") as file:
        rows = [row | {COUNT_TASK: int(row[COUNT_TASK])} for row in csv.DictReader(file)]
    if (path := directory / f"{DETECTION_TASK}.json").exists():
        coco = json.loads(path.read_text())
        names = {item["id"]: item["name"] for item in coco["categories"]}
        for item in coco["annotations"]:
            x, y, width, height = item["bbox"]
            entry = {"box": [x, y, x + width, y + height], "class": names[item["category_id"]]}
            rows[item["image_id"]].setdefault(DETECTION_TASK, []).append(entry)
    return rows


def run_camera(
    box: dict, rows: list[dict], arguments: argparse.Namespace, stop: threading.Event
) -> None:
    # A dataset's classes get their indices in alphabetical order.
    tasks = rows[0].keys() - {DETECTION_TASK}
    class_names = {task: sorted({row[task] for row in rows}) for task in tasks}
    class_names[DETECTION_TASK] = class_names["subject"]
    generator, newest_version, due_s = random.Random(), 0, time.monotonic()
    for labels in itertools.cycle(rows):
        if stop.wait(max(due_s - time.monotonic(), 0)):
            return
        due_s = max(due_s + 1 / arguments.rate, time.monotonic())
        jpeg = (arguments.directory / labels["file"]).read_bytes()
        frame_id, sent_at_s = f"frame-{generator.getrandbits(64):x}", time.monotonic()
        try:
            reply = infer_all_tasks(box["url"], frame_id, jpeg)
        except OSError as error:
            status = error.code if isinstance(error, urllib.error.HTTPError) else None
            with lock:
                outcomes[{503: "refused", 504: "late"}.get(status, "failed")] += 1
            continue
        is_late = time.monotonic() - sent_at_s > DEADLINE_S
        version, checks = int(reply["model_version"]), check_answers(reply, labels, class_names)
        with lock:
            outcomes["late" if is_late else "on time"] += 1
            outcomes["from an older version"] += version < newest_version
            for task, is_right in checks.items():
                results[version, reply["parameters"]["model_variant"]][task].extend(is_right)
        newest_version = max(version, newest_version)
        if generator.random() >= arguments.label_fraction:
            continue
        token = reply["parameters"]["label_token"]
        entries = [{"token": token, "task": task, "label": labels[task]} for task in checks]
        if not post_labels(box["url"], entries):
            with lock:
                outcomes["with labels not taken"] += 1


def print_results(elapsed_s: float) -> None:
    with lock:
        for (version, variant), tasks in sorted(results.items()):
            shares = [f"{task} {sum(row) / len(row):4.0%}" for task, row in tasks.items()]
            model = f"version {version}, variant {variant}"
            print(
                f"{elapsed_s:4.0f} s  {model}: {len(tasks[COUNT_TASK]):4} frames ",
                *shares,
                sep="  ",
                flush=True,
            )
        results.clear()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="JPEG files and labels.csv")
    parser.add_argument("--data-dir", type=Path, required=True, help="as given to `mirabel up`")
    parser.add_argument("--duration", type=float, default=20, help="seconds")
    parser.add_argument("--rate", type=float, default=30, help="frames per second to each box")
    parser.add_argument("--label-fraction", type=float, default=0.25)
    arguments = parser.parse_args()
    boxes = json.loads((arguments.data_dir / "cluster.json").read_text())["boxes"]
    stop, started_at_s = threading.Event(), time.monotonic()
    rows = read_labels(arguments.directory)
    threads = [
        threading.Thread(target=run_camera, args=(box, rows[index :: len(boxes)], arguments, stop))
        for index, box in enumerate(boxes)
    ]
    for thread in threads:
        thread.start()
    try:
        while (remaining_s := started_at_s + arguments.duration - time.monotonic()) > 0:
            time.sleep(min(REPORT_INTERVAL_S, remaining_s))
            print_results(time.monotonic() - started_at_s)
    except KeyboardInterrupt:
        pass
    finally:
        stop.set()
    for thread in threads:
        thread.join()
    print("Frames:", ", ".join(f"{count} {name}" for name, count in outcomes.items() if count))


if __name__ == "__main__":
    main()
