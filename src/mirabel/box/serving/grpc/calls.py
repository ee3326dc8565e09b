"""Pass one gRPC message through the handler of its HTTP route."""

import dataclasses
import time
import zlib
from collections.abc import Callable
from typing import Protocol, cast

from mirabel.box.serving.connection import Connection, ConnectionPool
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.grpc import translation
from mirabel.box.serving.grpc.messages import NAME_PREFIX_BYTES, find_request_names
from mirabel.box.serving.http import Body, HttpError, RequestHead, decompress_body
from mirabel.box.serving.jobs import Job, PendingReply, Reply, Steps, encode_exception
from mirabel.box.serving.outputs import ALL_TASKS
from mirabel.box.serving.refusals import REFUSAL_REPLIES


class ReplyStream(Protocol):
    method: str

    def send_reply(self, request_id: str, reply: bytes, has_version: bool) -> None: ...

    def flush(self) -> None: ...

    def can_send_at_once(self, byte_count: int) -> bool: ...


def get_message_limits(pool: ConnectionPool) -> RequestHead:
    """Return the head of a compressed binary inference request, whose limits a message has."""
    head, _ = pool.heads.add_head(translation.encode_request_head("ModelInfer", "_", "", 0, 0))
    return dataclasses.replace(head, is_compressed=True)


class Call:
    """To a handler it is a `Connection` with one request, since no reply waits for another."""

    replies = ()
    flushed_count = 0

    def __init__(
        self, pool: ConnectionPool, engine: InferenceEngine, stream: ReplyStream, arrival_s: float
    ) -> None:
        self._pool = pool
        self._engine = engine
        self._stream = stream
        self._arrival_s = arrival_s
        self._request_id = self._model_name = ""
        self._has_version = False  # the reply names the served version
        self._unparsed: tuple[Body, bool] | None = None  # the message, and whether it is compressed
        self._request: tuple[bytes, bytes] | None = None  # its HTTP head and body
        self._pending_reply: PendingReply | None = None

    def start(self, message: Body, is_compressed: bool, error: HttpError | None) -> None:
        """With `error`, which is then the reply, `message` is only the start of one."""
        self._unparsed = message, is_compressed
        if error is not None:
            self._accept_reply(error.encode_reply())
            return
        is_inference, name = self._stream.method in translation.INFERENCE_METHODS, ""
        may_repeat = is_inference and not is_compressed
        if may_repeat and (repeated := translation.translate_repeated_request(message)):
            self._request_id, self._request, self._unparsed = repeated[0], repeated[1:], None
            self._call_handler(b"")
            return
        if is_inference and (loaded := self._engine.loaded):
            name, _ = _find_names(message, is_compressed)
            name = name if name in (*loaded.model.spec.task_names, ALL_TASKS) else ""
        steps = self._translate_message(message, is_compressed)
        job = Job(steps, len(message), self._check_expiry, 0.0, self._check_expiry, name)
        self._run_job(job, self._call_handler)

    def send_reply(self, reply: PendingReply, content: bytes, has_version: bool = True) -> bool:
        """The caller's `flush` sends it, with the batch's other answers of this connection."""
        self._pending_reply = None
        self._stream.send_reply(self._request_id, content, has_version)
        return False

    def watch_reply(self, reply_index: int, on_sent: Callable[[float], None]) -> bool:
        return False

    def flush(self) -> None:
        if self._pending_reply is not None and self._pending_reply.content is not None:
            self._accept_reply(self._pending_reply.content)
        else:
            self._stream.flush()

    def can_send_at_once(self, byte_count: int) -> bool:
        return self._stream.can_send_at_once(byte_count)

    def delay_swap_for(self, reply: Reply) -> None:
        self._has_version = True

    def _translate_message(self, message: Body, is_compressed: bool) -> Steps[Reply]:
        if is_compressed:
            message = yield from decompress_body(get_message_limits(self._pool), message)
        request = yield from translation.parse_message(self._stream.method, message)
        self._request_id, self._unparsed = getattr(request, "id", ""), None
        self._model_name = getattr(request, "model_name", "")
        self._request = yield from translation.translate_request(self._stream.method, request)
        return b""

    def _check_expiry(self, now_s: float) -> bytes | None:
        if (reason := self._engine.check_decoding(self._arrival_s, now_s)) is None:
            return None
        if self._unparsed and self._stream.method in translation.INFERENCE_METHODS:
            self._model_name, _ = _find_names(*self._unparsed)
        names = self._engine.loaded.model.spec.task_names if self._engine.loaded else ()
        tasks = tuple(i for i, name in enumerate(names) if self._model_name in (name, ALL_TASKS))
        self._engine.count_refusal(reason, tasks, 1)
        self._engine.record_sent_refusal(tasks, 1, self._arrival_s, "refusal", now_s)
        return REFUSAL_REPLIES[reason]

    def _call_handler(self, error_reply: Reply) -> None:
        """`error_reply` is the result of the translation, if that has failed."""
        if self._request is None:
            self._accept_reply(error_reply)
            return
        (head_text, body), self._request, heads = self._request, None, self._pool.heads
        try:
            _, handler = heads.entries.get(head_text) or heads.add_head(head_text)
            result = handler(cast(Connection, self), body, self._arrival_s, time.monotonic())
        except Exception as error:
            result = encode_exception(error)
        if isinstance(result, Job):
            self._run_job(result, self._accept_reply)
        else:
            self._accept_reply(result)

    def _run_job(self, job: Job, on_done: Callable[[Reply], None]) -> None:
        if (reply := self._pool.jobs.start_job(job, on_done)) is not None:
            on_done(reply)

    def _accept_reply(self, reply: Reply) -> None:
        if isinstance(reply, bytes):
            self._pending_reply = None  # it refers to this call, and no collection frees a cycle
            if self._unparsed and self._stream.method == translation.STREAMING_METHOD:
                _, self._request_id = _find_names(*self._unparsed)
            self._stream.send_reply(self._request_id, reply, self._has_version)
            self._stream.flush()
        elif reply.content is None:
            self._pending_reply = reply
        else:
            self._accept_reply(reply.content)


def _find_names(message: Body, is_compressed: bool) -> tuple[str, str]:
    content = memoryview(message)
    if is_compressed:
        try:
            decompressor = zlib.decompressobj(zlib.MAX_WBITS | 32)
            prefix = decompressor.decompress(content[:NAME_PREFIX_BYTES], NAME_PREFIX_BYTES)
        except zlib.error:
            prefix = b""
        content = memoryview(prefix)
    return find_request_names(content)
