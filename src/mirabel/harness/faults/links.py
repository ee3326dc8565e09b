"""A box's link to the coordinators: `[network]`, `slow_link` and `offline`."""

import asyncio
import math
import re
import socket
import time

from mirabel.harness.clock import RunClock
from mirabel.harness.conditions import BoxConditions, Link
from mirabel.harness.faults.proxy import OUTAGE_POLL_INTERVAL_S
from mirabel.harness.scenario import RandomStream, Scenario

_CHUNK_DURATION_S = 0.05
_TIMER_SLACK_S = 0.005  # a late wake-up must not waste capacity
_CHUNK_BYTES_MIN = 512
_CHUNK_BYTES_MAX = 256 << 10
# An exchange is cut in its request if that is larger than this, and otherwise in its reply.
_SMALL_REQUEST_BYTES = 2048
_CONTENT_LENGTH_PATTERN = re.compile(rb"\r\ncontent-length: *(\d+)", re.IGNORECASE)


class BoxLink:
    """The capacity that all connections of one box share."""

    def __init__(self, scenario: Scenario, box_index: int, clock: RunClock) -> None:
        self._conditions = BoxConditions(scenario, box_index)
        self._duration_s = scenario.duration_s
        self._clock = clock
        self._idle_times_s = {True: 0.0, False: 0.0}  # when each direction is next free
        self.generator = scenario.create_generator(RandomStream.LINK_RESETS, box_index)

    def create_channel(self, _stream: socket.socket) -> "_LinkChannel":
        return _LinkChannel(self)

    def get_state(self) -> Link:
        """The link is unlimited while the fleet starts and while it recovers after the run."""
        time_s = self._clock.get_time_s()
        return self._conditions.get_link(time_s) if 0 <= time_s < self._duration_s else Link()

    def get_bytes_per_s(self, is_upstream: bool) -> float:
        state = self.get_state()
        return state.uplink_bytes_per_s if is_upstream else state.downlink_bytes_per_s

    async def transmit_bytes(self, byte_count: int, is_upstream: bool) -> None:
        # Holding the bytes is what an outage looks like to TCP, which retransmits afterwards.
        while not self.get_state().is_online:
            await asyncio.sleep(OUTAGE_POLL_INTERVAL_S)
        if math.isfinite(bytes_per_s := self.get_bytes_per_s(is_upstream)):
            now_s = time.monotonic()
            start_s = max(self._idle_times_s[is_upstream], now_s - _TIMER_SLACK_S)
            self._idle_times_s[is_upstream] = start_s + byte_count / bytes_per_s
            await asyncio.sleep(self._idle_times_s[is_upstream] - now_s)


class _LinkChannel:
    """One connection. A transfer is a request and its reply; a change of direction starts each."""

    def __init__(self, link: BoxLink) -> None:
        self._link = link
        self._was_upstream = False
        self._will_cut = False
        self._bytes_until_cut: int | None = None

    def get_chunk_bytes(self, is_upstream: bool) -> int:
        byte_count = self._link.get_bytes_per_s(is_upstream) * _CHUNK_DURATION_S
        return int(min(max(byte_count, _CHUNK_BYTES_MIN), _CHUNK_BYTES_MAX))

    async def transmit_chunk(self, chunk: bytes, is_upstream: bool) -> int | None:
        if chunk and is_upstream != self._was_upstream:
            self._was_upstream = is_upstream
            self._start_message(chunk, is_upstream)
        await self._link.transmit_bytes(len(chunk), is_upstream)
        if self._bytes_until_cut is None:
            return None
        if self._bytes_until_cut < len(chunk):
            return self._bytes_until_cut
        self._bytes_until_cut -= len(chunk)
        return None

    def _start_message(self, first_chunk: bytes, is_request: bool) -> None:
        generator = self._link.generator
        if is_request:
            self._will_cut = generator.random() < self._link.get_state().reset_probability
        self._bytes_until_cut = None
        if self._will_cut:
            # Under TLS the length is unknown, so the cut falls in the first chunk.
            match = _CONTENT_LENGTH_PATTERN.search(first_chunk)
            byte_count = max(len(first_chunk), int(match[1]) if match else 0)
            if byte_count > _SMALL_REQUEST_BYTES or not is_request:
                self._bytes_until_cut = int(generator.integers(byte_count))
