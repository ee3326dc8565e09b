"""A workaround that every benchmark of mosec needs."""

import socket


def receive_exactly(connection, byte_count, receive=socket.socket.recv):
    """Complete a short read of a frame's header, after which a mosec 0.9.8 worker would hang."""
    data = receive(connection, byte_count)
    while len(data) < byte_count and (part := receive(connection, byte_count - len(data))):
        data += part
    return data
