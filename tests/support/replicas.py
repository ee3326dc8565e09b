"""Groups of `replica_process` processes with real etcd members, and faults to inject in them."""

import asyncio
import contextlib
import functools
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import msgspec
import psutil

from mirabel.cluster.ports import PortReservation
from mirabel.common.files import copy_sparse_file
from mirabel.common.processes import exit_with_parent
from mirabel.common.toml_files import encode_toml
from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings, ReplicaAddress
from mirabel.coordinator.consensus.copy_file import CopyFile
from mirabel.coordinator.consensus.etcd_log import get_member_files
from mirabel.coordinator.consensus.etcd_process import create_gateway
from mirabel.coordinator.consensus.membership import bootstrap_replica
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.security.credentials import generate_secret, read_secret
from mirabel.wire.fleet import FleetSettings
from tests.support.clusters import SMALL_SPEC
from tests.support.waiting import wait_until


class UnavailableError(Exception):
    pass


def create_configs(directory, ports, replica_count, election_timeout_ms=200):
    (directory / "secret").write_bytes(generate_secret())
    port_pairs = [(ports.reserve_port(), ports.reserve_port()) for _ in range(replica_count)]
    addresses = tuple(
        ReplicaAddress(f"replica-{index}", f"http://127.0.0.1:{port}", f"https://127.0.0.1:{peer}")
        for index, (port, peer) in enumerate(port_pairs)
    )
    return [
        CoordinatorConfig(
            id=address.id,
            data_dir=directory / address.id,
            port=port,
            secret_file=directory / "secret",
            initial_model_file=directory / "unused",
            replicas=addresses,
            etcd=EtcdSettings(
                ports.reserve_port(), peer_port, election_timeout_ms=election_timeout_ms
            ),
            fleet=FleetSettings(fleet_id="test", model=SMALL_SPEC),
        )
        for address, (port, peer_port) in zip(addresses, port_pairs, strict=True)
    ]


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    ignore = shutil.ignore_patterns(".*.tmp")  # a running replica renames these at any moment
    shutil.copytree(source, destination, ignore=ignore, copy_function=copy_sparse_file)


class Replica:
    def __init__(self, config):
        self.config = config
        self.process = None
        self.config_file = config.data_dir.with_suffix(".toml")
        self.log_file = config.data_dir.with_suffix(".log")

    def start(self, crash_step=""):
        self.config_file.write_bytes(encode_toml(self.config))
        with self.log_file.open("ab") as log:
            self.process = subprocess.Popen(
                [
                    sys.executable,
                    "-m",
                    "tests.support.replica_process",
                    self.config_file,
                    crash_step,
                ],
                cwd=Path(__file__).parents[2],
                stderr=log,
                preexec_fn=functools.partial(exit_with_parent, os.getpid()),
            )

    def list_members(self):
        return psutil.Process(self.process.pid).children()

    def send_signal(self, signal_number):
        members = self.list_members()
        self.process.send_signal(signal_number)
        for member in members:
            with contextlib.suppress(psutil.NoSuchProcess):
                member.send_signal(signal_number)

    def kill(self):
        """Kill only the replica's own process, and wait until the kernel has killed its member."""
        if self.process is None or self.process.poll() is not None:
            return
        os.kill(self.process.pid, signal.SIGSTOP)
        members = self.list_members()
        self.process.kill()
        self.process.wait()
        wait_until(lambda: not any(map(is_alive, members)))

    def save_disk(self):
        copy_directory(self.config.data_dir, self.config.data_dir.with_suffix(".old"))

    def restore_disk(self):
        copy_directory(self.config.data_dir.with_suffix(".old"), self.config.data_dir)

    def wipe_disk(self):
        shutil.rmtree(self.config.data_dir, ignore_errors=True)

    def get_member_files(self):
        return get_member_files(self.config)

    def get_database_path(self):
        return self.get_member_files().data_directory / "member/snap/db"

    def read_copy(self):
        """Return the `State` on the replica's disk."""
        return CopyFile(self.config).read_copy()[1]

    def has_snapshot(self):
        return any(self.get_database_path().parent.glob("*.snap"))

    def wait_for_database(self, content):
        """etcd writes its database in batches, up to 100 ms after it has applied an entry."""
        wait_until(lambda: content in self.get_database_path().read_bytes())

    def replace_in_database(self, old, new):
        """Write in place, so that a running member sees the change through its memory map."""
        path = self.get_database_path()
        with path.open("r+b", buffering=0) as database:
            for match in re.finditer(old, path.read_bytes()):
                database.seek(match.start())
                database.write(new)

    def zero_log_from(self, content, size=1 << 16):
        """Zero the log from the sector that has `content`. etcd takes that for a torn write."""
        with next(self.get_member_files().wal_directory.glob("*.wal")).open("r+b") as log:
            log.seek(log.read(1 << 20).index(content) // 512 * 512)
            log.write(bytes(size))

    def call(self, *arguments, timeout_s=3.0):
        connection = http.client.HTTPConnection("127.0.0.1", self.config.port, timeout=timeout_s)
        try:
            connection.request("POST", "/call", json.dumps(arguments))
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise UnavailableError(str(error)) from None
        finally:
            connection.close()
        if response.status == 503:
            raise UnavailableError(body)
        return json.loads(body)

    def call_member(self, method, request):
        """Call the etcd member directly. Return `None` if it does not answer."""

        async def call_gateway():
            secret = read_secret(self.config.secret_file)
            gateway = create_gateway(self.config, self.config.etcd, secret)
            try:
                return await gateway.call(method, request)
            except MetadataUnavailableError:
                return None
            finally:
                await gateway.close()

        return asyncio.run(call_gateway())

    def call_until_available(self, *arguments):
        def try_call():
            with contextlib.suppress(UnavailableError):
                return [self.call(*arguments)]

        return wait_until(try_call)[0]

    def get_waiting_reason(self):
        try:
            return self.call("get_waiting_reason")
        except UnavailableError:
            return "unreachable"

    def read_value(self, key="version"):
        return self.call_until_available("read_value", key)[0]

    def write_value(self, value, key="version"):
        while (entry := self.call_until_available("read_value", key))[0] != value:
            with contextlib.suppress(UnavailableError):
                self.call("write_value", key, entry[1], value)

    def count_member_starts(self):
        """A child process is no sign of a start, since the first one is `etcd --version`."""
        return self.log_file.read_text().count("waiting for the etcd member to join a quorum")

    def count_events(self, event):
        return self.log_file.read_text().count(f'"event":"{event}"')


def is_alive(process):
    """A process's files stay open until its last thread has exited."""
    try:
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


def move_leadership(replicas, leader):
    def is_leading():
        if not (status := leader.call_member("maintenance/status", {})):
            return False
        request = {"targetID": status["header"]["member_id"]}
        for replica in replicas:
            replica.call_member("maintenance/transfer-leadership", request)
        return status.get("leader") == request["targetID"]

    wait_until(is_leading)


def start_replicas(replicas):
    for replica in replicas:
        replica.start()
    wait_until_joined(replicas)


def restart_in_turn(replicas):
    for replica in replicas:
        replica.kill()
        replica.start()
        wait_until_joined([replica], 90)


def wait_until_joined(replicas, timeout_s=30.0):
    try:
        wait_until(lambda: not any(item.get_waiting_reason() for item in replicas), timeout_s)
    except TimeoutError:
        reasons = {item.config.id: item.get_waiting_reason() for item in replicas}
        raise TimeoutError(f"replicas did not join: {reasons}") from None


@contextlib.contextmanager
def create_replicas(directory, replica_count=3, *, has_progress_dir=False, **options):
    """Yield bootstrapped replicas that are not started yet."""
    with PortReservation() as ports:
        replicas = []
        for config in create_configs(directory, ports, replica_count, **options):
            if has_progress_dir:
                progress_dir = config.data_dir.with_suffix(".progress")
                config = msgspec.structs.replace(config, progress_dir=progress_dir)
            bootstrap_replica(config)
            replicas.append(Replica(config))
        try:
            yield replicas
        finally:
            for replica in replicas:
                replica.kill()
            for path in directory.glob("replica-*/"):  # each member preallocates 128 MB
                shutil.rmtree(path)
