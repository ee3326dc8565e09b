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


def test_haproxy_follows_a_replicas_new_address_and_starts_without_one(tmp_path):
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
        text = text[: text.index("    server ")] + f"    server c0 c0.test:{replica_port}\n"
        for pattern, replacement in {
            "parse-resolv-conf": f"nameserver test 127.0.0.1:{names.server_address[1]}",
            "init-addr libc,": "init-addr ",  # it would ask the machine's name servers
            ":8400": f"127.0.0.1:{port}",
            "maxconn 20000": "maxconn 100",
            r"option httpchk .*": "",
            r"check-ssl ca-file \S+": "",
        }.items():
            text, count = re.subn(pattern, replacement, text)
            assert count == 1, pattern
        (path := tmp_path / "haproxy.cfg").write_text(text)
        process = stack.enter_context(subprocess.Popen(["haproxy", "-db", "-f", path]))
        stack.callback(process.terminate)
        wait_until(lambda: read_address() == "")
        for names.address in ("127.0.0.2", "127.0.0.3"):
            wait_until(lambda: read_address() == names.address)
