"""A coordinator replica in the test's own event loop, and boxes that talk to real replicas."""

import asyncio
import contextlib
import shutil

from mirabel.cluster.backups import prepare_restore
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.ports import PortReservation
from mirabel.cluster.provisioning import provision_fleet
from mirabel.common.files import compute_digest
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.consensus.peers import (
    CLUSTER_HEADER,
    format_cluster_id,
)
from mirabel.coordinator.main import serve_replica
from mirabel.learning.exchange.updates import create_random_update
from mirabel.learning.model.model import load_model
from mirabel.security.credentials import Identity, issue_credential, read_secret
from mirabel.security.tls import create_client_context
from mirabel.wire.boxes import BASE_VERSION_HEADER, DIGEST_HEADER
from mirabel.wire.client import CoordinatorClient, Upload, create_session
from tests.support.clusters import create_plan
from tests.support.round_ends import shorten_round
from tests.support.waiting import wait_until_async


class FleetAccess:
    """Credentials and clients for the provisioned fleet in `directory`."""

    def __init__(self, directory, replica_id="coordinator-0"):
        self.layout = FleetLayout(directory)
        self.config = read_toml(self.layout.get_config_file(replica_id), CoordinatorConfig)
        self.urls = [replica.url for replica in self.config.replicas]
        self.model = load_model(self.config.fleet.model)
        self.operator = OperatorClient(self.layout.operator_config_file)
        self.ssl_context = create_client_context(self.layout.ca_file) if self.config.tls else None
        self.session = create_session(self.ssl_context)

    def issue_credential(self, name, role="box"):
        return issue_credential(read_secret(self.config.secret_file), Identity(role, name))

    def create_client(self, box_id, urls=None):
        return CoordinatorClient(self.session, urls or self.urls, self.issue_credential(box_id))

    def create_upload(self, box_id, round_number=1, base_version=1, payload=None, seed=0):
        payload = create_random_update(self.model, seed) if payload is None else payload
        return Upload(round_number, box_id, base_version, compute_digest(payload), payload)

    def create_upload_headers(self, upload):
        return {
            "Authorization": f"Bearer {self.issue_credential(upload.box_id)}",
            DIGEST_HEADER: upload.digest,
            BASE_VERSION_HEADER: str(upload.base_version),
        }

    async def send_upload(self, upload, urls=None):
        async with asyncio.timeout(20):
            return await self.create_client(upload.box_id, urls).upload_update(upload)

    async def send_request(self, method, path, name="operator", role="operator", **options):
        """Return the status and the body. `headers` may replace the credential."""
        headers = {"Authorization": f"Bearer {self.issue_credential(name, role)}"}
        if role == "replica":
            headers[CLUSTER_HEADER] = format_cluster_id(self.config.cluster_suffix)
        headers |= options.pop("headers", {})
        url = options.pop("url", self.urls[0])
        async with self.session.request(method, url + path, headers=headers, **options) as response:
            return response.status, await response.read()

    async def decide_round(self, round_number, waits_for_deadline=False, timeout_s=20.0):
        """Resume the fleet until `round_number` is decided, and return its manifest.

        The round is ended early. So the period can be long, and the next round stays open
        however slow the machine is.
        """
        await asyncio.to_thread(self.operator.resume_fleet)
        manifest = await self.end_round(round_number, waits_for_deadline, timeout_s)
        await asyncio.to_thread(self.operator.freeze_fleet)
        return manifest

    async def end_round(self, round_number, waits_for_deadline=False, timeout_s=20.0):
        """Like `decide_round`, for a running fleet: it sends no command."""

        async def read_manifests():
            nonlocal is_due
            is_due = is_due or await shorten_round(self, round_number)
            return await asyncio.to_thread(self.operator.list_manifests, round_number - 1)

        is_due = waits_for_deadline
        return (await wait_until_async(read_manifests, timeout_s))[0]

    async def get_open_round(self):
        """Return the open round and its base version."""
        state = await asyncio.to_thread(self.operator.freeze_fleet)
        return state.round, state.model.version


class EmbeddedReplica(FleetAccess):
    """One replica in the test's event loop."""

    async def start(self, waits_for_health=True):
        async def is_ready():
            if self._task.done():
                self._task.result()
            with contextlib.suppress(OSError):
                reply = await self.send_request("GET", "/v1/health", url=self.config.address.url)
                return reply[0] == 200 or not waits_for_health

        self._task = asyncio.create_task(serve_replica(self.config))
        await wait_until_async(is_ready)

    async def stop(self):
        await self.session.close()
        self.session = create_session(self.ssl_context)
        self._task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self._task

    async def stop_and_delete_data(self):
        await self.stop()
        while self.config.data_dir.exists():  # a cancelled write finishes in its thread
            shutil.rmtree(self.config.data_dir, ignore_errors=True)


@contextlib.asynccontextmanager
async def run_embedded_replicas(directory, count, round_period_s=1000.0, **options):
    """One replica runs on SQLite, and several on etcd. They start frozen."""
    with PortReservation() as ports:
        plan = create_plan(
            directory,
            ports,
            box_count=0,
            coordinator_count=count,
            round_period_s=round_period_s,
            start_frozen=True,
            **options,
        )
        provision_fleet(directory, plan, bootstrap=True)
        replicas = [EmbeddedReplica(directory, f"coordinator-{index}") for index in range(count)]
        try:
            await asyncio.gather(*(replica.start() for replica in replicas))
            yield replicas
        finally:
            await asyncio.gather(*(replica.stop() for replica in replicas))
            for replica in replicas:
                await replica.session.close()


@contextlib.asynccontextmanager
async def run_embedded_replica(directory, round_period_s=1000.0, **options):
    async with run_embedded_replicas(directory, 1, round_period_s, **options) as (replica,):
        yield replica


async def restore_replica(replica, backup_file, first_version=None):
    """Replace a single replica's data by the backup, and return the new version."""
    await replica.stop_and_delete_data()
    version = prepare_restore(replica.layout, backup_file, first_version)
    replica.config = read_toml(replica.layout.get_config_file("coordinator-0"), CoordinatorConfig)
    await replica.start()
    return version
