"""The inference client: `load.py NODES_FILE OUTPUT_FILE SEED [OPTION...]`, until SIGTERM.

Arrivals are Poisson and do not wait for replies. Most requests use aiohttp; some are pipelined.
With `--streaming`, those of aiohttp share one pipelined connection per box instead.
With `--large`, some requests have up to 64 rows. SIGUSR1 ends the labels and the surge.
"""

import asyncio
import contextlib
import gc
import http.client
import io
import itertools
import json
import random
import signal
import ssl
import struct
import sys
import time
import uuid
import zlib
from collections.abc import Coroutine
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import urlsplit

import aiohttp
import msgspec
import numpy as np
import uvloop

from tools.promise_check import model
from tools.promise_check.history import Inference, LabelBatch, LabelPost, StoredLabel, Traffic
from tools.promise_check.stalls import request_real_time_priority, watch_client

# Requests per second of 1.2 rows each: two surging boxes, an overloaded one and a quiet one.
RATES_PER_S = (200, 200, 450, 20)
# The boxes whose images have drifted, in turn: enough for a public variant, and for a private one.
_DRIFTED_BOX_IDS = ((), ("box-0000", "box-0001", "box-0002"), (), ("box-0001",))
_DRIFT_PHASE_S = 15.0
_JSON_LENGTH_HEADER = "Inference-Header-Content-Length"
_REPLY_TIMEOUT_S = 10.0
_LABEL_RETRY_DELAY_S, _LABEL_RETRY_TIMEOUT_S = 1.0, 8.0
_PIPELINE_DEPTH = 4
_LABEL_KIND_WEIGHTS = {"prompt": 80, "late": 10, "repeated": 5, "foreign": 5}
_LABEL_DELAY_MAX_S = 10.0
_LABELLED_ROW_COUNT_MAX = 8
# The box converts the first two styles for a whole batch at once, and the others one by one.
_JSON_STYLE_WEIGHTS = {"compact": 60, "spaced": 34, "nested": 3, "float": 3}
_CONNECTION_ERRORS = (aiohttp.ClientError, OSError, asyncio.IncompleteReadError)
_DATASET = model.generate_traffic_dataset()

RequestQueue = asyncio.Queue[Inference | None]  # None ends it


def encode_pixels(images: np.ndarray, json_style: str) -> msgspec.Raw:
    values = images.tolist() if json_style == "nested" else images.ravel().tolist()
    if json_style == "float":
        values[-1] = float(values[-1])
    elif json_style == "out_of_range":
        values[-1] += 256
    text = msgspec.json.encode(values)
    return msgspec.Raw(text.replace(b",", b", ") if json_style == "spaced" else text)


def encode_png(row: int) -> bytes:
    """Return the image as an element of a BYTES tensor. PNG is lossless, so it has one answer."""
    lines = np.pad(_DATASET["images"][row], ((0, 0), (1, 0)))  # each starts with filter type 0
    header = struct.pack(">IIBBBBB", 28, 28, 8, 0, 0, 0, 0)
    content = b"\x89PNG\r\n\x1a\n"
    for chunk in (b"IHDR" + header, b"IDAT" + zlib.compress(lines.tobytes(), 1), b"IEND"):
        content += struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk))
    return struct.pack("<I", len(content)) + content


_PNG_FILES = list(map(encode_png, range(len(_DATASET["images"]))))


def encode_request(request: Inference) -> tuple[str, dict[str, str], bytes]:
    """Return the path, the headers and the body."""
    images = _DATASET["images"][request.rows]
    has_wrong_shape = request.malformed and request.json_style != "out_of_range"
    shape = [len(images) + has_wrong_shape, 28, 28]
    tensor = {"name": "image", "datatype": "UINT8", "shape": shape}
    parameters = {"binary_data_output": request.binary}
    if request.timeout_s:
        parameters["timeout"] = round(request.timeout_s * 1e6)
    data = images.tobytes()
    if request.is_png:
        tensor = {"name": "encoded_image", "datatype": "BYTES", "shape": shape[:1]}
        data = b"".join(_PNG_FILES[row] for row in request.rows)
    if request.binary:
        tensor["parameters"] = {"binary_data_size": len(data)}
    else:
        tensor["data"] = encode_pixels(images, request.json_style)
    body = msgspec.json.encode({"id": request.id, "parameters": parameters, "inputs": [tensor]})
    version = f"/versions/{request.pinned_version}" if request.pinned_version else ""
    path = f"/v2/models/{request.task}{version}/infer"
    if request.binary:
        return path, {_JSON_LENGTH_HEADER: str(len(body))}, body + data
    return path, {"Content-Type": "application/json"}, body


def encode_http_request(request: Inference) -> bytes:
    path, headers, body = encode_request(request)
    headers |= {"Host": "box", "Content-Length": str(len(body))}
    lines = [f"POST {path} HTTP/1.1", *(f"{k}: {v}" for k, v in headers.items()), "", ""]
    return "\r\n".join(lines).encode() + body


def record_connection_error(requests: list[Inference], error: Exception) -> None:
    for request in requests:
        if not request.received_s:
            request.received_s, request.error = time.monotonic(), repr(error)[:100]


def decode_reply(request: Inference, status: int, json_length: str | None, body: bytes) -> None:
    request.received_s, request.status = time.monotonic(), status
    offset = int(json_length or len(body))
    reply = msgspec.json.decode(body[:offset])
    if status != 200:
        request.error = reply["error"]
        return
    request.echoed_id = reply.get("id")
    version = reply.get("model_version")
    request.version = int(version) if isinstance(version, str) and version.isdecimal() else 0
    request.variant = reply.get("parameters", {}).get("model_variant")
    request.precision = reply.get("parameters", {}).get("precision")
    request.label_token = reply.get("parameters", {}).get("label_token")
    outputs = {}
    for tensor in reply["outputs"]:
        dtype = {"INT64": "<i8", "FP32": "<f4"}[tensor["datatype"]]
        if request.binary:
            end = offset + tensor["parameters"]["binary_data_size"]
            values, offset = np.frombuffer(body[offset:end], dtype), end
        else:
            values = np.array(tensor["data"], dtype)
        outputs[tensor["name"]] = values.reshape(tensor["shape"]).ravel().tolist()
    request.labels, request.probabilities = outputs["label"], outputs["probabilities"]


class BoxClient:
    def __init__(
        self, box: dict, session: aiohttp.ClientSession, traffic: Traffic, seed: int
    ) -> None:
        self._box_id, self._url = box["id"], box["url"]
        self._tls_context = None
        self._options = {}  # of aiohttp
        if "certificate_file" in box:
            self._tls_context = ssl.create_default_context(cafile=box["certificate_file"])
            self._options = {"ssl": self._tls_context}
        self._label_headers = {"Authorization": f"Bearer {box.get('credential', '').strip()}"}
        self._has_tokens = False
        self.other_box: BoxClient = self  # gets some of this box's labels first
        self.has_large_requests = False
        self.draining = asyncio.Event()
        self._session = session
        self._traffic = traffic
        self._random = random.Random(f"{seed} {self._box_id}")
        self._numbers = itertools.count()
        self._version, self._start_s = 1, time.monotonic()
        self._unlabelled: list[Inference] = []
        self._tasks: set[asyncio.Task] = set()
        self._stream: RequestQueue | None = None
        self._stream_reader: asyncio.StreamReader | None = None

    async def send_requests(
        self, rate_per_s: float, stopped: asyncio.Event, is_streaming: bool
    ) -> None:
        due_s = time.monotonic()
        while not stopped.is_set():
            if self._random.random() < 0.02:
                requests = [self._draw_request() for _ in range(_PIPELINE_DEPTH)]
                self._start_task(self._send_pipeline(requests))
            elif is_streaming:
                requests = [self._draw_request()]
                self._stream_request(requests[0])
            else:
                requests = [self._draw_request()]
                self._start_task(self._send_request(requests[0]))
            if len(self._unlabelled) >= 8:
                (kind,) = self._random.choices(*zip(*_LABEL_KIND_WEIGHTS.items(), strict=True))
                self._start_task(self._post_labels(self._unlabelled, kind))
                self._unlabelled = []
            if self.draining.is_set():
                rate_per_s = min(RATES_PER_S)
            due_s += self._random.expovariate(rate_per_s / len(requests))
            await asyncio.sleep(due_s - time.monotonic())
        self._end_stream()
        await asyncio.gather(*self._tasks)

    def _start_task(self, coroutine: Coroutine) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _draw_request(self) -> Inference:
        draw = self._random
        row_count = draw.randint(2, 8) if draw.random() < 0.05 else 1
        if self.has_large_requests and draw.random() < 0.05:
            row_count = draw.randint(9, 64)
        phase = int((time.monotonic() - self._start_s) / _DRIFT_PHASE_S) % len(_DRIFTED_BOX_IDS)
        first_row = model.TRAFFIC_ROW_COUNT * (self._box_id in _DRIFTED_BOX_IDS[phase])
        # A box reuses its parse of a binary request's JSON, unless that has an escape sequence.
        number = next(self._numbers)
        request = Inference(
            id=f"{self._box_id} é {number}" if number % 5 else f'{self._box_id} "é" {number}',
            box_id=self._box_id,
            task=draw.choices(model.TASKS, (6, 3, 1))[0],
            rows=draw.sample(range(first_row, first_row + model.TRAFFIC_ROW_COUNT), row_count),
            binary=draw.random() < 0.7,
            timeout_s=draw.uniform(0.03, 0.3) if draw.random() < 0.05 else None,
            malformed=draw.random() < 0.005,
        )
        request.binary |= row_count > _LABELLED_ROW_COUNT_MAX
        request.is_png = request.binary and draw.random() < 0.1
        if number % 10 == 1:
            request.id = str(uuid.UUID(int=draw.getrandbits(128), version=4))
        elif number % 10 in (2, 3) and self._has_tokens:
            request.id = "frame"  # only its token tells these frames apart
        if not request.binary:
            styles, weights = zip(*_JSON_STYLE_WEIGHTS.items(), strict=True)
            request.json_style = draw.choices(styles, weights)[0]
            if draw.random() < 0.01:
                request.malformed, request.json_style = True, "out_of_range"
        if draw.random() < 0.05:
            request.pinned_version = max(1, self._version + draw.choice((0, 0, 0, -1, 1)))
        self._traffic.inferences.append(request)
        return request

    async def _send_request(self, request: Inference) -> None:
        path, headers, body = encode_request(request)
        request.sent_s = time.monotonic()
        try:
            async with self._session.post(
                self._url + path,
                data=body,
                headers=headers,
                trace_request_ctx=request if self._tls_context else None,
                **self._options,
            ) as reply:
                content = await reply.read()
                decode_reply(request, reply.status, reply.headers.get(_JSON_LENGTH_HEADER), content)
        except _CONNECTION_ERRORS as error:
            request.received_s, request.error = time.monotonic(), repr(error)[:100]
        self._observe_reply(request)

    async def _send_pipeline(self, requests: list[Inference]) -> None:
        pipeline, data = next(self._numbers), b"".join(map(encode_http_request, requests))
        for request in requests:
            request.pipeline, request.sent_s = pipeline, time.monotonic()
        try:
            async with asyncio.timeout(_REPLY_TIMEOUT_S):
                reader, writer = await self._open_connection()
                for request in requests if self._tls_context else ():
                    request.record_connection(time.monotonic())
                with contextlib.closing(writer):
                    writer.write(data)
                    for request in requests:
                        await self._read_reply(request, reader)
        except _CONNECTION_ERRORS as error:
            record_connection_error(requests, error)

    async def _open_connection(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        address = urlsplit(self._url)
        return await asyncio.open_connection(address.hostname, address.port, ssl=self._tls_context)

    def _end_stream(self) -> None:
        if self._stream is not None:
            self._stream.put_nowait(None)
        self._stream = self._stream_reader = None

    def _stream_request(self, request: Inference) -> None:
        if (reader := self._stream_reader) and (reader.at_eof() or reader.exception()):
            self._end_stream()  # the box has exited while the connection was idle
        if self._stream is None:
            self._stream = RequestQueue()
            self._start_task(self._run_stream(self._stream))
        request.sent_s = time.monotonic()
        self._stream.put_nowait(request)

    async def _run_stream(self, unsent: RequestQueue) -> None:
        """Pipeline the requests of `unsent` on one connection, until that fails."""
        pipeline = next(self._numbers)
        requests, unanswered = [], RequestQueue()

        async def write_requests(writer: asyncio.StreamWriter) -> None:
            while request := await unsent.get():
                request.pipeline = pipeline
                request.record_connection(time.monotonic())
                requests.append(request)
                unanswered.put_nowait(request)
                if not writer.is_closing():
                    writer.write(encode_http_request(request))
            unanswered.put_nowait(None)

        try:
            async with asyncio.timeout(_REPLY_TIMEOUT_S):
                reader, writer = await self._open_connection()
            if self._stream is unsent:
                self._stream_reader = reader
            with contextlib.closing(writer), contextlib.ExitStack() as stack:
                stack.callback(asyncio.create_task(write_requests(writer)).cancel)
                while request := await unanswered.get():
                    async with asyncio.timeout(_REPLY_TIMEOUT_S):
                        await self._read_reply(request, reader)
        except _CONNECTION_ERRORS as error:
            if self._stream is unsent:
                self._end_stream()
            requests += filter(None, (unsent.get_nowait() for _ in range(unsent.qsize())))
            record_connection_error(requests, error)

    async def _read_reply(self, request: Inference, reader: asyncio.StreamReader) -> None:
        status_line, _, head = (await reader.readuntil(b"\r\n\r\n")).partition(b"\r\n")
        headers = http.client.parse_headers(io.BytesIO(head))
        body = await reader.readexactly(int(headers["Content-Length"]))
        decode_reply(request, int(status_line.split()[1]), headers[_JSON_LENGTH_HEADER], body)
        self._observe_reply(request)

    def _observe_reply(self, request: Inference) -> None:
        if request.status == 200:
            self._version, self._has_tokens = request.version, bool(request.label_token)
            is_eligible = len(request.rows) <= _LABELLED_ROW_COUNT_MAX
            if self._random.random() < 0.2 and is_eligible and not self.draining.is_set():
                self._unlabelled.append(request)

    async def _post_labels(self, requests: list[Inference], kind: str = "prompt") -> None:
        """Post until every label is confirmed. Record each 504, and the first other outcome.

        A lost reply may have counted the labels as accepted, so it counts as that outcome.
        """
        labels, batch = [], LabelBatch(self._box_id, time.monotonic(), [], kind)
        for request in requests:
            values = _DATASET[f"labels_{request.task}"][request.rows].tolist()
            # A box of 0.4.0 issues no tokens.
            is_by_id = not request.label_token or len(request.id) == len(str(uuid.UUID(int=0)))
            name = {"id": request.id} if is_by_id else {"token": request.label_token}
            labels.append(name | {"label": values if len(values) > 1 else values[0]})
            task_index, source = model.TASKS.index(request.task), (request.version, request.variant)
            pairs = zip(request.rows, values, strict=True)
            batch.answers.append([StoredLabel(0, row, task_index, v, *source) for row, v in pairs])
        self._traffic.label_batches.append(batch)
        if kind == "late":
            with contextlib.suppress(TimeoutError):
                delay_s = self._random.uniform(0, _LABEL_DELAY_MAX_S)
                await asyncio.wait_for(self.draining.wait(), delay_s)
        elif kind == "foreign":
            _, counts = await self.other_box.send_labels(labels)
            batch.foreign_accepted_count = counts.get("accepted", 0)
        await self._post_until_confirmed(labels, batch, requests[0].sent_s)
        if kind == "repeated":
            await asyncio.sleep(self._random.choice((0, _LABEL_RETRY_DELAY_S)))
            batch.accepted_count += (await self.send_labels(labels))[1].get("accepted", 0)

    async def _post_until_confirmed(
        self, labels: list[dict], batch: LabelBatch, frame_sent_s: float
    ) -> None:
        has_outcome, timeout_at_s = False, time.monotonic() + _LABEL_RETRY_TIMEOUT_S
        while True:
            posted_s = time.monotonic()
            status, counts = await self.send_labels(labels)
            batch.accepted_count += counts.get("accepted", 0)
            now_s = time.monotonic()
            is_last = now_s >= timeout_at_s
            if status == 504 or (status is not None and not has_outcome):
                sent_s = posted_s if status == 504 else frame_sent_s
                accepted_count = counts.get("accepted", 0)
                self._traffic.label_posts.append(
                    LabelPost(self._box_id, sent_s, now_s, len(labels), accepted_count, status)
                )
            has_outcome |= status != 504
            if is_last or not (status in (None, 503, 504) or "dropped" in counts):
                return
            await asyncio.sleep(_LABEL_RETRY_DELAY_S)

    async def send_labels(self, labels: list[dict]) -> tuple[int | None, dict]:
        """Return the status, or `None` if there was no reply, and the reply's document."""
        try:
            async with self._session.post(
                f"{self._url}/v1/labels",
                json={"labels": labels},
                headers=self._label_headers,
                **self._options,
            ) as reply:
                return reply.status, await reply.json()
        except _CONNECTION_ERRORS:
            return None, {}


async def restart_deadline(_session: object, context: SimpleNamespace, _details: object) -> None:
    if request := context.trace_request_ctx:
        request.record_connection(time.monotonic())


async def record_traffic(nodes_file: Path, seed: int, options: list[str]) -> Traffic:
    traffic, stopped, draining = Traffic(), asyncio.Event(), asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stopped.set)
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, draining.set)
    boxes = json.loads(nodes_file.read_bytes())["boxes"]
    watcher = asyncio.create_task(watch_client(traffic.stalls))
    trace = aiohttp.TraceConfig()
    trace.on_connection_create_end.append(restart_deadline)
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        timeout=aiohttp.ClientTimeout(_REPLY_TIMEOUT_S),
        trace_configs=[trace] * any("certificate_file" in box for box in boxes),
    ) as session:
        clients = [BoxClient(box, session, traffic, seed) for box in boxes]
        for index, client in enumerate(clients):
            client.other_box, client.draining = clients[index - 1], draining
            client.has_large_requests = "--large" in options
        print("ready", flush=True)
        await asyncio.gather(
            *(
                client.send_requests(rate_per_s, stopped, "--streaming" in options)
                for client, rate_per_s in zip(clients, RATES_PER_S, strict=True)
            )
        )
    watcher.cancel()
    return traffic


if __name__ == "__main__":
    request_real_time_priority(3)
    gc.disable()
    recorded = uvloop.run(record_traffic(Path(sys.argv[1]), int(sys.argv[3]), sys.argv[4:]))
    Path(sys.argv[2]).write_bytes(msgspec.msgpack.encode(recorded))
