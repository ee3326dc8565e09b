"""Run an etcd member as a child process."""

import asyncio
import contextlib
import logging
import os
import platform
import re
import shutil
import socket
import ssl
import subprocess
from functools import partial
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from mirabel.common.errors import OperationError
from mirabel.common.memory_files import copy_to_memory_file
from mirabel.common.processes import exit_with_parent
from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings
from mirabel.coordinator.consensus.etcd_client import EtcdGateway
from mirabel.coordinator.consensus.messages import Cluster
from mirabel.coordinator.consensus.peer_urls import parse_replica_id
from mirabel.security.certificates import derive_authority, issue_certificate

logger = logging.getLogger(__name__)

# For each release series that the tests have run against, the oldest version that they ran.
TESTED_VERSIONS = ((3, 4, 16), (3, 5, 16))
# An older leader drops a read that precedes its first commit, which blocks all reads for 5 s.
FAST_FAILOVER_VERSION_MIN = (3, 4, 20)
# A leadership transfer takes a few round trips. After it, etcd only waits for its connections.
STOP_TIMEOUT_S = 0.3
# The Raft log stays in memory until a snapshot, by default for 100,000 entries.
SNAPSHOT_ENTRY_COUNT = 1000


class MemberFiles(NamedTuple):
    data_directory: Path
    wal_directory: Path


class EtcdProcess:
    """Both ports require a certificate derived from the fleet's secret, on loopback too."""

    def __init__(self, config: CoordinatorConfig, settings: EtcdSettings, secret: bytes) -> None:
        self._config = config
        self._settings = settings
        self._executable, self._version = _find_executable(settings.executable)
        self._peer_host = _check_port(config.host, settings.peer_port)
        _check_port("127.0.0.1", settings.client_port)
        self._client_url = _format_client_url(settings)
        self._descriptors = _create_tls_files(config, secret)
        self._ca_path, self._key_pair_path = (f"/proc/self/fd/{fd}" for fd in self._descriptors)
        self._process: asyncio.subprocess.Process | None = None
        self._exit: asyncio.Task[str] | None = None

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.returncode is None

    async def start(self, files: MemberFiles, cluster: Cluster, *extra_flags: str) -> None:
        """Start the member. The kernel kills it when the calling thread exits."""
        # The caller's ETCD_* and proxy variables must not reconfigure the member.
        environment = {"GOMAXPROCS": "2"}
        if platform.machine() == "aarch64" and self._version < (3, 5):
            environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
        self._process = await asyncio.create_subprocess_exec(
            self._executable,
            *(f"--{name}={value}" for name, value in self._build_flags(files, cluster).items()),
            *extra_flags,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            env=environment,
            pass_fds=self._descriptors,
            preexec_fn=partial(exit_with_parent, os.getpid()),
        )
        self._exit = asyncio.create_task(_forward_log(self._process))

    async def wait_for_exit(self) -> str:
        """Return why the member has exited."""
        if self._exit is None:
            raise RuntimeError("the etcd member was never started")
        return await asyncio.shield(self._exit)

    async def kill(self) -> None:
        if self._process is not None:
            with contextlib.suppress(ProcessLookupError):
                self._process.kill()
            await self.wait_for_exit()

    async def close(self) -> None:
        """Stop the member. On SIGTERM a leader first transfers its leadership."""
        if self._process is not None:
            with contextlib.suppress(ProcessLookupError, TimeoutError):
                self._process.terminate()
                async with asyncio.timeout(STOP_TIMEOUT_S):
                    await self.wait_for_exit()
        await self.kill()
        for descriptor in self._descriptors:
            os.close(descriptor)

    def _build_flags(self, files: MemberFiles, cluster: Cluster) -> dict[str, object]:
        peer_urls = {parse_replica_id(url): url for url in cluster.peer_urls}
        flags: dict[str, object] = {
            "name": self._config.id,
            "data-dir": files.data_directory,
            "wal-dir": files.wal_directory,
            "listen-client-urls": self._client_url,
            "advertise-client-urls": self._client_url,
            "listen-peer-urls": f"https://{self._peer_host}:{self._settings.peer_port}",
            "initial-advertise-peer-urls": peer_urls[self._config.id],
            "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
            "initial-cluster-state": "new" if cluster.is_new else "existing",
            # The cluster's id derives from it, so members of other generations are refused.
            "initial-cluster-token": f"{self._config.fleet.fleet_id}-{cluster.generation.nonce}",
            # No member starts on existing files, so they need not survive a power loss.
            "unsafe-no-fsync": "true",
            "heartbeat-interval": self._settings.election_timeout_ms // 10,
            "election-timeout": self._settings.election_timeout_ms,
            "pre-vote": "true",
            # The strict check refuses a change unless every member has been connected for 5 s.
            "strict-reconfig-check": "false",
            "auto-compaction-mode": "revision",
            "auto-compaction-retention": 1000,
            "snapshot-count": SNAPSHOT_ENTRY_COUNT,
            # With the segment that awaits a purge and the preallocated one, the peak is 192 MB.
            "max-wals": 1,
            "logger": "zap",
            "log-outputs": "stderr",
            "log-level": "error",  # "warn" logs every gateway request that has a certificate
        }
        for prefix in ("", "peer-"):
            flags[f"{prefix}client-cert-auth"] = "true"
            flags[f"{prefix}trusted-ca-file"] = self._ca_path
            flags[f"{prefix}cert-file"] = flags[f"{prefix}key-file"] = self._key_pair_path
        # Behind NAT or a proxy, a peer's source address is not in its certificate.
        flags["experimental-peer-skip-client-san-verification"] = "true"
        return flags


async def _forward_log(process: asyncio.subprocess.Process) -> str:
    last_message = ""
    while process.stderr and (chunk := await process.stderr.read(1 << 16)):
        for text in chunk.decode(errors="replace").splitlines():
            logger.debug("etcd_output", extra={"line": text})
            if text.startswith(("{", "panic:")) or not last_message:
                last_message = text[:500]
    return f"etcd exited with status {await process.wait()}: {last_message}"


def create_gateway(config: CoordinatorConfig, settings: EtcdSettings, secret: bytes) -> EtcdGateway:
    """Return a client for the member that runs, or will run, with these arguments."""
    descriptors = _create_tls_files(config, secret)
    try:
        ca_path, key_pair_path = (f"/proc/self/fd/{fd}" for fd in descriptors)
        context = ssl.create_default_context(cafile=ca_path)
        context.load_cert_chain(key_pair_path)
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
    return EtcdGateway(_format_client_url(settings), context, settings.request_timeout_s)


def _format_client_url(settings: EtcdSettings) -> str:
    return f"https://127.0.0.1:{settings.client_port}"


def _find_executable(name: str) -> tuple[str, tuple[int, ...]]:
    executable = shutil.which(name)
    if executable is None:
        raise OperationError(
            f"etcd.executable = {name!r} was not found; replicated coordinators need etcd 3.4 or "
            "3.5 (Debian's etcd-server or conda-forge's etcd)"
        )
    output = subprocess.run([executable, "--version"], capture_output=True, text=True).stdout
    match = re.search(r"Version: (\d+)\.(\d+)\.(\d+)", output)
    version = tuple(map(int, match.groups())) if match else ()
    if not any(version[:2] == oldest[:2] and version >= oldest for oldest in TESTED_VERSIONS):
        expected = " or ".join(
            "{0}.{1} from {0}.{1}.{2}".format(*oldest) for oldest in TESTED_VERSIONS
        )
        raise OperationError(f"{executable} --version printed {output[:40]!r}, expected {expected}")
    if version < FAST_FAILOVER_VERSION_MIN:
        reason = f"{executable} is older than 3.4.20, so a failover can take 5 s longer"
        logger.warning("etcd_outdated", extra={"reason": reason})
    return executable, version


def _check_port(host: str, port: int) -> str:
    """Check that `port` is free, and return `host` as an IP address, which etcd requires."""
    try:
        family, _, _, _, address = min(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
        socket.create_server(address, family=family).close()
    except OSError as error:
        raise OperationError(f"etcd cannot listen on {host}:{port}: {error.strerror}") from None
    return f"[{address[0]}]" if family == socket.AF_INET6 else str(address[0])


def _create_tls_files(config: CoordinatorConfig, secret: bytes) -> list[int]:
    """Return anonymous files with the trusted authorities, and with a certificate and its key."""
    authorities = [derive_authority(key, "mirabel etcd") for key in secret.split()]
    hosts = ["127.0.0.1", urlsplit(config.address.etcd_peer_url or "").hostname or config.host]
    key_pair = issue_certificate(authorities[0], config.id, hosts, lifetime_days=None)
    contents = (
        b"".join(authority.certificate_pem for authority in authorities),
        key_pair.certificate_pem + key_pair.key_pem,
    )
    return [copy_to_memory_file("etcd-tls", content) for content in contents]
