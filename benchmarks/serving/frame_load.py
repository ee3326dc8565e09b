"""Offer evenly spaced frames to one server, check every answer, and send labels for some."""

import asyncio
import collections
import json
import time
import uuid

import numpy as np

from benchmarks.serving.resnet_workload import TASKS

DEADLINE_S = 0.150
WARM_UP_S = 1.0
LABEL_INTERVAL = 5  # frames


class FrameLoad:
    """A frame is one request to each of `model_names`, and counts as its worst reply."""

    def __init__(self, port, model_names, tensors, expected, tolerance, sends_labels=False):
        """`tensors` holds a description and the bytes of each frame's input."""
        self.port, self.model_names, self.tensors = port, model_names, tensors
        self.expected, self.tolerance, self.sends_labels = expected, tolerance, sends_labels
        self.versions = set()

    def offer_frames(self, rate_per_s, duration_s):
        """Return how many frames were `on_time`, `refused` and `late` after the warm-up."""
        return asyncio.run(self._offer_frames(rate_per_s, duration_s))

    async def _offer_frames(self, rate_per_s, duration_s):
        self.idle_connections, started_at_s, tasks = [], time.monotonic(), []
        warm_up_count = round(WARM_UP_S * rate_per_s)
        for index in range(warm_up_count + max(1, round(duration_s * rate_per_s))):
            due_s = started_at_s + index / rate_per_s
            await asyncio.sleep(due_s - time.monotonic())
            tasks.append(asyncio.create_task(self._send_frame(index, due_s)))
        outcomes = await asyncio.gather(*tasks)
        for _, writer in self.idle_connections:
            writer.close()
        return collections.Counter(outcomes[warm_up_count:])

    async def _send_frame(self, index, due_s):
        frame_index, request_id = index % len(self.tensors), str(uuid.uuid4())
        tensor, content = self.tensors[frame_index]
        tensor = tensor | {"parameters": {"binary_data_size": len(content)}}
        text = json.dumps({"id": request_id, "inputs": [tensor]}).encode()
        header = b"Inference-Header-Content-Length: %d\r\n" % len(text)
        paths = [f"/v2/models/{name}/infer" for name in self.model_names]
        try:
            async with asyncio.timeout(2):
                replies = await asyncio.gather(
                    *(self._post(path, header, text + content) for path in paths)
                )
        except (OSError, EOFError):
            return "late"
        statuses = {status for status, _ in replies}
        if time.monotonic() - due_s > DEADLINE_S or statuses & {408, 504}:
            return "late"
        if statuses != {200}:
            return "refused"
        if self.expected is not None:
            self._check_answers([json.loads(body) for _, body in replies], frame_index)
        if self.sends_labels and not index % LABEL_INTERVAL:
            labels = [{"id": request_id, "task": task.name, "label": index % 3} for task in TASKS]
            await self._post("/v1/labels", b"", json.dumps({"labels": labels}).encode())
        return "on_time"

    def _check_answers(self, answers, frame_index):
        self.versions.update(answer.get("model_version") for answer in answers)
        outputs = [output["data"] for answer in answers for output in answer["outputs"][1::2]]
        for actual, expected in zip(outputs, self.expected[frame_index], strict=True):
            np.testing.assert_allclose(actual, expected[: len(actual)], atol=self.tolerance)

    async def _post(self, path, header, body):
        if self.idle_connections:
            reader, writer = self.idle_connections.pop()
        else:
            reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
        head = b"POST %b HTTP/1.1\r\nHost: box\r\n%bContent-Length: %d\r\n\r\n"
        writer.write(head % (path.encode(), header, len(body)) + body)
        reply_head = (await reader.readuntil(b"\r\n\r\n")).lower()
        content = await reader.readexactly(int(reply_head.split(b"content-length:")[1].split()[0]))
        self.idle_connections.append((reader, writer))
        return int(reply_head.split()[1]), content
