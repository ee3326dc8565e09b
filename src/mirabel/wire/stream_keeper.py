"""Keeps a box's stream to its current gateway open, and a standby to another."""

import asyncio
import math
import random
import time
from collections.abc import Iterator
from typing import Protocol

import msgspec

from mirabel.common.backoff import generate_backoffs
from mirabel.wire.boxes import Directive
from mirabel.wire.client import CoordinatorClient, UnavailableError
from mirabel.wire.stream import Frame, Stream

# A stream may be impossible, as behind some proxies, and each attempt may cost a handshake.
RETRY_INTERVAL_MAX_S = 1800.0
STABLE_DURATION_INTERVALS = 12  # a stream that has lasted this long was no failed attempt
# A standby that has missed the notices of this many rounds has lost its machine or its address.
MISSED_NOTICE_COUNT_MAX = 2
# After a start or a failover the gateways are at their busiest, so the standby waits.
STANDBY_DELAY_INTERVALS = (1.0, 4.0)


class StreamListener(Protocol):
    def accept_push(self, directive: Directive) -> None: ...

    def accept_notice(self, round_number: int, is_from_standby: bool) -> None: ...

    def accept_stream_loss(self) -> None:
        """The current gateway's stream has ended. A report finds out which gateway answers."""


class StreamKeeper:
    """It connects only after a report has succeeded, so a box with no link does not try."""

    def __init__(
        self, client: CoordinatorClient, listener: StreamListener, report_interval_s: float
    ) -> None:
        self._client = client
        self._listener = listener
        self._interval_s = report_interval_s
        self._rounds: dict[str, int] = {}  # the newest that each stream has told of
        self._retries: dict[str, tuple[float, Iterator[float]]] = {}  # a time, and later delays
        self._round = 0
        self._has_reported = asyncio.Event()

    @property
    def is_complete(self) -> bool:
        """Whether the box will hear of a new round, even if its gateway's machine dies."""
        streams, urls = self._client.streams, self._client.urls
        return self._client.current_url in streams and len(streams) >= min(len(urls), 2)

    def record_reply(self, directive: Directive) -> None:
        self._round = directive.round
        self._has_reported.set()

    def close_streams(self) -> None:
        for url in list(self._client.streams):
            self._close_stream(url)

    async def run(self) -> None:
        """Open one stream after each report, which spreads a fleet's handshakes, forever."""
        client, previous_index, standby_time_s = self._client, 0, math.inf
        try:
            while True:
                await self._has_reported.wait()
                self._has_reported.clear()
                index = client.urls.index(client.current_url)
                current, *others = client.urls[index:] + client.urls[:index]
                round_min = self._round - MISSED_NOTICE_COUNT_MAX
                standbys = [url for url in others if url in client.streams]
                kept = [url for url in standbys if self._rounds[url] > round_min][:1]
                for url in set(standbys) - set(kept):
                    self._close_stream(url)
                if kept or current not in client.streams or index != previous_index:
                    delay_s = random.uniform(*STANDBY_DELAY_INTERVALS) * self._interval_s
                    standby_time_s, previous_index = time.monotonic() + delay_s, index
                missing = others if time.monotonic() >= standby_time_s else []
                for url in missing if current in client.streams else [current]:
                    if time.monotonic() >= self._retries.get(url, (-math.inf,))[0]:
                        await self._open_stream(url)
                        break
        finally:
            self.close_streams()

    def _close_stream(self, url: str) -> None:
        self._client.streams.pop(url).abort()

    async def _open_stream(self, url: str) -> None:
        client, opened_s = self._client, time.monotonic()
        delays_s = self._retries[url][1] if url in self._retries else self._create_backoffs()
        self._retries[url] = (opened_s + next(delays_s), delays_s)

        def accept_news(kind: Frame, payload: bytes) -> None:
            is_standby = url != client.current_url
            if kind is Frame.NOTICE:
                self._rounds[url] = msgspec.msgpack.decode(payload, type=int)
            else:
                directive = client.decode_directive(payload)
                self._rounds[url] = directive.round
                if not is_standby:
                    return self._listener.accept_push(directive)
            return self._listener.accept_notice(self._rounds[url], is_standby)

        def forget_stream() -> None:
            if time.monotonic() - opened_s > STABLE_DURATION_INTERVALS * self._interval_s:
                self._retries.pop(url, None)
            if client.streams.get(url) is stream:
                del client.streams[url]
                if url == client.current_url:
                    self._listener.accept_stream_loss()

        try:
            socket = await client.connect_stream(url)
        except UnavailableError:
            return
        self._rounds[url] = self._round
        stream = client.streams[url] = Stream(socket, accept_news, forget_stream)

    def _create_backoffs(self) -> Iterator[float]:
        return generate_backoffs(self._interval_s / 2, RETRY_INTERVAL_MAX_S)
