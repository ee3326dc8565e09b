"""The relay's connection to its box."""

import fcntl
import resource
import socket

import pytest

from mirabel.camera.box_client import BoxClient

SELECT_DESCRIPTOR_COUNT = 1024  # `select` refuses a higher descriptor


@pytest.fixture
def high_socket_pair():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = max(limits[0], min(2 * SELECT_DESCRIPTOR_COUNT, limits[1]))
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, limits[1]))
    first, second = socket.socketpair()
    descriptor = fcntl.fcntl(first, fcntl.F_DUPFD_CLOEXEC, SELECT_DESCRIPTOR_COUNT)
    first.close()
    with second, socket.socket(fileno=descriptor) as high_socket:
        yield high_socket, second
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.mark.parametrize("is_closed_by_box", [False, True])
def test_connection_with_a_high_descriptor_is_reused_unless_the_box_closed_it(
    high_socket_pair, is_closed_by_box
):
    client = BoxClient("http://127.0.0.1:9000", None, "_all", 5.0)
    connection = client._get_connection()
    connection.sock, box_socket = high_socket_pair
    if is_closed_by_box:
        box_socket.close()
    assert (client._get_connection().sock is None) == is_closed_by_box
