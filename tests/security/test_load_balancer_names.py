"""The shipped HAProxy configuration follows names. Its only name server is one of the test's."""

import contextlib
import re
import shutil
import socket
import socketserver
import subprocess
import threading

import pytest

from mirabel.cluster.ports import PortReservation
from tests.support.deployments import DEPLOY_DIRECTORY
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(shutil.which("haproxy") is None, reason="haproxy is not on PATH")


class NameHandler(socketserver.BaseRequestHandler):
    def handle(self):
        query, connection = self.request
        question = query[12 : query.index(0, 12) + 5]
        has_answer = self.server.address is not None and question[-4:-2] == b"\0\1"
        flags = b"\x81\x83" if self.server.address is None else b"\x81\x80"  # NXDOMAIN, or no error
        reply = query[:2] + flags + bytes([0, 1, 0, has_answer, 0, 0, 0, 0]) + question
        if has_answer:
            reply += b"\xc0\x0c\0\1\0\1\0\0\0\1\0\4" + socket.inet_aton(self.server.address)
        connection.sendto(reply, self.client_address)


class AddressHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError):
            self.request.sendall(self.server.server_address[0].encode())


@contextlib.contextmanager
def run_server(server):
    with server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield server
        finally:
            server.shutdown()


@contextlib.contextmanager
def run_balancer(directory, initial_address="none", hold="24d"):
    """Yield the name server, a function that returns a backend's address, and the log's path."""

    def read_address():
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 1) as item:
            return item.recv(64).decode()

    with PortReservation() as ports, contextlib.ExitStack() as stack:
        names = stack.enter_context(
            run_server(socketserver.UDPServer(("127.0.0.1", 0), NameHandler))
        )
        names.address, port, replica_port = None, ports.reserve_port(), 0
        for address in ("127.0.0.2", "127.0.0.3"):
            server = socketserver.TCPServer((address, replica_port), AddressHandler)
            replica_port = stack.enter_context(run_server(server)).server_address[1]
        text = (DEPLOY_DIRECTORY / "haproxy.cfg").read_text()
        text = re.sub(r"    server c[12].*\n", "", text).replace("24d", hold)
        text = text.replace("c0.example.net:8400", f"c0.test:{replica_port}")
        for pattern, replacement in {
            "parse-resolv-conf": f"nameserver test 127.0.0.1:{names.server_address[1]}",
            "libc,none": initial_address,  # libc would ask the machine's name servers
            ":8400": f"127.0.0.1:{port}",
            "maxconn 20000": "maxconn 100",
            r"option httpchk .*": "",
            r"check-ssl ca-file \S+": "",
        }.items():
            text, count = re.subn(pattern, replacement, text)
            assert count == 1, pattern
        (path := directory / "haproxy.cfg").write_text(text)
        log = stack.enter_context((log_file := directory / "haproxy.log").open("w"))
        process = stack.enter_context(subprocess.Popen(["haproxy", "-db", "-f", path], stderr=log))
        stack.callback(process.terminate)
        yield names, read_address, log_file


def test_haproxy_follows_a_replicas_new_address_and_starts_without_one(tmp_path):
    with run_balancer(tmp_path) as (names, read_address, _):
        wait_until(lambda: read_address() == "")
        for names.address in ("127.0.0.2", "127.0.0.3"):
            wait_until(lambda: read_address() == names.address)


def test_haproxy_serves_a_name_that_dns_denies_for_longer_than_the_hold_period(tmp_path):
    """The initial address stands for one of /etc/hosts."""
    with run_balancer(tmp_path, "127.0.0.2", hold="1s") as (_, read_address, log_file):
        wait_until(lambda: "DNS NX status" in log_file.read_text())
        assert read_address() == "127.0.0.2"
