"""Give some buses a few labels of last night, and measure the next night on a bus that got none.

    python benchmarks/photographs/late_labels.py photographs.npz FLEET_DIRECTORY

The fleet must be running, from `mirabel up` with a model for 96 px mosaics. Each box gets 8 frames
a second from a camera that meets the drift, and from one that does not. The last box gets no label.
"""

import argparse
import http.client
import json
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import numpy as np

from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.harness.data.photograph_drifts import PHOTOGRAPH_DRIFTS, apply_photograph_drift
from mirabel.harness.data.sources import MosaicSource, Part

FRAMES_PER_S, FRAME_COUNT = 8, 400


class Answer(NamedTuple):
    time_s: float  # since the phase began
    token: str
    labels: list[int]  # the true ones
    error_rate: float
    variant: int


class Bus:
    def __init__(self, url: str, source: MosaicSource, index: int, drift: str) -> None:
        self._connection = http.client.HTTPConnection(urlsplit(url).netloc)
        self._task_names, self._frame_count = source.spec.task_names, 0
        self._frames, self._labels = source.draw_examples(
            Part.UNLABELLED_REQUESTS, 0, FRAME_COUNT, index
        )
        # Labels are for other photographs than those that are measured later.
        first, self._first_labels = source.draw_examples(
            Part.LABELLED_REQUESTS, 0, FRAME_COUNT, index
        )
        generator = np.random.default_rng(index)
        self._first = apply_photograph_drift(drift, 1.0, first, generator)
        self._second = apply_photograph_drift(drift, 1.0, self._frames, generator)

    def send_frame(self, camera: str, night: int, time_s: float) -> Answer | None:
        """`night` is 0 by day. Return `None` for a refusal."""
        self._frame_count += camera == "front"
        row = self._frame_count % FRAME_COUNT
        frame = (self._frames, self._first, self._second)[night][row]
        labels = (self._first_labels if night == 1 else self._labels)[row].tolist()
        tensor = {"name": "image", "datatype": "UINT8", "shape": [1, *frame.shape]}
        request = {
            "id": "frame",
            "parameters": {"camera": camera},
            "inputs": [tensor | {"parameters": {"binary_data_size": frame.nbytes}}],
            "outputs": [{"name": f"{name}.label"} for name in self._task_names],
        }
        reply = self._post("/v2/models/_all/infer", request, frame.tobytes())
        if "error" in reply:
            return None
        is_wrong = np.not_equal([item["data"][0] for item in reply["outputs"]], labels)
        token, variant = (reply["parameters"][key] for key in ("label_token", "model_variant"))
        return Answer(time_s, token, labels, float(is_wrong.mean()), variant)

    def post_labels(self, answers: list[Answer]) -> int:
        entries = [
            {"token": answer.token, "task": name, "label": label}
            for answer in answers
            for name, label in zip(self._task_names, answer.labels, strict=True)
        ]
        return int(self._post("/v1/labels", {"labels": entries})["accepted"])

    def _post(self, path: str, document: dict, content: bytes = b"") -> dict:
        text = json.dumps(document).encode()
        headers = {"Inference-Header-Content-Length": str(len(text))} if content else {}
        self._connection.request("POST", path, text + content, headers)
        return json.load(self._connection.getresponse())


def play_phase(
    name: str, buses: list[Bus], operator: OperatorClient, night: int, duration_s: float
) -> list[list[Answer]]:
    """Print each camera's errors, and return the front cameras' answers."""
    answers, start_s = defaultdict(list), time.monotonic()
    while (time_s := time.monotonic() - start_s) < duration_s:
        for index, bus in enumerate(buses):
            for camera in ("front", "cabin"):
                if answer := bus.send_frame(camera, night * (camera == "front"), time_s):
                    answers[index, camera].append(answer)
        time.sleep(max(start_s + time_s + 1 / FRAMES_PER_S - time.monotonic(), 0))
    print(name)
    for index, box in enumerate(sorted(operator.list_boxes(), key=lambda box: box.id)):
        for camera in box.cameras:
            items = answers[index, camera.id]
            switch_s = max((x.time_s for x in items if x.variant != items[-1].variant), default=0)
            error_rate = np.mean([item.error_rate for item in items if item.time_s >= switch_s])
            print(
                f"    {box.id} {camera.id}: {camera.state}, on variant {items[-1].variant} from "
                f"{switch_s:.1f} s, and then {error_rate:.1%} wrong",
                flush=True,
            )
    return [answers[index, "front"] for index in range(len(buses))]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("photographs", type=Path)
    parser.add_argument("fleet", type=Path)
    parser.add_argument("--drift", choices=PHOTOGRAPH_DRIFTS, default="night")
    parser.add_argument("--frames", type=int, default=67, help="labelled on each other box")
    parser.add_argument("--day-s", type=float, default=60, help="after the labels")
    arguments = parser.parse_args()
    layout, source = FleetLayout(arguments.fleet), MosaicSource(arguments.photographs, 96, 21)
    operator = OperatorClient(layout.operator_config_file)
    buses = [
        Bus(box.url, source, i, arguments.drift) for i, box in enumerate(layout.read_nodes().boxes)
    ]
    play_phase("day", buses, operator, 0, 10)
    night = play_phase("first night", buses, operator, 1, 25)
    play_phase("morning", buses, operator, 0, 10)
    pairs = zip(buses[:-1], night, strict=False)
    counts = [bus.post_labels(answers[-arguments.frames :]) for bus, answers in pairs]
    play_phase(f"day, after {counts} labels", buses, operator, 0, arguments.day_s)
    play_phase("second night", buses, operator, 2, 40)


if __name__ == "__main__":
    main()
