import asyncio
import gc
import socket
import ssl

import pytest
import uvloop

from mirabel.coordinator.event_loop import EventLoop


async def cancel_handshake(iteration_count, peer_closes):
    """Cancel a TLS connect after `iteration_count` iterations, and return the logged messages."""
    loop = asyncio.get_running_loop()
    messages = []
    loop.set_exception_handler(lambda _, context: messages.append(context["message"]))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = socket.create_connection(listener.getsockname())
        peer, _ = listener.accept()
    with peer:
        if peer_closes:
            peer.shutdown(socket.SHUT_WR)
            assert client.recv(1, socket.MSG_PEEK) == b""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        task = loop.create_task(
            loop.create_connection(
                asyncio.Protocol, sock=client, ssl=context, server_hostname="localhost"
            )
        )
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        task.cancel()
        with pytest.raises((asyncio.CancelledError, ConnectionResetError)):
            await task
        del task
        async with asyncio.timeout(10):
            while client.fileno() != -1 or len(asyncio.all_tasks()) > 1:
                await asyncio.sleep(0)
    await asyncio.sleep(0)
    return messages


def collect_messages(loop_factory, peer_closes):
    message_lists = [
        uvloop.run(cancel_handshake(count, peer_closes), loop_factory=loop_factory)
        for count in range(1, 8)
    ]
    gc.collect()
    return [message for messages in message_lists for message in messages]


@pytest.mark.parametrize("peer_closes", [True, False])
def test_cancelled_tls_connect_closes_its_socket_and_logs_nothing(peer_closes):
    assert collect_messages(EventLoop, peer_closes) == []


def test_uvloop_still_abandons_the_handshake_future():
    """If this fails after an upgrade of uvloop, `EventLoop` can be deleted."""
    assert collect_messages(uvloop.Loop, True) == ["Future exception was never retrieved"]
