"""Convert the kernel's receive timestamps, which are wall-clock times, to monotonic time."""

import fcntl
import math
import socket
import struct
import termios
import time
from collections import deque
from collections.abc import Callable

SO_TIMESTAMPNS = 35  # from <asm-generic/socket.h>; the socket module does not export it
TIMESPEC = struct.Struct("ll")
ANCILLARY_BYTES = socket.CMSG_SPACE(TIMESPEC.size)
# tcpi_last_data_sent and tcpi_last_data_recv in struct tcp_info, in ms
_LAST_DATA_TIMES = struct.Struct("44xI4xI")
_JIFFY_MAX_S = 0.01  # their resolution

# NTP slews by at most 0.5 ms a second. Treating a long slew as a step is harmless.
_STEP_MIN_S = 0.001
# How long after a step the socket buffers may still hold data that was stamped before it.
_STEP_TRANSITION_S = 1.0
_SCHEDULING_DELAY_MAX_S = 0.1


class ArrivalClock:
    def __init__(
        self,
        get_skew_s: Callable[[], float],
        read_wall_clock: Callable[[], float] = time.time,
        read_monotonic_clock: Callable[[], float] = time.monotonic,
    ) -> None:
        """`get_skew_s` is added to every wall-clock reading, the kernel's included."""
        self._get_skew_s = get_skew_s
        self._read_wall_clock = read_wall_clock
        self._read_monotonic_clock = read_monotonic_clock
        self._skew_s = get_skew_s()
        self._offset_s = self._previous_offset_s = self._measure_offset()
        self._stepped_at_s = -math.inf
        # From `steady_from_s` on, an arrival time is the timestamp less `timestamp_offset_s`.
        self.steady_from_s, self.timestamp_offset_s = -math.inf, self._offset_s - self._skew_s

    def synchronize(self) -> None:
        """Measure the offset between the two clocks. Call it before reading sockets."""
        self._skew_s = self._get_skew_s()
        offset_s = self._measure_offset()
        if abs(offset_s - self._offset_s) > _STEP_MIN_S:
            offset_s = self._measure_offset()  # a preemption between two readings is not a step
            self._previous_offset_s = self._offset_s
            self._stepped_at_s = self._read_monotonic_clock()
            self.steady_from_s = self._stepped_at_s + _STEP_TRANSITION_S
        self._offset_s, self.timestamp_offset_s = offset_s, offset_s - self._skew_s

    def convert_timestamp(self, timespec: bytes, unread_since_s: float, now_s: float) -> float:
        """Return the arrival time of data that was not yet waiting at `unread_since_s`."""
        seconds, nanoseconds = TIMESPEC.unpack(timespec)
        timestamp_s: float = seconds + nanoseconds * 1e-9 + self._skew_s
        arrival_s = timestamp_s - self._offset_s
        if now_s > self.steady_from_s:
            return arrival_s if arrival_s < now_s else now_s
        # The timestamp is from before or after the step. If both are plausible, the earlier
        # arrival is the one that cannot make a reply late.
        earliest_s = unread_since_s - _SCHEDULING_DELAY_MAX_S
        before_step_s = timestamp_s - self._previous_offset_s
        if earliest_s <= before_step_s <= self._stepped_at_s:
            return min(before_step_s, arrival_s) if arrival_s >= earliest_s else before_step_s
        return min(arrival_s, now_s)

    def _measure_offset(self) -> float:
        monotonic_s = self._read_monotonic_clock()
        return self._read_wall_clock() + self._skew_s - monotonic_s


class UnreadInput:
    """Dates a backlog that takes several reads.

    The kernel merges waiting segments, and keeps only the newest timestamp. But the size of the
    backlog at one time shows which bytes arrived after that time.
    """

    def __init__(self, since_s: float) -> None:
        self.is_deferred = False  # the event loop has the next read in its queue
        self._read_bytes = 0
        self._marks = deque([(0, since_s)])  # the bytes from this offset arrived after this time

    def record_read(self, client: socket.socket, byte_count: int, now_s: float) -> float:
        """Return the earliest time at which the next unread byte can have arrived."""
        marks = self._marks
        self._read_bytes += byte_count
        (unread_bytes,) = struct.unpack("i", fcntl.ioctl(client, termios.FIONREAD, bytes(4)))
        marks.append((self._read_bytes + unread_bytes, now_s))
        while len(marks) > 1 and marks[1][0] <= self._read_bytes:
            marks.popleft()
        return marks[0][1]


def measure_ages(client: socket.socket) -> tuple[float, float]:
    """Return the times since the unanswered `client` was connected, and since it got data."""
    info = client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_TIMES.size)
    connection_age_ms, input_age_ms = _LAST_DATA_TIMES.unpack(info)
    return connection_age_ms / 1000, input_age_ms / 1000


def exclude_fin(client: socket.socket, arrival_s: float, now_s: float) -> float:
    """Correct `arrival_s`: a FIN replaces the timestamp of the unread data before it."""
    return min(arrival_s, now_s - measure_ages(client)[1] + _JIFFY_MAX_S)
