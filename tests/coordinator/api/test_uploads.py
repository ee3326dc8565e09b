"""The upload endpoint of one real replica."""

import asyncio
import errno
import os
import threading
import tracemalloc
from collections import Counter
from random import Random
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
import zstandard

from mirabel.coordinator.aggregation.fleet_aggregator import ModelAggregator
from mirabel.coordinator.api import ingest
from mirabel.coordinator.api.peer_client import UPLOAD_PATH, encode_frame_header
from mirabel.coordinator.protocol.archive import Archive
from mirabel.coordinator.protocol.messages import StoreUpload, UploadEntry
from mirabel.coordinator.protocol.records import Architecture
from mirabel.coordinator.storage import disk
from mirabel.coordinator.transport import listener, transfers
from mirabel.learning.exchange.updates import (
    InvalidUpdateError,
    TrainingRecord,
    create_random_update,
    encode_update,
    inspect_update,
    scale_update,
)
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import DEFERRED_RECEIPT_HEADER, OFFSET_HEADER, Receipt, Report
from mirabel.wire.client import RefusedError, UnavailableError
from tests.support.coordinators import run_embedded_replica
from tests.support.waiting import wait_until_async


def encode_head(replica, upload):
    headers = replica.create_upload_headers(upload) | {"Content-Length": len(upload.payload)}
    headers[DEFERRED_RECEIPT_HEADER] = "1"
    lines = [f"PUT /v1/rounds/{upload.round}/updates/{upload.box_id} HTTP/1.1", "Host: replica"]
    lines += [f"{name}: {value}" for name, value in headers.items()]
    return "\r\n".join([*lines, "", ""]).encode()


async def open_connection(replica):
    return await asyncio.open_connection("127.0.0.1", replica.config.port, ssl=replica.ssl_context)


async def start_upload(replica, upload, sent_bytes):
    """Send the head of a PUT and `sent_bytes` of its body on a new connection."""
    reader, writer = await open_connection(replica)
    writer.write(encode_head(replica, upload) + upload.payload[:sent_bytes])
    await writer.drain()
    return reader, writer


async def wait_for_partial(replica, upload, received_bytes):
    async def has_partial():
        status = await replica.create_client(upload.box_id).read_upload_status(upload)
        return (status.state, status.received_bytes) == ("partial", received_bytes)

    await wait_until_async(has_partial)


async def get_refusal(replica, upload):
    with pytest.raises(RefusedError) as refusal:
        await replica.send_upload(upload)
    return refusal.value.status, refusal.value.code


async def test_a_repeated_upload_gets_the_same_receipt_and_counts_once(replica):
    upload = replica.create_upload("box-a")
    assert await asyncio.gather(*(replica.send_upload(upload) for _ in range(5))) == [None] * 5
    manifest = await replica.decide_round(1)
    receipts = await asyncio.gather(*(replica.send_upload(upload) for _ in range(2)))

    assert set(receipts) == {Receipt(1, "box-a", upload.digest)}
    assert [(item.box_id, item.weight) for item in manifest.updates] == [("box-a", 1.0)]
    assert (await replica.create_client("box-a").read_upload_status(upload)).state == "counted"


async def test_uploads_for_another_round_or_base_are_refused(replica):
    wrong_base = replica.create_upload("box-a", base_version=2)
    assert await get_refusal(replica, wrong_base) == (409, "wrong_base_version")
    assert await get_refusal(replica, replica.create_upload("box-a", 99)) == (409, "round_closed")
    await replica.decide_round(1)
    late = replica.create_upload("box-a")
    assert await get_refusal(replica, late) == (409, "round_closed")
    assert (await replica.create_client("box-a").read_upload_status(late)).state == "absent"


async def test_a_second_different_update_is_refused(replica):
    first, second = (replica.create_upload("box-a", seed=seed) for seed in (1, 2))
    assert [await replica.send_upload(upload) for upload in (first, second)] == [None, None]
    assert [item.digest for item in (await replica.decide_round(1)).updates] == [first.digest]
    assert await get_refusal(replica, second) == (409, "round_closed")


@pytest.mark.parametrize("replica", [0, 1], indirect=True, ids=["direct", "worker"])
async def test_a_box_that_knows_no_deferred_receipt_gets_its_reply_after_the_commit(replica):
    """More of them wait than a worker's backlog has room for."""

    async def is_stored(upload):
        status = await replica.create_client(upload.box_id).read_upload_status(upload)
        return status.state == "stored"

    def put_update(upload):
        path, headers = (
            f"/v1/rounds/1/updates/{upload.box_id}",
            replica.create_upload_headers(upload),
        )
        return replica.send_request("PUT", path, headers=headers, data=upload.payload)

    count = transfers.BACKLOG_BYTES_MAX // transfers.BACKLOG_UPLOAD_BYTES_MIN + 20
    payload = create_random_update(replica.model, 0, bits=2.0)
    uploads = [replica.create_upload(f"box-{index}", payload=payload) for index in range(count)]
    requests = [asyncio.create_task(put_update(upload)) for upload in uploads]
    for upload in uploads:
        await wait_until_async(lambda upload=upload: is_stored(upload))
    assert not any(request.done() for request in requests)
    assert len((await replica.decide_round(1)).updates) == count
    for upload, (status, body) in zip(uploads, await asyncio.gather(*requests), strict=True):
        receipt = msgspec.json.decode(body, type=Receipt)
        assert (status, receipt) == (200, Receipt(1, upload.box_id, upload.digest))


async def test_broken_updates_get_no_receipt(replica):
    valid = replica.create_upload("box-a")
    cases = [
        (scale_update(replica.model, valid.payload, float("nan")), (400, "invalid_update")),
        (valid.payload[:-4], (400, "invalid_update")),
        (b"", (400, "wrong_size")),
        (valid.payload * 2, (413, "too_large")),
    ]
    for payload, expected in cases:
        assert (
            await get_refusal(replica, replica.create_upload("box-a", payload=payload)) == expected
        )
    assert await get_refusal(replica, valid._replace(digest="0" * 64)) == (400, "wrong_digest")
    manifest = await replica.decide_round(1)
    assert (manifest.status, manifest.reason, manifest.version) == ("skipped", "no_updates", 1)


async def test_a_skipped_round_lists_its_receipts(replica):
    record = TrainingRecord((0, 0), (0, 0), (0.5, 0.5), 0)
    payload = encode_update(replica.model, record, np.zeros(replica.model.parameter_count))
    await replica.send_upload(replica.create_upload("box-a", payload=payload))
    manifest = await replica.decide_round(1)
    assert (manifest.status, manifest.reason) == ("skipped", "no_examples")
    assert [item.box_id for item in manifest.rejected] == ["box-a"]


@pytest.mark.parametrize("is_rolled_back", [False, True])
async def test_a_rejected_upload_still_gets_its_receipt_when_it_is_repeated(
    replica, is_rolled_back
):
    await replica.send_upload(replica.create_upload("box-a"))
    await replica.decide_round(1)
    record = TrainingRecord((0, 0), (0, 0), (0.5, 0.5), 0)
    payload = encode_update(replica.model, record, np.zeros(replica.model.parameter_count))
    upload = replica.create_upload("box-a", 2, 2, payload)
    receipt = Receipt(2, "box-a", upload.digest)
    await replica.send_upload(upload)
    if is_rolled_back:
        await asyncio.to_thread(replica.operator.roll_back, 1)
    else:
        await replica.decide_round(2)
    assert await asyncio.gather(replica.send_upload(upload), return_exceptions=True) == [receipt]
    assert (await replica.create_client("box-a").read_upload_status(upload)).state == "rejected"
    assert await get_refusal(replica, replica.create_upload("box-a", 2, 2)) == (409, "round_closed")


async def test_a_box_uploads_only_as_itself_and_only_until_it_is_revoked(replica):
    upload = replica.create_upload("box-a")
    with pytest.raises(RefusedError, match="403"):
        await replica.create_client("box-b").upload_update(upload)
    await asyncio.to_thread(replica.operator.revoke_box, "box-a")
    assert await get_refusal(replica, upload) == (401, "unauthenticated")

    client = replica.create_client("box-a")
    client.credential = (await asyncio.to_thread(replica.operator.enroll_box, "box-a")).credential
    await client.upload_update(upload)
    assert [item.digest for item in (await replica.decide_round(1)).updates] == [upload.digest]


@pytest.mark.parametrize(("tls", "worker_count"), [(False, 0), (True, 0), (True, 2)])
async def test_a_cut_upload_resumes_where_it_stopped(tmp_path, tls, worker_count):
    async with run_embedded_replica(tmp_path, tls=tls, worker_count=worker_count) as replica:
        upload = replica.create_upload("box-a")
        _, writer = await start_upload(replica, upload, 30_001)
        await asyncio.sleep(0.2)
        writer.close()
        await wait_for_partial(replica, upload, 30_001)

        client = replica.create_client("box-a")
        with pytest.raises(RefusedError, match="416"):
            await client.put_update(replica.urls[0], upload, offset=30_002)
        await client.put_update(replica.urls[0], upload, offset=30_001)
        assert [item.digest for item in (await replica.decide_round(1)).updates] == [upload.digest]
        spool_directory = replica.config.data_dir / "spool"
        await wait_until_async(lambda: not any(spool_directory.iterdir()))


async def test_a_corrupt_prefix_makes_the_box_start_again(replica):
    upload = replica.create_upload("box-a")
    _, writer = await start_upload(
        replica, upload._replace(payload=bytes(len(upload.payload))), 999
    )
    await wait_for_partial(replica, upload, 999)
    writer.close()
    with pytest.raises(RefusedError, match="416"):
        await replica.create_client("box-a").put_update(replica.urls[0], upload, offset=999)
    await replica.send_upload(upload)
    assert [item.digest for item in (await replica.decide_round(1)).updates] == [upload.digest]


async def test_stalled_uploads_do_not_hold_up_others(tmp_path, monkeypatch):
    monkeypatch.setattr(ingest, "MEMORY_BYTES_MAX", 1)
    monkeypatch.setattr(transfers, "UNWRITTEN_CHUNK_COUNT_MAX", 1)
    async with run_embedded_replica(tmp_path) as replica:
        uploads = [replica.create_upload(f"slow-{index}") for index in range(3)]
        connections = [await start_upload(replica, upload, 5000) for upload in uploads]
        await replica.send_upload(replica.create_upload("fast"))
        for upload, (reader, writer) in zip(uploads, connections, strict=True):
            writer.write(upload.payload[5000:])
            assert await reader.readline() == b"HTTP/1.1 202 Accepted\r\n"
            writer.close()
        assert len((await replica.decide_round(1)).updates) == 4


@pytest.mark.parametrize("tls", [False, True])
async def test_slow_uploads_reach_the_spool_with_a_memory_limit_of_1_byte(
    tmp_path, monkeypatch, tls
):
    monkeypatch.setattr(ingest, "MEMORY_BYTES_MAX", 1)
    async with run_embedded_replica(tmp_path, tls=tls) as replica:
        uploads = [replica.create_upload(f"box-{index}", seed=index) for index in range(4)]
        sent_counts, connections = [len(uploads[0].payload) - 1, 100, 200, 300], []
        for upload, sent_bytes in zip(uploads, sent_counts, strict=True):
            connections.append(await start_upload(replica, upload, sent_bytes))
            await wait_for_partial(replica, upload, sent_bytes)
        for upload, sent_bytes, (reader, writer) in zip(
            uploads, sent_counts, connections, strict=True
        ):
            writer.write(upload.payload[sent_bytes:])
            assert upload.digest.encode() in await reader.readuntil(b"}")
            writer.close()


async def test_complete_uploads_wait_in_the_spool_while_all_memory_is_in_use(replica, monkeypatch):
    is_released, read_spooled = threading.Event(), Mock(wraps=ingest.read_spooled)
    summarize_update = ModelAggregator.summarize_update

    def summarize_when_released(*arguments):
        return is_released.wait(30) and summarize_update(*arguments)

    monkeypatch.setattr(ingest, "MEMORY_BYTES_MAX", 1)
    monkeypatch.setattr(ingest, "read_spooled", read_spooled)
    monkeypatch.setattr(ModelAggregator, "summarize_update", summarize_when_released)
    uploads = [replica.create_upload(f"box-{index}") for index in range(4)]
    receipts = asyncio.gather(*map(replica.send_upload, uploads))
    for upload in uploads:
        await wait_for_partial(replica, upload, len(upload.payload))
    await asyncio.sleep(0.1)
    read_count = read_spooled.call_count
    is_released.set()
    assert (read_count, len(await receipts)) == (1, 4)


async def test_a_hung_spool_stops_the_reading_of_uploads_and_nothing_else(tmp_path, monkeypatch):
    is_released, read_chunk = threading.Event(), Mock(wraps=transfers._read_chunk)
    monkeypatch.setattr(transfers, "UNWRITTEN_CHUNK_COUNT_MAX", 2)
    monkeypatch.setattr(transfers, "CHUNKS_PER_ITERATION", 1)
    monkeypatch.setattr(transfers, "_read_chunk", read_chunk)
    monkeypatch.setattr(transfers, "check_free_space", lambda _: is_released.wait(30))
    async with run_embedded_replica(tmp_path) as replica:
        uploads = [replica.create_upload(f"box-{index}") for index in range(8)]
        connections = [await start_upload(replica, upload, 5000) for upload in uploads]
        await asyncio.sleep(0.3)
        assert (await replica.send_request("GET", "/v1/health"))[0] == 200
        read_count = read_chunk.call_count
        is_released.set()
        for upload, (reader, writer) in zip(uploads, connections, strict=True):
            writer.write(upload.payload[5000:])
            assert upload.digest.encode() in await reader.readuntil(b"}")
            writer.close()
    assert read_count <= 2


async def test_an_upload_that_outlasts_its_round_is_refused_before_its_end(replica):
    upload = replica.create_upload("box-a")
    reader, writer = await start_upload(replica, upload, 100)
    await wait_for_partial(replica, upload, 100)
    assert (await replica.decide_round(1)).absent == {"late": ("box-a",)}
    await wait_until_async(lambda: not any((replica.config.data_dir / "spool").iterdir()))
    writer.write(upload.payload[100:-1])
    async with asyncio.timeout(10):
        assert b"round_closed" in await reader.readuntil(b"}")
    writer.close()


async def test_a_decided_round_refuses_an_upload_without_reading_it(replica):
    await replica.decide_round(1)
    reader, writer = await start_upload(replica, replica.create_upload("box-a"), 100)
    assert b"round 1 is closed" in await asyncio.wait_for(reader.readuntil(b"}"), 5)
    writer.close()


async def test_uploads_that_a_close_cuts_off_share_one_read_of_the_manifest(replica, monkeypatch):
    await replica.send_upload(replica.create_upload("counted"))
    await replica.decide_round(1)
    read_counts, read_manifest = Counter(), Archive.read_manifest

    async def read_slowly(archive, key):
        read_counts[key.round] += 1
        await asyncio.sleep(0.2)
        return await read_manifest(archive, key)

    monkeypatch.setattr(Archive, "read_manifest", read_slowly)
    uploads = [replica.create_upload(f"late-{index}") for index in range(20)]
    refusals = await asyncio.gather(*(get_refusal(replica, upload) for upload in uploads))
    assert set(refusals) == {(409, "round_closed")}
    assert read_counts[1] <= 2  # the monitor reads it too


@pytest.mark.cluster
async def test_the_close_waits_for_an_upload_in_flight_but_not_for_a_silent_one(tmp_path):
    async with run_embedded_replica(tmp_path, round_period_s=2.0) as replica:
        slow, silent = replica.create_upload("slow"), replica.create_upload("silent")
        (reader, writer), (_, silent_writer) = [
            await start_upload(replica, upload, 100) for upload in (slow, silent)
        ]
        decision = asyncio.create_task(replica.decide_round(1, waits_for_deadline=True))
        await asyncio.sleep(2.3)
        writer.write(slow.payload[100:])
        assert await reader.readline() == b"HTTP/1.1 202 Accepted\r\n"
        assert [item.box_id for item in (await decision).updates] == ["slow"]
        writer.close()
        silent_writer.close()


async def test_a_full_disk_refuses_uploads_and_loses_no_other(replica, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    await replica.send_upload(replica.create_upload("before"))
    during = replica.create_upload("during")
    with monkeypatch.context() as patch:
        patch.setattr(transfers, "_write_chunks", fail_write)
        with pytest.raises(UnavailableError, match="No space left on device"):
            await replica.create_client("during").put_update(replica.urls[0], during)
    await replica.send_upload(replica.create_upload("after"))
    assert [item.box_id for item in (await replica.decide_round(1)).updates] == ["after", "before"]


async def test_a_nearly_full_disk_keeps_room_for_the_close(replica, monkeypatch):
    await replica.send_upload(replica.create_upload("before"))
    monkeypatch.setattr(disk, "FREE_BYTES_MIN", 1 << 62)
    with pytest.raises(UnavailableError, match="bytes are free"):
        await replica.create_client("late").put_update(
            replica.urls[0], replica.create_upload("late")
        )
    assert [item.box_id for item in (await replica.decide_round(1)).updates] == ["before"]


async def test_an_upload_that_fills_the_disk_frees_its_spool_file(replica, monkeypatch):
    upload = replica.create_upload("box-a")
    reader, writer = await start_upload(replica, upload, 100)
    await wait_for_partial(replica, upload, 100)
    monkeypatch.setattr(disk, "FREE_BYTES_MIN", 1 << 62)
    writer.write(upload.payload[100:])
    assert b"bytes are free" in await reader.readuntil(b"}")
    writer.close()
    await wait_until_async(lambda: not any((replica.config.data_dir / "spool").iterdir()))


@pytest.mark.parametrize(("tls", "worker_count"), [(False, 1), (True, 0)])
async def test_pipelined_uploads_in_arbitrary_pieces_are_all_stored(tmp_path, tls, worker_count):
    random = Random(1)
    async with run_embedded_replica(tmp_path, tls=tls, worker_count=worker_count) as replica:
        uploads = [replica.create_upload(f"box-{index}", seed=index) for index in range(8)]
        stream = b"".join(encode_head(replica, upload) + upload.payload for upload in uploads)
        reader, writer = await open_connection(replica)
        while stream:
            size = random.choice([1, 100, 5000, 70_000, 250_000])
            writer.write(stream[:size])
            stream = stream[size:]
            await asyncio.sleep(random.choice([0, 0.005]))
        for upload in uploads:
            assert upload.digest.encode() in await reader.readuntil(b"}")
        writer.close()
        assert len((await replica.decide_round(1)).updates) == len(uploads)


async def test_a_forwarded_upload_is_stored_only_if_it_is_intact(replica):
    upload = replica.create_upload("box-a")
    summary = ModelAggregator(replica.config).summarize_update(Architecture(), upload.payload)
    entry = UploadEntry(1, upload.box_id, upload.digest, len(upload.payload), summary)
    frame = encode_frame_header(StoreUpload(entry)) + upload.payload
    for body, expected in [(frame[:-4] + bytes(4), (400, "unknown")), (frame, (200, "stored"))]:
        status, _ = await replica.send_request("POST", UPLOAD_PATH, "peer", "replica", data=body)
        stored = await replica.create_client(upload.box_id).read_upload_status(upload)
        assert (status, stored.state) == expected
    await wait_until_async(lambda: len(list(replica.config.data_dir.glob("spool/*"))) == 1)


async def test_connections_beyond_the_limit_are_closed_at_once(tmp_path, monkeypatch):
    monkeypatch.setattr(listener, "CONNECTIONS_MAX", 3)
    async with run_embedded_replica(tmp_path) as replica:
        connections = [await open_connection(replica) for _ in range(4)]
        assert await connections[-1][0].read() == b""
        for _, writer in connections:
            writer.close()
        await replica.send_upload(replica.create_upload("box-a"))


async def test_a_body_cannot_expand_into_more_memory_than_the_model(replica):
    header = create_random_update(replica.model, 0, bits=2.0)[:64]
    size = 4 * replica.model.parameter_count
    for body in [
        msgspec.msgpack.encode([[1] * (size - 100), b""]),
        b"\x92\xdd\x7f\xff\xff\xff",
        msgspec.msgpack.encode(
            [[1.0] * len(replica.model.parameter_slices), zstandard.compress(bytes(1 << 27), 1)]
        ),
    ]:
        tracemalloc.start()
        try:
            with pytest.raises(InvalidUpdateError):
                inspect_update(replica.model, header + body)
            assert tracemalloc.get_traced_memory()[1] < 2 * size
        finally:
            tracemalloc.stop()
    report = Report("box-a", DemandReport(1, 1, 1.0, *[(0,) * 3000] * 5), 1, 0.0, 0.0)
    body = msgspec.msgpack.encode(report)
    assert (await replica.send_request("POST", "/v1/reports", "box-a", "box", data=body))[0] == 400


@pytest.mark.parametrize("replica", [0, 1], indirect=True, ids=["direct", "worker"])
async def test_malformed_requests_get_a_client_error(replica):
    """Every parameter, header and body that the routes parse, with random and hostile values."""
    random = Random(1)
    upload = replica.create_upload("box-a")
    texts = [
        "",
        "-1",
        "0",
        "1e400",
        "9" * 5000,
        "nan",
        "1.5",
        "%00",
        "%FF",
        "..%2F..",
        "é",
        "a" * 65,
    ]
    for text in texts:
        for method, path in [
            ("PUT", f"/v1/rounds/{text}/updates/box-a"),
            ("GET", f"/v1/rounds/{text}/updates/box-a"),
            ("GET", f"/v1/versions/{text}"),
            ("GET", f"/v1/models/{text}"),
            ("GET", f"/v1/deltas/{text}"),
        ]:
            status, _ = await replica.send_request(method, path, "box-a", "box", data=b"x")
            assert 400 <= status < 500, path
        for header in ("Mirabel-Digest", "Mirabel-Base-Version", OFFSET_HEADER, "Authorization"):
            headers = replica.create_upload_headers(upload) | {header: text}
            path = "/v1/rounds/1/updates/box-a"
            status, _ = await replica.send_request("PUT", path, headers=headers, data=b"x")
            assert 400 <= status < 500, (header, text)
    bodies = [random.randbytes(random.randrange(64)) for _ in range(60)]
    bodies += [b"\x91" * 10_000, msgspec.msgpack.encode(["box-a", [1, 1, 1, *[[1]] * 5], 1, 0, 0])]
    for body in bodies:
        status, _ = await replica.send_request("POST", "/v1/reports", "box-a", "box", data=body)
        assert status == 400
        frame = len(body).to_bytes(4, "little") + body
        for path in ("/v1/replica/calls", "/v1/replica/uploads", "/v1/replica/heartbeats"):
            for data in (body, frame):
                status, _ = await replica.send_request("POST", path, "peer", "replica", data=data)
                assert status == 400
    await replica.send_upload(upload)
    assert [item.digest for item in (await replica.decide_round(1)).updates] == [upload.digest]
