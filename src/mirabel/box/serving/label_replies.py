"""Replies to label requests that are not complete yet.

HTTP sends a connection's replies in request order. A label that waits for the disk therefore ends
with a timeout as soon as it delays the reply to another kind of request.
"""

import math
from collections import OrderedDict

import msgspec

from mirabel.box.serving.batches import Inference
from mirabel.box.serving.connection import Connection
from mirabel.box.serving.http import HttpError
from mirabel.box.serving.label_queue import LabelWrite

TIMEOUT_REPLY = HttpError(
    504, "late: disk (the labels may or may not be stored; post them again)", "Retry-After: 1\r\n"
).encode_reply()

# A post waits for the disk for the first time, or the second while connections are scarce.
DISK_TIMEOUT_S, CROWDED_TIMEOUT_S = 30.0, 2.0

# A label delays a complete reply until this long after its own arrival at most. That is within the
# scheduler's safety margin, so a batch that starts meanwhile cannot make the reply late.
_PIPELINE_DELAY_MAX_S = 0.01
_PIPELINE_DELAY_FRACTION_MAX = 1 / 15  # of the delayed request's timeout
_NO_COUNTS = {"accepted": 0, "unknown": 0, "ambiguous": 0, "dropped": 0}


class LabelReply(msgspec.Struct, gc=False, eq=False):
    connection: Connection
    arrival_s: float
    content: bytes | None = None
    # Of the entries that have no write.
    counts: dict[str, int] = msgspec.field(default_factory=_NO_COUNTS.copy)
    # Each write, with the number of the body's entries that name it.
    writes: list[tuple[LabelWrite, int]] = []
    # Writes of another label for the same answer, likewise.
    conflicting_writes: list[tuple[LabelWrite, int]] = []
    waiting_writes: list[LabelWrite] = []


class LabelReplies:
    def __init__(self) -> None:
        self._incomplete: OrderedDict[LabelReply, None] = OrderedDict()  # oldest first
        self._incomplete_counts: dict[Connection, int] = {}
        self._unflushed: set[Connection] = set()

    @property
    def is_busy(self) -> bool:
        return bool(self._incomplete_counts or self._unflushed)

    def create_reply(self, connection: Connection, arrival_s: float) -> LabelReply:
        self._incomplete_counts[connection] = self._incomplete_counts.get(connection, 0) + 1
        self._incomplete[reply := LabelReply(connection, arrival_s)] = None
        return reply

    def complete_reply(self, reply: LabelReply, content: bytes) -> None:
        """Do nothing if `reply` has timed out. It sends nothing, so a handler may call it."""
        if reply.content is None:
            reply.content = content
            del self._incomplete[reply]
            self._unflushed.add(reply.connection)
            self._incomplete_counts[reply.connection] -= 1
            if not self._incomplete_counts[reply.connection]:
                del self._incomplete_counts[reply.connection]

    def send_replies(self, now_s: float, is_swapping: bool) -> float:
        """Send what is complete or delays another reply. Return when to call this again."""
        wake_at_s = self._expire_replies(now_s)
        for connection in [c for c in self._incomplete_counts if len(c.replies) > 1]:
            expired_by_s = math.inf if is_swapping else now_s
            wake_at_s = min(wake_at_s, self._unblock_pipeline(connection, expired_by_s))
        while self._unflushed:
            self._unflushed.pop().flush()
        return wake_at_s

    def _expire_replies(self, now_s: float) -> float:
        """The labels are still applied, and a repeat of the post reports them."""
        while reply := next(iter(self._incomplete), None):
            is_short = now_s < reply.arrival_s + CROWDED_TIMEOUT_S or reply.connection.is_scarce()
            timeout_s = min(CROWDED_TIMEOUT_S, DISK_TIMEOUT_S) if is_short else DISK_TIMEOUT_S
            if now_s < reply.arrival_s + timeout_s:
                return reply.arrival_s + timeout_s
            self.complete_reply(reply, TIMEOUT_REPLY)
        return math.inf

    def _unblock_pipeline(self, connection: Connection, expired_by_s: float) -> float:
        wake_at_s = send_by_s = math.inf
        has_complete_reply = False
        for reply in reversed(connection.get_replies()):
            if isinstance(reply, LabelReply):
                if has_complete_reply and reply.content is None:
                    timeout_at_s = min(send_by_s, reply.arrival_s + _PIPELINE_DELAY_MAX_S)
                    if timeout_at_s <= expired_by_s:
                        self.complete_reply(reply, TIMEOUT_REPLY)
                    else:
                        wake_at_s = min(wake_at_s, timeout_at_s)
            elif isinstance(reply, bytes) or reply.content is not None:
                has_complete_reply = True
                if isinstance(reply, Inference):
                    delay_s = _PIPELINE_DELAY_FRACTION_MAX * (reply.deadline_s - reply.arrival_s)
                    send_by_s = min(send_by_s, reply.arrival_s + delay_s)
        return wake_at_s
