"""Downloads the blobs of a backup while the fleet commits, and so prunes, versions."""

import zipfile
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from mirabel.cluster.operator_client import OperatorClient
from mirabel.common.errors import OperationError
from mirabel.common.files import compute_digest, open_replacement
from mirabel.common.structs import Message
from mirabel.coordinator.protocol.archive import MISSING_BLOB_MESSAGE
from mirabel.coordinator.protocol.records import (
    RETAINED_VERSION_COUNT,
    Catalog,
    StoredModel,
    StoredVersion,
)
from mirabel.coordinator.storage.backup import BackupIndex, write_blob, write_index
from mirabel.coordinator.storage.blobs import BlobKey

INDEX_COUNT_MAX = 5
# The first lost blob has had the client's whole timeout, which outlasts a replica's restart.
LATER_LOSS_TIMEOUT_S = 1.0

TrackProgress = Callable[[list[BlobKey]], Iterable[BlobKey]]
Model = TypeVar("Model", bound=StoredModel)


class BackupDownload:
    def __init__(
        self,
        client: OperatorClient,
        route_prefix: str,
        fetch_index: Callable[[], BackupIndex],
        allows_earlier_version: bool = False,
    ) -> None:
        self._allows_earlier_version = allows_earlier_version
        self._client = client
        self._route_prefix = route_prefix
        self._fetch_index = fetch_index
        self._lost_keys: set[BlobKey] = set()
        self._refresh_index()

    def write_archive(self, path: Path, track: TrackProgress) -> BackupIndex:
        """Replace `path` once the backup is complete and every blob matches its digest."""
        saved_keys: set[BlobKey] = set()
        with open_replacement(path, mode=0o600) as file, zipfile.ZipFile(file, "w") as archive:
            for _ in range(INDEX_COUNT_MAX):
                index = self._newest_index
                keys = [key for key in _order_keys(index.catalog) if key not in saved_keys]
                for key in track(keys):
                    if (content := self._fetch_blob(key)) is not None:
                        write_blob(archive, key, content)
                        saved_keys.add(key)
                if set(_list_live_keys(index.catalog)) <= saved_keys | self._lost_keys:
                    if self._allows_earlier_version:
                        index = _select_complete_version(index, saved_keys)
                    index = _restrict_index(index, saved_keys, self._lost_keys - saved_keys)
                    write_index(archive, index)
                    return index
            raise OperationError(
                "the fleet replaces its files faster than they download; use a faster link, or "
                "freeze the fleet during the backup"
            )

    def _refresh_index(self) -> None:
        self._newest_index = self._fetch_index()
        self._retained_keys = set(self._newest_index.catalog.list_keys())

    def _fetch_blob(self, key: BlobKey) -> bytes | None:
        """Return `None` if the fleet has pruned or lost the blob."""
        if key in self._retained_keys:
            try:
                return self._download_blob(key, retry_timeout_s=0.0)
            except OperationError:
                self._refresh_index()
        if key in self._retained_keys:
            try:
                return self._download_blob(key, LATER_LOSS_TIMEOUT_S if self._lost_keys else None)
            except OperationError as error:
                if MISSING_BLOB_MESSAGE not in str(error):
                    raise
            self._refresh_index()
            self._lost_keys |= {key} & self._retained_keys
        return None

    def _download_blob(self, key: BlobKey, retry_timeout_s: float | None) -> bytes:
        route = f"{self._route_prefix}/{key.round}/{key.digest}/{key.kind}"
        content = self._client.send_with_failover("GET", route, retry_timeout_s=retry_timeout_s)
        if compute_digest(content) != key.digest:
            raise OperationError(f"the download of {key.file_name} does not match its digest")
        return content


class _IndexCopy(Message, frozen=True):
    backup_index: bytes = b""


def recover_index(index: BackupIndex) -> BackupIndex:
    """Return `index` with the fields that the `backup` command of an older release dropped.

    Every release saves `last_reports` unchanged, so a replica puts a copy of the index into it.
    """
    try:
        content = msgspec.msgpack.decode(index.last_reports, type=_IndexCopy).backup_index
    except (msgspec.DecodeError, RecursionError):
        return index
    if not content or index.restored_at:  # a restore's copy has later changes
        return index
    complete = msgspec.json.decode(content, type=BackupIndex)
    saved_keys = set(index.catalog.list_keys())
    complete = _restrict_index(_select_complete_version(complete, saved_keys), saved_keys, set())
    return replace(complete, last_reports=index.last_reports, lost_files=index.lost_files)


def _list_live_keys(catalog: Catalog) -> list[BlobKey]:
    """Return the blobs that the fleet prunes when it replaces them, rather than by age."""
    gate_keys = [catalog.gate_data] if catalog.gate_data else []
    return [*catalog.manifests, *catalog.versions[-1].list_keys(), *gate_keys]


def _order_keys(catalog: Catalog) -> list[BlobKey]:
    """Return the live blobs, and then the others in the order in which commits prune them."""
    versions = (*catalog.versions[-RETAINED_VERSION_COUNT:], *catalog.versions)
    keys = [*_list_live_keys(catalog), *(item.key for item in catalog.histories[:1])]
    keys += [key for item in versions for key in item.list_keys()]
    return list(dict.fromkeys([*keys, *reversed(catalog.list_keys())]))


def _select_complete_version(index: BackupIndex, saved_keys: set[BlobKey]) -> BackupIndex:
    """Make the newest version with all of its models current. The head keeps its other numbers."""
    for version in reversed(index.catalog.versions):
        if all(key in saved_keys or key.kind == "delta" for key in version.list_keys()):
            if version.version == index.head.current.version:
                break
            head = replace(index.head, current=version, rollout=None)
            return replace(index, head=head, lost_version=index.head.current.version)
    return index


def _restrict_index(
    index: BackupIndex, saved_keys: set[BlobKey], lost_keys: set[BlobKey]
) -> BackupIndex:
    """Return `index` without anything that needs a blob outside `saved_keys`."""

    def restrict_model(model: Model) -> Model:
        if model.delta is None or model.delta in saved_keys:
            return model
        return replace(model, delta=None, delta_base_digest=None)

    def restrict_version(version: StoredVersion) -> StoredVersion:
        variants = tuple(map(restrict_model, version.variants))
        return replace(restrict_model(version), variants=variants)

    catalog, current = index.catalog, restrict_version(index.head.current)
    if missing := [key for key in current.list_keys() if key not in saved_keys]:
        raise OperationError(
            f"{MISSING_BLOB_MESSAGE} {missing[0].file_name}, which the current version "
            f"{current.version} needs; start any replica that is down, or roll back first"
        )
    versions = map(restrict_version, catalog.versions)
    return replace(
        index,
        head=replace(index.head, current=current),
        catalog=replace(
            catalog,
            versions=tuple(item for item in versions if saved_keys.issuperset(item.list_keys())),
            manifests=tuple(key for key in catalog.manifests if key in saved_keys),
            histories=tuple(item for item in catalog.histories if item.key in saved_keys),
            gate_data=catalog.gate_data if catalog.gate_data in saved_keys else None,
        ),
        lost_files=tuple(key.file_name for key in catalog.list_keys() if key in lost_keys),
    )
