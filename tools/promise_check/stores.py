"""The stores of stopped replicas, read from their files without any code of the product."""

import re
import struct
import zlib
from pathlib import Path

import blake3
import msgspec

from tools.promise_check.cluster import Cluster
from tools.promise_check.history import Store

_BLOB_KEY_PATTERN = re.compile(r'\[(\d+),"([0-9a-f]{64})","([a-z]+)"\]')
_HEADER_BYTES = 4096


def read_stores(cluster: Cluster) -> None:
    """Record each copy of the metadata at the newest revision that all have, and its blobs."""
    copies = {}
    for node_id in cluster.list_node_ids("coordinator"):
        # A restore adds its number to the file's name.
        paths = cluster.list_files(node_id, "metadata*.copy")
        copies[node_id] = read_copy(max(paths, key=lambda path: (len(path.name), path.name)))
    common_revision = min(revision + len(log) for revision, _, log in copies.values())
    for node_id, (revision, records, log) in copies.items():
        for writes in log[: max(common_revision - revision, 0)]:
            revision += 1
            if all(records.get(key, (0,))[0] == item["revision"] for key, item in writes.items()):
                records |= {key: (revision, item["value"]) for key, item in writes.items()}
        directory = Path(cluster.get_node(node_id)["data_dir"], "blobs")
        cluster.history.stores[node_id] = Store(
            records, verify_blobs(directory, records["head"][1])
        )


def read_copy(path: Path) -> tuple[int, dict[str, tuple[int, bytes]], list[dict]]:
    """Return the revision and the records of the file's snapshot, and the later transactions."""
    content = path.read_bytes()
    number, length, checksum = struct.unpack_from("<IQI", content)
    content, frames = content[_HEADER_BYTES:][:length], []
    if zlib.crc32(content, number) != checksum:
        raise ValueError(f"{path} has a wrong checksum")
    while content:
        end = 4 + int.from_bytes(content[:4], "little")
        frames.append(content[4:end])
        content = content[end:]
    _, (_, revision, _, entries) = msgspec.msgpack.decode(frames[0])
    records = {key: (item["revision"], item["value"]) for key, item in entries.items()}
    return revision, records, [msgspec.msgpack.decode(frame[4:])[1] for frame in frames[1:]]


def verify_blobs(directory: Path, content: bytes) -> dict[str, bool]:
    """Return whether each blob is intact that `content` names, directly or through a catalog."""
    blobs = {}
    for number, digest, kind in _BLOB_KEY_PATTERN.findall(content.decode(errors="replace")):
        path = directory / f"{number}-{digest}.{kind}"
        blobs[path.name] = path.exists() and blake3.blake3(path.read_bytes()).hexdigest() == digest
        if blobs[path.name] and kind == "catalog":
            blobs |= verify_blobs(directory, path.read_bytes())
    return blobs
