"""The last check of a run: the replicas' own stores, read without going through the replicas."""

import contextlib
from collections.abc import Sequence

import msgspec

from mirabel.common.files import compute_digest
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.consensus.etcd_client import ALL_KEYS
from mirabel.coordinator.consensus.etcd_process import create_gateway
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.protocol.records import HEAD_KEY, Catalog, Head
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.security.credentials import read_secret


async def find_store_difference(configs: Sequence[CoordinatorConfig]) -> str | None:
    """Every etcd member must have the same keys, and every disk each blob that the head names."""
    expected = None
    for config in configs:
        if config.etcd is None:
            return None
        gateway = create_gateway(config, config.etcd, read_secret(config.secret_file))
        try:
            result = await gateway.read_range(expected.key_range if expected else ALL_KEYS)
        except MetadataUnavailableError as error:
            return f"{config.id} does not return its database: {error}"
        finally:
            await gateway.close()
        expected = expected or result
        if result.raw_records != expected.raw_records:
            return f"the databases of {configs[0].id} and {config.id} differ"
        values = {record.key: record.value for record in result.decode_records()}
        head = msgspec.json.decode(values[HEAD_KEY.encode()], type=Head)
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
