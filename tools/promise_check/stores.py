"""The stores of stopped replicas, read from their files without any code of the product."""

import asyncio
import base64
import contextlib
import re
import socket
from asyncio.subprocess import DEVNULL
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import blake3

from tools.promise_check.cluster import RECOVERY_TIMEOUT_S, Cluster
from tools.promise_check.history import Store

_BLOB_KEY_PATTERN = re.compile(r'\[(\d+),"([0-9a-f]{64})","([a-z]+)"\]')
_ALL_KEYS = {"key": "AA==", "range_end": "AA=="}


async def read_stores(cluster: Cluster) -> None:
    """Record each etcd database at the newest revision that all of them have, and its blobs."""
    node_ids = cluster.list_node_ids("coordinator")
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(RECOVERY_TIMEOUT_S):
        session = await stack.enter_async_context(aiohttp.ClientSession())
        urls = [await stack.enter_async_context(run_etcd(cluster, item)) for item in node_ids]
        revision = min([int((await read_keys(session, url))["header"]["revision"]) for url in urls])
        for node_id, url in zip(node_ids, urls, strict=True):
            records = {
                base64.b64decode(item["key"]).decode("latin-1"): (
                    int(item["mod_revision"]),
                    base64.b64decode(item.get("value", "")),
                )
                for item in (await read_keys(session, url, revision))["kvs"]
            }
            directory = Path(cluster.get_node(node_id)["data_dir"], "blobs")
            cluster.history.stores[node_id] = Store(
                records, verify_blobs(directory, records["head"][1])
            )


def verify_blobs(directory: Path, content: bytes) -> dict[str, bool]:
    """Return whether each blob is intact that `content` names, directly or through a catalog."""
    blobs = {}
    for number, digest, kind in _BLOB_KEY_PATTERN.findall(content.decode(errors="replace")):
        path = directory / f"{number}-{digest}.{kind}"
        blobs[path.name] = path.exists() and blake3.blake3(path.read_bytes()).hexdigest() == digest
        if blobs[path.name] and kind == "catalog":
            blobs |= verify_blobs(directory, path.read_bytes())
    return blobs


@contextlib.asynccontextmanager
async def run_etcd(cluster: Cluster, node_id: str) -> AsyncIterator[str]:
    """Run the replica's member as a cluster of its own, and yield its URL."""
    # A restore adds its number to the names of both directories.
    members = [path.parent for path in cluster.list_files(node_id, "etcd*/*/member")]
    data_directory = max(members, key=lambda path: (path.parent.name, int(path.name)))
    log_root = data_directory.parent.name.replace("etcd", "etcd-wal")
    (log_directory,) = cluster.list_files(node_id, f"{log_root}/{data_directory.name}")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    process = await asyncio.create_subprocess_exec(
        *("etcd", "--force-new-cluster", "--data-dir", data_directory, "--wal-dir", log_directory),
        *("--listen-client-urls", url, "--advertise-client-urls", url),
        *("--listen-peer-urls", "http://127.0.0.1:0"),
        stderr=DEVNULL,
    )
    try:
        yield url
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


async def read_keys(session: aiohttp.ClientSession, url: str, revision: int = 0) -> dict:
    while True:
        with contextlib.suppress(aiohttp.ClientError):
            query = _ALL_KEYS | {"revision": revision}
            async with session.post(f"{url}/v3/kv/range", json=query, raise_for_status=True) as r:
                return await r.json()
        await asyncio.sleep(0.1)
