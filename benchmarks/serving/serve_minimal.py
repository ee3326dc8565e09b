"""serve_minimal.py PORT: the least work that a Python server can do for one binary row.

It is a bound, not a server: it parses nothing, takes the last bytes of each read as the image, and
sends one of a few constant replies.
"""

import contextlib
import select
import socket
import sys

import numpy as np
import workload

from mirabel.box.serving.http import encode_reply

ROW_BYTES = 28 * 28
BATCH_ROWS_MAX = 256
REPLIES = [encode_reply(200, b"%210s%b" % (b"}", np.int64(label).tobytes())) for label in range(5)]


def serve_forever(port):
    listener = socket.create_server(("127.0.0.1", port), backlog=4096)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    epoll, clients = select.epoll(), {}
    epoll.register(listener, select.EPOLLIN)
    while True:
        senders, images = [], []
        for descriptor, mask in epoll.poll(-1, BATCH_ROWS_MAX):
            if descriptor not in clients:
                client = listener.accept()[0]
                clients[client.fileno()] = client
                epoll.register(client, select.EPOLLIN | select.EPOLLRDHUP | select.EPOLLET)
            elif mask != select.EPOLLIN:
                clients.pop(descriptor).close()
            else:
                senders.append(clients[descriptor])
                images.append(senders[-1].recv(4096)[-ROW_BYTES:])
        if senders:
            rows = np.frombuffer(b"".join(images), np.uint8).reshape(-1, 28, 28)
            with contextlib.suppress(ConnectionError):  # the load generator has exited
                for client, label in zip(senders, workload.predict_rows(rows).labels, strict=True):
                    client.send(REPLIES[label])


if __name__ == "__main__":
    serve_forever(int(sys.argv[1]))
