"""The fault mechanisms really do what their events say."""

import contextlib
import functools
import os
import socket
import threading
import time

import pytest

from mirabel.cluster.layout import ClusterNodes, FleetLayout, Node
from mirabel.cluster.ports import PortReservation
from mirabel.harness.clock import RunClock
from mirabel.harness.faults.disks import Snapshot
from mirabel.harness.faults.links import BoxLink
from mirabel.harness.faults.partitions import Partitions
from mirabel.harness.faults.proxy import Route, prepare_proxy
from mirabel.harness.workers import Workers
from tests.support.scenarios import create_event, create_scenario


@contextlib.contextmanager
def run_proxy(create_channel, has_small_buffers=False):
    """Yield a function that connects to the proxy, and the listener behind it."""
    with (
        PortReservation() as ports,
        socket.create_server(("127.0.0.1", 0)) as listener,
        Workers() as workers,
    ):
        target_port = listener.getsockname()[1]
        route = Route(ports.reserve_port(), target_port, create_channel, has_small_buffers)
        workers.fork_worker("proxy", functools.partial(prepare_proxy, [route]))
        workers.wait_until_ready()
        listener.settimeout(5)
        yield functools.partial(socket.create_connection, ("127.0.0.1", route.port)), listener


def run_link_proxy(event, clock):
    return run_proxy(BoxLink(create_scenario(event), 0, clock).create_channel, True)


def send_and_count(client, server, message):
    def send_message():
        with contextlib.suppress(OSError):
            client.sendall(message)
            client.shutdown(socket.SHUT_WR)

    sender = threading.Thread(target=send_message)
    sender.start()
    byte_count = sum(map(len, iter(lambda: server.recv(1 << 20), b"")))
    sender.join()
    return byte_count


def assert_held_until(heal, client, server):
    for sender, receiver in ((client, server), (server, client)):
        sender.send(b"x")
        receiver.settimeout(0.3)
        with pytest.raises(TimeoutError):
            receiver.recv(1)
    heal()
    for receiver in (client, server):
        receiver.settimeout(5)
        assert receiver.recv(1) == b"x"


def test_slow_link_caps_the_rate():
    clock = RunClock()
    clock.start(0)
    event = create_event("slow_link", 0, 100, uplink_mbit_s=8)
    with run_link_proxy(event, clock) as (connect, listener), connect() as client:
        start_s = time.monotonic()
        with listener.accept()[0] as server:
            assert send_and_count(client, server, bytes(500_000)) == 500_000
        assert time.monotonic() - start_s >= 0.49


def test_slow_link_pushes_back_on_the_sender():
    clock = RunClock()
    clock.start(0)
    event = create_event("slow_link", 0, 100, uplink_mbit_s=0.1)
    # The kernel sizes a send buffer from the metrics of earlier connections between the same two
    # addresses, which a load test on 127.0.0.1 inflates.
    with (
        run_link_proxy(event, clock) as (connect, _),
        connect(timeout=0.3, source_address=("127.0.0.2", 0)) as client,
        pytest.raises(TimeoutError),
    ):
        client.sendall(bytes(1_000_000))


def test_slow_link_cuts_some_transfers_part_way():
    clock = RunClock()
    clock.start(0)
    message = b"PUT / HTTP/1.1\r\nContent-Length: 500000\r\n\r\n" + bytes(500_000)
    byte_counts = []
    event = create_event("slow_link", 0, 100, reset_probability=0.5)
    with run_link_proxy(event, clock) as (connect, listener):
        for _ in range(40):
            with connect() as client, listener.accept()[0] as server:
                byte_counts.append(send_and_count(client, server, message))
    cut_counts = [count for count in byte_counts if count < len(message)]
    assert 10 <= len(cut_counts) <= 30
    assert min(cut_counts) < 200_000 < 300_000 < max(cut_counts)


def test_offline_holds_both_directions():
    clock = RunClock()
    with (
        run_link_proxy(create_event("offline", 0, 100), clock) as (connect, listener),
        connect() as client,
        listener.accept()[0] as server,
    ):
        clock.start(0)
        assert_held_until(lambda: clock.start(-200), client, server)


@pytest.mark.parametrize("isolated_index", [0, 1, 2])
def test_partition_holds_only_the_isolated_coordinators_connections(tmp_path, isolated_index):
    """This process is coordinator 0, and it connects to coordinator 1."""
    layout = FleetLayout(tmp_path)
    nodes = [Node(id="c", url="", pids=pids, data_dir="") for pids in ([os.getpid()], [], [])]
    layout.write_nodes(ClusterNodes(nodes, []))
    partitions = Partitions(layout, 3)
    with (
        run_proxy(functools.partial(partitions.create_channel, 1)) as (connect, listener),
        connect() as client,
        listener.accept()[0] as server,
    ):
        partitions.event_counts[isolated_index] = 1
        if isolated_index == 2:
            server.settimeout(5)
            client.send(b"x")
            assert server.recv(1) == b"x"
        else:
            assert_held_until(lambda: partitions.event_counts.fill(0), client, server)


def test_snapshot_copies_a_preallocated_file_exactly(tmp_path):
    (data := tmp_path / "data").mkdir()
    with (data / "log").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, 8 << 20)
        for offset in (0, 3_000_001):
            os.pwrite(file.fileno(), os.urandom(300_000), offset)
    snapshot = Snapshot(data, tmp_path / "snapshot")
    snapshot.copy_stopped()
    expected = (data / "log").read_bytes()
    snapshot.restore()
    assert (data / "log").read_bytes() == expected


def test_snapshot_holds_the_state_at_the_stop(tmp_path):
    data = tmp_path / "data"
    data.mkdir()
    for name in ("unchanged", "rewritten", "deleted", "renamed", "replaced"):
        (data / name).write_text(name)
    time.sleep(0.05)
    snapshot = Snapshot(data, tmp_path / "snapshot")
    snapshot.copy_running()
    (data / "rewritten").write_text("new")
    (data / "deleted").unlink()
    (data / "renamed").replace(data / "replaced")
    snapshot.copy_stopped()
    (data / "unchanged").write_text("later")
    (data / "later").touch()
    snapshot.restore()
    actual = {path.name: path.read_text() for path in data.iterdir()}
    assert actual == {"unchanged": "unchanged", "rewritten": "new", "replaced": "renamed"}
