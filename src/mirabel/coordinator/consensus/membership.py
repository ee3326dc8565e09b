"""A replica's membership of the metadata store: etcd if configured, otherwise SQLite."""

from aiohttp import web

from mirabel.common.errors import OperationError
from mirabel.common.files import create_directory, write_atomically
from mirabel.coordinator.config import CoordinatorConfig, check_config
from mirabel.coordinator.consensus.etcd_membership import EtcdMembership
from mirabel.coordinator.consensus.peers import PeerClient, PeerError
from mirabel.coordinator.consensus.progress import ProgressCounter
from mirabel.coordinator.consensus.rejoin import BOOTSTRAP_FILE_NAME, may_bootstrap
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.metadata import MetadataStore
from mirabel.security.credentials import read_secret


def bootstrap_replica(config: CoordinatorConfig) -> None:
    """Mark an empty data directory as belonging to a new fleet.

    The mark takes effect only if every replica answers and none has ever seen a leader.
    """
    create_directory(config.data_dir)
    if any(path.name != "lost+found" for path in config.data_dir.iterdir()):
        raise OperationError(f"cannot bootstrap {config.data_dir}: the directory is not empty")
    write_atomically(config.data_dir / BOOTSTRAP_FILE_NAME, b"1\n")


async def trust_disk(config: CoordinatorConfig) -> None:
    """Tell the running replica that its disk is current. This lasts until it restarts."""
    check_config(config)
    client = PeerClient(config, read_secret(config.secret_file))
    try:
        await client.trust_disk(config.address)
    except PeerError as error:
        raise OperationError(f"{config.address.url}: {error}") from None
    finally:
        await client.close()


class _SqliteMembership:
    """A single replica has no peer to compare with, so its disk is current by definition."""

    is_disk_current = True
    waiting_reason = None

    def __init__(self, config: CoordinatorConfig) -> None:
        path = config.data_dir / f"metadata{config.cluster_suffix}.sqlite"
        if not path.exists() and not may_bootstrap(config):
            raise OperationError(
                f"{config.data_dir} has no data; restore a backup or bootstrap a fleet"
            )
        self._bootstrap_path = config.data_dir / BOOTSTRAP_FILE_NAME
        self.store = SqliteStore(path)
        self.routes: list[web.RouteDef] = []

    async def start(self) -> None:
        await self.store.read_key("")  # creates the database
        self._bootstrap_path.unlink(missing_ok=True)

    async def stop(self) -> None:
        await self.store.close()


class Membership:
    """Create this inside the event loop, with the data directory locked.

    Serve `routes` before awaiting `start`, because the peers may need them to start too.
    """

    def __init__(self, config: CoordinatorConfig) -> None:
        check_config(config)
        self.progress = ProgressCounter(config.data_dir, config.progress_dir)
        self._backend: EtcdMembership | _SqliteMembership
        if config.etcd is None:
            self._backend = _SqliteMembership(config)
        else:
            secret = read_secret(config.secret_file)
            self._backend = EtcdMembership(config, config.etcd, secret, self.progress.is_current)
        self.routes = self._backend.routes
        self.store: MetadataStore = self._backend.store

    @property
    def waiting_reason(self) -> str | None:
        """Why the replica's member is not a running voter, or `None` if it is."""
        return self._backend.waiting_reason

    @property
    def is_disk_current(self) -> bool:
        """Whether the progress counter or the operator vouches for the data directory."""
        return self._backend.is_disk_current

    async def start(self) -> MetadataStore:
        """Join the store, which may take indefinitely; `waiting_reason` says why."""
        await self._backend.start()
        return self.store

    async def stop(self) -> None:
        await self._backend.stop()
