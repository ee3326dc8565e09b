"""The least time in which this machine can play a round of 2 MB updates on two replicas each.

    python -m benchmarks.rounds.roofline --boxes 1000 6000 --tls

The replicas' cores receive, decrypt, spool, read, hash and sum two copies of each update. They
encrypt and send one copy and one model. Nothing is synced, so the disk is no limit. Each operation
is timed alone on data in the cache, which favours the roofline.
"""

import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from benchmarks.rounds.measurement import create_parser, print_result
from mirabel.common.files import compute_digest

UPDATE_BYTES = 2_000_000
TLS_RECORD_BYTES = 16 << 10
SAMPLE_COUNT = 100


def measure_cpu_s(function):
    started_s = time.thread_time()
    for _ in range(SAMPLE_COUNT):
        function()
    return (time.thread_time() - started_s) / SAMPLE_COUNT


def measure_update_costs_s(directory, tls):
    """Return the CPU time that one update takes on the replicas, by kind of work."""
    update, buffer = os.urandom(UPDATE_BYTES), bytearray(UPDATE_BYTES)
    cipher = AESGCM(AESGCM.generate_key(256))

    def encrypt_records():
        for offset in range(0, UPDATE_BYTES, TLS_RECORD_BYTES):
            cipher.encrypt(bytes(12), memoryview(update)[offset : offset + TLS_RECORD_BYTES], None)

    def spool_update():
        path.write_bytes(update)
        with path.open("rb", buffering=0) as file:
            file.readinto(buffer)
        path.unlink()

    def sum_update():
        np.add(total, np.multiply(delta, delta @ delta, out=term), out=total)

    delta, term, total = np.full((3, UPDATE_BYTES // 4), 1e-4, np.float32)
    with tempfile.TemporaryDirectory(dir=directory) as name:
        path = Path(name) / "update"
        spool_s = measure_cpu_s(spool_update)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
        ThreadPoolExecutor() as pool,
    ):
        sending = pool.submit(measure_cpu_s, lambda: sender.sendall(update))
        receive_s = measure_cpu_s(lambda: receiver.recv_into(buffer, 0, socket.MSG_WAITALL))
    return {
        "sockets": 2 * (receive_s + sending.result()),
        "spooling": 2 * spool_s,
        "summing": 2 * measure_cpu_s(sum_update),
        "hashing": 2 * measure_cpu_s(lambda: compute_digest(update)),
        "tls": 4 * measure_cpu_s(encrypt_records) if tls else 0.0,
    }


def measure_roofline(options, box_count, tls):
    costs_s = measure_update_costs_s(options.directory, tls)
    costs_ms = {f"{name}_ms": 1000 * cost_s for name, cost_s in costs_s.items()}
    return costs_ms | {"roofline_s": box_count * sum(costs_s.values()) / len(options.server_cores)}


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--boxes", type=int, nargs="+", default=[1000])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--tls", action="store_true")
    options = parser.parse_args()
    for box_count in options.boxes * options.repeats:
        print_result(boxes=box_count, **measure_roofline(options, box_count, options.tls))


if __name__ == "__main__":
    main()
