import asyncio
import gc
import socket
import ssl

import pytest

from tests.support.waiting import wait_until_async


async def cancel_handshake(iteration_count, peer_closes):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = socket.create_connection(listener.getsockname())
        peer, _ = listener.accept()
    with peer:
        if peer_closes:
            peer.shutdown(socket.SHUT_WR)
            assert client.recv(1, socket.MSG_PEEK) == b""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        task = asyncio.create_task(
            asyncio.get_running_loop().create_connection(
                asyncio.Protocol, sock=client, ssl=context, server_hostname="localhost"
            )
        )
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        task.cancel()
        with pytest.raises((asyncio.CancelledError, ConnectionResetError)):
            await task
        await wait_until_async(lambda: client.fileno() == -1)


@pytest.mark.parametrize("peer_closes", [True, False])
async def test_a_cancelled_tls_connect_closes_its_socket_and_logs_nothing(peer_closes, caplog):
    for iteration_count in range(1, 8):
        await cancel_handshake(iteration_count, peer_closes)
    gc.collect()  # an abandoned future is logged when it is destroyed
    assert not caplog.records
