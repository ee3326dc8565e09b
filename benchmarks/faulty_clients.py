"""Clients that send bad requests to a local cluster's nodes, or vanish, beside a soak.

    python benchmarks/faulty_clients.py results/growth/cluster --seconds 3600

Each connection sends one request, whole or cut. It then reads the reply, resets, or stays silent.
"""

import argparse
import asyncio
import random
import socket
import ssl
import struct
import time
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

from mirabel.cluster.layout import FleetLayout

SILENT_S = 200  # longer than the nodes' timeouts
PATHS = ("/v2/models/stop_crowding/infer", "/v2/model/mistyped", "/v1/labels", "/v1/reports")


def draw_request(generator):
    body = generator.randbytes(generator.choice((10, 3_000, 200_000)))
    head = (
        f"POST {generator.choice(PATHS)}?{generator.random()} HTTP/1.1\r\nHost: node\r\n"
        f"Authorization: Bearer {generator.random()}\r\nContent-Length: {len(body)}\r\n\r\n"
    ).encode()
    return generator.choice((head + body, head + body, head + body[:-5], head[:-9], body, b""))


async def run_connection(url, context, request, ending):
    """Return the reply's status, or how the connection ended."""
    address = urlsplit(url)
    try:
        reader, writer = await asyncio.open_connection(
            address.hostname, address.port, ssl=context if address.scheme == "https" else None
        )
    except OSError as error:
        return f"no connection: {type(error).__name__}"
    try:
        writer.write(request)
        if ending == "read":
            return (await asyncio.wait_for(reader.readline(), SILENT_S))[9:12].decode() or "closed"
        linger = struct.pack("ii", 1, 0)
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        await asyncio.sleep(SILENT_S if ending == "silent" else 0.01)
        return ending
    except OSError as error:
        return type(error).__name__
    finally:
        writer.transport.abort()


async def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("--seconds", type=float, default=3600)
    parser.add_argument("--rate-per-s", type=float, default=30, help="of connections")
    arguments = parser.parse_args()
    nodes, generator = FleetLayout(arguments.cluster_directory).read_nodes(), random.Random(0)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    outcomes = Counter()

    async def record_outcome():
        kind = generator.choice(("boxes", "boxes", "boxes", "coordinators"))
        url, request = generator.choice(getattr(nodes, kind)).url, draw_request(generator)
        ending = generator.choice(("read", "read", "reset", "reset", "silent"))
        tls_context = context if generator.random() < 0.9 else None
        outcome = await run_connection(url, tls_context, request, ending)
        outcomes[kind, outcome] += 1

    start_time = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        for index in range(int(arguments.seconds * arguments.rate_per_s)):
            await asyncio.sleep(start_time + index / arguments.rate_per_s - time.monotonic())
            tasks.create_task(record_outcome())
    for (kind, outcome), count in sorted(outcomes.items()):
        print(f"{count:7,} {kind}: {outcome}")


if __name__ == "__main__":
    asyncio.run(main())
