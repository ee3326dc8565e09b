"""Divides the boxes among shard processes."""

import contextlib
import functools
import math
import os
import resource
import socket
from collections.abc import Callable, Sequence
from urllib.parse import urlsplit

from mirabel.common.errors import InputError
from mirabel.harness.load.client import Endpoint
from mirabel.harness.load.shard import Shard, Workload, compute_timeout_s, estimate_connection_count
from mirabel.harness.workers import Workers

# About a quarter of what one core sends, so that a shard keeps up while the host slows its vCPU.
_SHARD_RATE_PER_S = 6_000
# Among many boxes a wake-up finds cold caches, and costs as much as two requests. A longer tick
# saves that time but adds to the send lag, so it grows with the shards per core. See
# journal/load-generator.md.
_WAKEUPS_PER_CORE_PER_S = 100
_TICK_NS_MIN = 1_500_000
_TICK_NS_MAX = 5_000_000
_PROBE_TIMEOUT_S = 1.0  # for each address of a name that has several


def count_shards(
    workload: Workload, box_indices: Sequence[int], shard_rate_per_s: float = _SHARD_RATE_PER_S
) -> int:
    """Return enough shards for the peak rate and for the limit on open files."""
    peak_rate = sum(workload.traffic.get_peak_rate(index) for index in box_indices)
    connection_count = sum(estimate_connection_count(workload, index) for index in box_indices)
    descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    count_for_rate = min(math.ceil(peak_rate / shard_rate_per_s), len(os.sched_getaffinity(0)))
    # Requests to a paused box hold their connections until they time out.
    connection_count += math.ceil(peak_rate * compute_timeout_s(workload.scenario))
    count_for_descriptors = math.ceil(connection_count / descriptor_limit)
    return min(max(count_for_rate, count_for_descriptors, 1), len(box_indices))


def compute_tick_ns(shard_count: int, core_count: int) -> int:
    tick_ns = round(1e9 * shard_count / (core_count * _WAKEUPS_PER_CORE_PER_S))
    return min(max(tick_ns, _TICK_NS_MIN), _TICK_NS_MAX)


def start_shards(
    workers: Workers, workload: Workload, box_urls: dict[int, str], shard_count: int
) -> None:
    """Return once every shard has opened its connections and waits for the clock to start."""
    endpoints = [(index, _resolve_endpoint(url)) for index, url in box_urls.items()]
    tick_ns = compute_tick_ns(shard_count, len(os.sched_getaffinity(0)))
    for shard_index in range(shard_count):
        shard_endpoints = dict(endpoints[shard_index::shard_count])
        name = f"load-{min(shard_endpoints):05d}"  # unique across machines
        workers.fork_worker(
            name, functools.partial(_prepare_shard, workload, name, shard_endpoints, tick_ns)
        )
    workers.wait_until_ready()


def _prepare_shard(
    workload: Workload, name: str, endpoints: dict[int, Endpoint], tick_ns: int
) -> Callable[[], None]:
    return Shard(workload, name, endpoints, tick_ns).run


def _resolve_endpoint(url: str) -> Endpoint:
    try:
        parts = urlsplit(url)
        if parts.scheme != "http" or not parts.hostname or parts.port is None:
            raise ValueError("expected http://HOST:PORT")
        entries = socket.getaddrinfo(parts.hostname, parts.port, type=socket.SOCK_STREAM)
    except (OSError, ValueError) as error:
        raise InputError(f"box URL {url!r}: {error}") from None
    if len(entries) > 1:
        with (
            contextlib.suppress(OSError),
            socket.create_connection((parts.hostname, parts.port), _PROBE_TIMEOUT_S) as probe,
        ):
            return Endpoint(probe.family, probe.getpeername())
    # A box that starts later listens on IPv4 by default.
    family, *_, address = min(entries, key=lambda entry: entry[0] != socket.AF_INET)
    return Endpoint(family, address)
