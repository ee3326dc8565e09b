"""TCP proxies that add a round trip time, for kernels without netem. They limit no rate."""

import asyncio
import contextlib
import functools
import multiprocessing

import uvloop

from mirabel.cluster.plan import LOOPBACK_HOST

CHUNK_BYTES = 1 << 18
QUEUED_CHUNK_COUNT_MAX = 256


async def forward_stream(reader, writer, delay_s):
    loop, chunks = asyncio.get_running_loop(), asyncio.Queue(QUEUED_CHUNK_COUNT_MAX)

    async def read_chunks():
        with contextlib.suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                await chunks.put((loop.time() + delay_s, chunk))
        await chunks.put((loop.time() + delay_s, b""))

    reading = asyncio.create_task(read_chunks())
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while True:
            due_s, chunk = await chunks.get()
            await asyncio.sleep(due_s - loop.time())
            if not chunk or writer.is_closing():
                break
            writer.write(chunk)
            await writer.drain()
    reading.cancel()


async def forward_connection(target_port, round_trip_s, reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        await asyncio.sleep(round_trip_s)  # TCP's handshake
        target_reader, target_writer = await asyncio.open_connection(LOOPBACK_HOST, target_port)
        await asyncio.gather(
            forward_stream(reader, target_writer, round_trip_s / 2),
            forward_stream(target_reader, writer, round_trip_s / 2),
        )


def serve_port(port, target_port, round_trip_s):
    loop = uvloop.new_event_loop()
    handler = functools.partial(forward_connection, target_port, round_trip_s)
    loop.run_until_complete(asyncio.start_server(handler, LOOPBACK_HOST, port, backlog=4096))
    loop.run_forever()


@contextlib.contextmanager
def run_proxy(port, target_port, round_trip_s):
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=serve_port, args=(port, target_port, round_trip_s))
    process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()
