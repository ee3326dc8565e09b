"""Read, match and admit the common requests of a wake-up, in one loop.

A request is common if it is one read of a plain connection, and differs from an earlier request
only in its id and its rows. Any other input goes to its `Connection`. A wake-up finds the CPU's
caches cold, so its cost is the amount of code that it touches: journal/serving-common-path.md.
"""

import time
from collections import deque

from mirabel.box.serving.answers import Exchange
from mirabel.box.serving.arrival import ANCILLARY_BYTES, TIMESPEC, exclude_fin
from mirabel.box.serving.connection import MASK_AGE_MAX_S, READ_BYTES, READY_MASK, ConnectionPool
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.protocol import TemplateTable
from mirabel.box.serving.refusals import REFUSAL_REPLIES

_REQUEST_COUNT_MAX = 64  # between two checks of the event loop's time slice


class Intake:
    def __init__(self, pool: ConnectionPool, engine: InferenceEngine, table: TemplateTable) -> None:
        self._pool = pool
        self._engine = engine
        self._table = table

    def read_requests(self, events: deque[tuple[int, int]]) -> bool:
        """Handle the first of `events`, up to one that is not common. Return whether any was."""
        engine, clock, now_s = self._engine, self._pool.clock, time.monotonic()
        loaded, is_paused = engine.loaded, engine.is_swap_blocked or now_s <= clock.steady_from_s
        if loaded is None or loaded.model is not self._table.model or is_paused:
            return False
        connections, templates = self._pool.connections_by_descriptor, self._table.by_size
        if engine.core and engine.core.is_refusing_all() and self._shed_requests(events, now_s):
            return True
        exchanges: list[Exchange] = []
        while events and len(exchanges) < _REQUEST_COUNT_MAX:
            descriptor, mask = events[0]
            connection = connections.get(descriptor)
            if connection is None or not connection.is_plain or connection.replies:
                break
            if mask > READY_MASK:
                break
            try:
                data, ancillary, _, _ = connection.socket.recvmsg(READ_BYTES, ANCILLARY_BYTES)
            except OSError:
                break  # the connection's own read meets it again, or the end of its input
            events.popleft()
            match, text = None, None
            if len(data) < READ_BYTES:
                text = connection.decrypt_input(data) if connection.has_tls else data
                for template in templates.get(len(text), ()) if connection.is_plain else ():
                    if match := template.match_body(text):
                        break
            if match and ancillary:
                seconds, nanoseconds = TIMESPEC.unpack(ancillary[0][2])
                arrival_s = seconds + nanoseconds * 1e-9 - clock.timestamp_offset_s
                if arrival_s > now_s:
                    arrival_s = now_s
                kind = template.kind
                if arrival_s < kind.recorded_until_s or kind.record_camera(engine.cameras, now_s):
                    layout, connection.read_at_s = kind.layout, now_s
                    exchange = Exchange(
                        layout.task_indices,
                        layout.row_count,
                        arrival_s,
                        arrival_s + kind.timeout_s,
                        match[1],
                        False,
                        None,
                        None,
                        layout.needs_probabilities,
                        kind.camera,
                        connection,
                        connection.flushed_count,
                        match[0],
                        kind,
                        kind.route,
                    )
                    connection.replies.append(exchange)
                    exchanges.append(exchange)
                    continue
            self._admit_requests(exchanges)
            connection.handle_input(data, ancillary, mask, now_s, text)
            return True
        return self._admit_requests(exchanges)

    def _shed_requests(self, events: deque[tuple[int, int]], now_s: float) -> bool:
        """Like `read_requests`, for a core that refuses all. The id and the rows stay unread."""
        pool, engine, templates = self._pool, self._engine, self._table.by_size
        connections, offset_s = pool.connections_by_descriptor, pool.clock.timestamp_offset_s
        reply, end_s = REFUSAL_REPLIES["overload"], pool.loop.polled_at_s + MASK_AGE_MAX_S
        event_count, late_count, oldest_arrival_s, sent_at_s = len(events), 0, now_s, now_s
        refused: list[tuple[int, ...]] = []  # the tasks of each request that is on time
        for _ in range(min(event_count, _REQUEST_COUNT_MAX)):
            descriptor, mask = events[0]
            connection = connections.get(descriptor)
            if connection is None or not connection.is_plain or connection.replies:
                break
            if mask > READY_MASK or sent_at_s > end_s:
                break
            try:
                data, ancillary, _, _ = connection.socket.recvmsg(READ_BYTES, ANCILLARY_BYTES)
            except OSError:
                break
            events.popleft()
            kind, text = None, None
            if len(data) < READ_BYTES:
                text = connection.decrypt_input(data) if connection.has_tls else data
                for template in templates.get(len(text), ()) if connection.is_plain else ():
                    has_suffix = text.startswith(template.suffix, template.id_end)
                    if has_suffix and text.startswith(template.prefix):
                        kind = template.kind
                        break
            if kind is None or kind.route is None or not ancillary:
                connection.handle_input(data, ancillary, mask, now_s, text)
                break
            connection.read_at_s = now_s
            connection.send_complete_reply(reply)
            seconds, nanoseconds = TIMESPEC.unpack(ancillary[0][2])
            arrival_s, sent_at_s = seconds + nanoseconds * 1e-9 - offset_s, time.monotonic()
            if arrival_s < oldest_arrival_s:
                oldest_arrival_s = arrival_s
            if now_s >= kind.recorded_until_s:
                kind.record_camera(engine.cameras, now_s)
            if sent_at_s - arrival_s <= kind.timeout_s:
                refused.append(kind.layout.task_indices)
            else:
                late_count += 1
                engine.count_refusal("overload", kind.layout.task_indices, 1)
                engine.record_sent_refusal(
                    kind.layout.task_indices, 1, arrival_s, "refusal", sent_at_s
                )
        if engine.core and (refused or late_count):
            pool.loop.record_arrival(oldest_arrival_s)
            engine.core.record_refusals(len(refused) + late_count, oldest_arrival_s, now_s)
            engine.count_sent_refusals("overload", refused)
        return len(events) < event_count

    def _admit_requests(self, exchanges: list[Exchange]) -> bool:
        """Return whether there were any."""
        if not exchanges:
            return False
        engine, index, now_s = self._engine, 0, time.monotonic()
        if now_s - self._pool.loop.polled_at_s > MASK_AGE_MAX_S:
            self._exclude_fins(exchanges)
            self._pool.loop.record_arrival(exchanges[0].arrival_s)
        while index < len(exchanges):
            refusals: list[tuple[Exchange, str]] = []
            index = engine.submit_requests(exchanges, index, now_s, refusals)
            if index < len(exchanges):
                if reason := self._submit_request(exchanges[index], now_s):
                    refusals.append((exchanges[index], reason))
                index, now_s = index + 1, time.monotonic()
            for exchange, reason in refusals:
                rows, sent_at_s = (exchange.task_indices, exchange.row_count), time.monotonic()
                timeout_s = exchange.kind.timeout_s
                engine.record_sent_refusal(
                    *rows, exchange.arrival_s, "refusal", sent_at_s, timeout_s
                )
                if not exchange.connection.send_reply(exchange, REFUSAL_REPLIES[reason], False):
                    exchange.connection.flush()
        return True

    def _submit_request(self, exchange: Exchange, now_s: float) -> str | None:
        engine, kind = self._engine, exchange.kind
        if reason := engine.check_arrival(exchange.task_indices, exchange.arrival_s, now_s):
            return engine.count_refusal(reason, exchange.task_indices, exchange.row_count)
        return engine.submit(exchange, now_s, kind.layout.output_s, kind.priority)

    def _exclude_fins(self, exchanges: list[Exchange]) -> None:
        """The poll's masks lack a FIN that came after it."""
        for exchange in exchanges:
            client, now_s = exchange.connection.socket, time.monotonic()
            exchange.arrival_s = exclude_fin(client, exchange.arrival_s, now_s)
            exchange.deadline_s = exchange.arrival_s + exchange.kind.timeout_s
