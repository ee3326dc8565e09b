"""A replica that runs only `Membership`, and exposes its store over HTTP.

Usage: python -m tests.support.replica_process CONFIG_FILE [CRASH_STEP]
"""

import asyncio
import os
import signal
import sys
from pathlib import Path

from aiohttp import web

from mirabel.common.files import open_data_directory
from mirabel.common.logs import configure_logging
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.consensus import etcd_membership, supervisor
from mirabel.coordinator.consensus.copy_file import CopyFile
from mirabel.coordinator.consensus.etcd_client import EtcdGateway
from mirabel.coordinator.consensus.etcd_log import EtcdLog
from mirabel.coordinator.consensus.etcd_process import EtcdProcess
from mirabel.coordinator.consensus.membership import Membership
from mirabel.coordinator.consensus.peers import PeerClient
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.harness.faults.disks import hang_disk_while

CRASH_STEPS = ("join", "install", "start", "append")  # those of a rejoin, in order


def install_crash(step):
    """Kill this process after `step`: one of `CRASH_STEPS`, or "prepare" or "promise"."""
    send_request, replace_copy = PeerClient.send_request, CopyFile.replace_copy
    start, append_record = EtcdProcess.start, EtcdLog.append_record

    def crash_after(completed_step, result):
        if completed_step == step:
            os.kill(os.getpid(), signal.SIGKILL)
        return result

    async def send_and_crash(self, peer_id, request, *arguments):
        reply = await send_request(self, peer_id, request, *arguments)
        return crash_after(type(request).__name__.lower(), reply)

    def replace_and_crash(self, promise, state):
        is_installed = state is not None and state.generation == promise
        crash_after("install" if is_installed else "promise", replace_copy(self, promise, state))

    async def start_and_crash(*arguments):
        crash_after("start", await start(*arguments))

    async def append_and_crash(*arguments):
        crash_after("append", await append_record(*arguments))

    PeerClient.send_request, CopyFile.replace_copy = send_and_crash, replace_and_crash
    EtcdProcess.start, EtcdLog.append_record = start_and_crash, append_and_crash


def install_slow_link(path):
    """While `path` exists, delay quorum checks and report a round trip of 0.7 s."""
    has_quorum, measure_round_trip = EtcdGateway.has_quorum, PeerClient.measure_majority_round_trip

    async def check_quorum_slowly(self):
        await asyncio.sleep(0.3 if path.exists() else 0)
        return await has_quorum(self)

    async def report_round_trip(self):
        return 0.7 if path.exists() else await measure_round_trip(self)

    EtcdGateway.has_quorum = check_quorum_slowly
    PeerClient.measure_majority_round_trip = report_round_trip


def is_timeout(error):
    """Return whether every cause in `error` is a timeout, as on a busy machine."""
    causes = str(error).split("; ")
    return all("no reply within" in cause or "timed out" in cause for cause in causes)


async def run_replica(config):
    open_data_directory(config.data_dir, "test", 1)
    hang_disk_while(config.data_dir.with_suffix(".hung").exists)
    membership = Membership(config)
    store = membership.store

    async def read_value(key):
        entry = await store.read_key(key)
        return (entry.value.decode(), entry.revision) if entry else (None, 0)

    async def read_unconfirmed_value(key):
        return (await membership.read_unconfirmed_entries())[key].value.decode()

    async def write_value(key, revision, value):
        revision = await store.compare_and_swap(key, revision, value.encode())
        await asyncio.to_thread(membership.progress.advance)
        return revision

    async def write_entries(count, timeout_count_max=0):
        """Lengthen the log. etcd compacts it every 1,000 entries.

        Each of the 20 writers retries up to `timeout_count_max` timeouts.
        """

        async def write_share():
            written_count = timeout_count = 0
            while written_count < count // 20:
                try:
                    await store.compare_and_swap("absent", 1, b"")
                    written_count += 1
                except MetadataUnavailableError as error:
                    timeout_count += 1
                    if timeout_count > timeout_count_max or not is_timeout(error):
                        raise

        await asyncio.gather(*(write_share() for _ in range(20)))

    async def list_keys(prefix, after_revision=0):
        return sorted(await store.read_prefix(prefix, after_revision))

    async def get_waiting_reason():
        return membership.waiting_reason

    async def get_disk_state():
        return "current" if membership.is_disk_current else "unproven"

    methods = (read_value, write_value, write_entries, list_keys, store.elect_leader)
    methods += (get_waiting_reason, get_disk_state, read_unconfirmed_value)
    methods_by_name = {method.__name__: method for method in methods}

    async def handle_call(request):
        name, *arguments = await request.json()
        try:
            return web.json_response(await methods_by_name[name](*arguments))
        except MetadataUnavailableError as error:
            return web.Response(status=503, text=str(error))

    application = web.Application()
    application.add_routes([*membership.routes, web.post("/call", handle_call)])
    runner = web.AppRunner(application, access_log=None)
    await runner.setup()
    await web.TCPSite(runner, config.host, config.port).start()
    await membership.start()
    if not config.data_dir.with_suffix(".recovering").exists():
        membership.progress.mark_recovered()
    await membership.watch_member()
    await asyncio.Event().wait()


if __name__ == "__main__":
    replica_config = read_toml(Path(sys.argv[1]), CoordinatorConfig)
    configure_logging(replica_config.id, os.environ.get("REPLICA_LOG_LEVEL", "info"))
    if interval := os.environ.get("FILE_CHECK_INTERVAL_S"):
        etcd_membership.FILE_CHECK_INTERVAL_S = float(interval)
    if count := os.environ.get("STALL_TIMEOUT_COUNT"):
        supervisor.STALL_TIMEOUT_COUNT_RANGE = (int(count), int(count))
    if os.environ.get("SIMULATE_SLOW_LINK"):
        install_slow_link(replica_config.data_dir.with_suffix(".slow"))
    install_crash(sys.argv[2] if len(sys.argv) > 2 else None)
    asyncio.run(run_replica(replica_config))
