"""The last check of a run: the replicas' own stores, read without going through the replicas."""

import contextlib
from collections.abc import Sequence

import msgspec

from mirabel.common.files import compute_digest
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.consensus.copy_file import CopyFile
from mirabel.coordinator.protocol.records import HEAD_KEY, Catalog, Head
from mirabel.coordinator.storage.blobs import BlobKey


async def find_store_difference(configs: Sequence[CoordinatorConfig]) -> str | None:
    """Every disk must have the same entries, and each blob that the head names."""
    expected = None
    for config in configs:
        if config.etcd is None:
            return None
        content = CopyFile(config).read_copy()
        if content is None or (state := content[1]) is None:
            return f"{config.id} has no intact copy of the metadata"
        expected = expected or state
        if state.entries != expected.entries:
            return f"the metadata of {configs[0].id} and {config.id} differ"
        head = msgspec.json.decode(state.entries[HEAD_KEY].value, type=Head)
        catalog = _read_blob(config, head.catalog)
        keys = msgspec.json.decode(catalog, type=Catalog).list_keys() if catalog else [head.catalog]
        for key in keys:
            if _read_blob(config, key) is None:
                return f"{config.id} has no intact copy of {key.file_name}"
    return None


def _read_blob(config: CoordinatorConfig, key: BlobKey) -> bytes | None:
    with contextlib.suppress(FileNotFoundError):
        content = (config.data_dir / "blobs" / key.file_name).read_bytes()
        if compute_digest(content) == key.digest:
            return content
    return None
