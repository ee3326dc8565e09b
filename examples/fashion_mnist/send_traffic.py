"""Send a running cluster images from a camera that was mounted upside down, and their labels.

It prints the accuracy of each model version on images that it has not sent before.
"""

import argparse
import json
import time
import urllib.error
import urllib.request
from pathlib import Path

import numpy as np

TASK = "stop_crowding"  # in the Fashion-MNIST dataset file, the ten articles
ROWS_PER_REQUEST = 4
REQUEST_INTERVAL_S = 0.02
LABEL_ATTEMPT_COUNT = 3


def post_json(url: str, document: dict) -> dict:
    body = json.dumps(document).encode()
    request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
    with urllib.request.urlopen(request, timeout=10) as response:
        return json.load(response)


def classify_images(box_url: str, request_id: str, images: np.ndarray) -> tuple[int, list, str]:
    """Return the model version that answered, its label for each image, and the label token."""
    tensor = {"name": "image", "datatype": "UINT8", "shape": images.shape}
    request = {"id": request_id, "inputs": [tensor | {"data": images.ravel().tolist()}]}
    reply = post_json(f"{box_url}/v2/models/{TASK}/infer", request)
    outputs = {output["name"]: output["data"] for output in reply["outputs"]}
    return int(reply["model_version"]), outputs["label"], reply["parameters"]["label_token"]


def post_label(box_url: str, label: dict) -> bool:
    """Post the label again while the box's disk is slow or full. Return false if it stays so."""
    for _ in range(LABEL_ATTEMPT_COUNT):
        try:
            if "dropped" not in post_json(f"{box_url}/v1/labels", {"labels": [label]}):
                return True
        except urllib.error.HTTPError as error:
            if error.code not in (503, 504):
                raise
        time.sleep(1)
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True, help="as given to `mirabel up`")
    parser.add_argument("--dataset", type=Path, required=True)
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    arguments = parser.parse_args()
    boxes = json.loads((arguments.data_dir / "cluster.json").read_text())["boxes"]
    with np.load(arguments.dataset) as dataset:
        images, labels = dataset["images"][:, ::-1], dataset[f"labels_{TASK}"]

    results_by_version: dict[int, list[bool]] = {}
    end_s = time.monotonic() + arguments.duration
    for index in range(len(images) // ROWS_PER_REQUEST):
        if time.monotonic() > end_s:
            break
        time.sleep(REQUEST_INTERVAL_S)
        url, request_id = boxes[index % len(boxes)]["url"], f"request-{index}"
        rows = slice(index * ROWS_PER_REQUEST, (index + 1) * ROWS_PER_REQUEST)
        try:
            version, answers, token = classify_images(url, request_id, images[rows])
        except urllib.error.HTTPError as error:
            print(f"{request_id}: status {error.code}: {error.read().decode()}")
            continue
        results_by_version.setdefault(version, []).extend(labels[rows] == answers)
        label = {"token": token, "label": labels[rows].tolist()}
        if not post_label(url, label):
            print(f"{request_id}: the box did not confirm the label")

    for version, results in sorted(results_by_version.items()):
        print(f"version {version}: {np.mean(results):.0%} of {len(results)} correct")


if __name__ == "__main__":
    main()
