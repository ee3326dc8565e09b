"""After an outage, a client must reach a returned quorum within the round's grace."""

import asyncio
import contextlib
import functools
import math
import random
from types import SimpleNamespace

import msgspec
import pytest

from mirabel.common.backoff import generate_backoffs
from mirabel.scheduling.demand import DemandReport, TaskGuidance
from mirabel.wire.boxes import Directive, Health, ModelPointer, Receipt, Report
from mirabel.wire.client import CoordinatorClient, UnavailableError, Upload
from tests.support.protocol_simulation.event_loop import VirtualTimeLoop

BOX_FAILOVER_S = 8.0  # on a fast link; a round waits longer, for slow ones
UPLOAD = Upload(1, "box", 1, "0" * 64, b"update")
REPORT = Report("box", DemandReport(1, 1, 1.0, *[(0,)] * 5), 1, 0.0, 0.0)
DIRECTIVE = Directive(1, 0.0, 1.0, False, ModelPointer(1, "0" * 64), TaskGuidance((1.0,), (1.0,)))
REPLIES = {
    "GET": msgspec.json.encode(Health()),
    "POST": msgspec.msgpack.encode(DIRECTIVE),
    "PUT": msgspec.json.encode(Receipt(1, "box", UPLOAD.digest)),
}


class OutageSession:
    """Replicas a and b fail until `return_time_s`, and c always. Some fail without a reply."""

    def __init__(self, silent_urls, return_time_s, delay_s=0.01):
        self.silent_urls, self.return_time_s, self.delay_s = silent_urls, return_time_s, delay_s
        self.request_times_s = []

    @contextlib.asynccontextmanager
    async def request(self, method, url, timeout, **_):
        async def generate_chunks():
            yield REPLIES[method]

        loop, retransmission_delay_s = asyncio.get_running_loop(), 1.0
        self.request_times_s.append(loop.time())
        async with asyncio.timeout(timeout.total or timeout.connect):
            while url[0] == "c" or loop.time() < self.return_time_s:
                if url[0] not in self.silent_urls:
                    raise ConnectionRefusedError
                await asyncio.sleep(retransmission_delay_s)  # of TCP's SYN
                retransmission_delay_s *= 2
            await asyncio.sleep(self.delay_s)
        yield SimpleNamespace(
            headers={}, status=200, content=SimpleNamespace(iter_any=generate_chunks)
        )


async def send_upload(client):
    await client.upload_update(UPLOAD)


async def send_reports(client, needs_directive=True):
    client.needs_directive = needs_directive
    while True:
        with contextlib.suppress(UnavailableError):
            return await client.send_report(REPORT)
        await asyncio.sleep(2.5)


def measure_success_time_s(monkeypatch, session, send):
    async def send_with_timeout():
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(send(CoordinatorClient(session, "abc", "credential")), 200)
            return clock.monotonic()
        return math.inf

    backoffs = functools.partial(generate_backoffs, draw_fraction=random.Random(0).random)
    monkeypatch.setattr("mirabel.wire.client.generate_backoffs", backoffs)
    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        clock = SimpleNamespace(monotonic=runner.get_loop().time)
        monkeypatch.setattr("mirabel.wire.client.time", clock)
        return runner.run(send_with_timeout())


@pytest.mark.parametrize("send", [send_upload, send_reports])
@pytest.mark.parametrize("silent_urls", ["", "c", "bc", "abc"])
def test_client_reaches_a_returned_quorum_within_the_grace(monkeypatch, send, silent_urls):
    delays_s = [
        measure_success_time_s(monkeypatch, OutageSession(silent_urls, time_s), send) - time_s
        for time_s in range(1, 90)
    ]
    assert max(delays_s) < BOX_FAILOVER_S - 1


@pytest.mark.parametrize("send", [send_upload, send_reports])
@pytest.mark.parametrize("silent_urls", ["", "c"])
def test_slow_replicas_get_the_raised_timeout_beside_a_failed_one(monkeypatch, send, silent_urls):
    session = OutageSession(silent_urls, 0, delay_s=12)
    assert math.isfinite(measure_success_time_s(monkeypatch, session, send))


@pytest.mark.parametrize(
    ("send", "request_count_max"),
    [(send_upload, 41), (functools.partial(send_reports, needs_directive=False), 18)],
    ids=["upload", "routine reports"],
)
@pytest.mark.parametrize("silent_urls", ["c", "abc"])
def test_requests_stay_rare_beside_a_silent_replica(
    monkeypatch, send, request_count_max, silent_urls
):
    measure_success_time_s(monkeypatch, session := OutageSession(silent_urls, math.inf), send)
    assert sum(time_s > 100 for time_s in session.request_times_s) <= request_count_max
