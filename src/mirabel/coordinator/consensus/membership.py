"""A replica's membership of the metadata store."""

from aiohttp import web

from mirabel.common.errors import OperationError
from mirabel.common.files import create_directory, write_atomically
from mirabel.coordinator.config import CoordinatorConfig, check_config
from mirabel.coordinator.consensus.progress import ProgressCounter
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.metadata import MetadataStore


def bootstrap_replica(config: CoordinatorConfig) -> None:
    """Mark an empty data directory as belonging to a new fleet."""
    create_directory(config.data_dir)
    if any(config.data_dir.iterdir()):
        raise OperationError(f"cannot bootstrap {config.data_dir}: the directory is not empty")
    write_atomically(config.data_dir / "bootstrap", b"1\n")


class Membership:
    def __init__(self, config: CoordinatorConfig) -> None:
        check_config(config)
        if config.etcd is not None:
            raise OperationError("replication with etcd is not implemented yet")
        self._store = SqliteStore(config.data_dir / "metadata.sqlite")
        self.store: MetadataStore = self._store
        self.progress = ProgressCounter(config.data_dir, config.progress_dir)
        self.routes: list[web.RouteDef] = []
        self.waiting_reason: str | None = None
        self.is_disk_current = True

    async def start(self) -> MetadataStore:
        return self.store

    async def stop(self) -> None:
        await self._store.close()
