"""The least time in which this machine can take a flood of 2 MB updates on two replicas each.

    python -m benchmarks.rounds.roofline --boxes 1000 6000 --tls

The disk writes and syncs two copies of each update. The replicas' cores receive, decrypt and hash
two copies, and encrypt and send one. The two overlap, so the roofline is the longer of them.
"""

import mmap
import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from benchmarks.rounds.measurement import create_parser, print_result, time_call
from mirabel.common.files import compute_digest

UPDATE_BYTES = 2_000_000
GROUP_BYTES = 16 << 20
TLS_RECORD_BYTES = 16 << 10
WRITER_COUNT = 3
SAMPLE_COUNT = 100


def write_groups(path, group_count):
    buffer = mmap.mmap(-1, GROUP_BYTES, flags=mmap.MAP_PRIVATE)
    buffer.madvise(mmap.MADV_HUGEPAGE)
    buffer.write(os.urandom(4096) * (GROUP_BYTES // 4096))
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    for index in range(group_count):
        os.pwritev(descriptor, [buffer], index * GROUP_BYTES)
        os.fdatasync(descriptor)
    os.close(descriptor)


def measure_disk_s(directory, byte_count):
    group_counts = [round(byte_count / GROUP_BYTES / WRITER_COUNT)] * WRITER_COUNT
    with tempfile.TemporaryDirectory(dir=directory) as name, ThreadPoolExecutor() as pool:
        paths = [Path(name) / str(index) for index in range(WRITER_COUNT)]
        return time_call(lambda: list(pool.map(write_groups, paths, group_counts)))


def measure_cpu_s(function):
    started_s = time.thread_time()
    for _ in range(SAMPLE_COUNT):
        function()
    return (time.thread_time() - started_s) / SAMPLE_COUNT


def measure_update_costs_s(tls):
    """Return the CPU time that one update takes on the replicas, by kind of work."""
    update, buffer = os.urandom(UPDATE_BYTES), bytearray(UPDATE_BYTES)
    cipher = AESGCM(AESGCM.generate_key(256))

    def encrypt_records():
        for offset in range(0, UPDATE_BYTES, TLS_RECORD_BYTES):
            cipher.encrypt(bytes(12), memoryview(update)[offset : offset + TLS_RECORD_BYTES], None)

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
        ThreadPoolExecutor() as pool,
    ):
        sending = pool.submit(measure_cpu_s, lambda: sender.sendall(update))
        receive_s = measure_cpu_s(lambda: receiver.recv_into(buffer, 0, socket.MSG_WAITALL))
    return {
        "sockets": 2 * receive_s + sending.result(),
        "hashing": 2 * measure_cpu_s(lambda: compute_digest(update)),
        "tls": 3 * measure_cpu_s(encrypt_records) if tls else 0.0,
    }


def measure_roofline(options, box_count, tls):
    costs_s = measure_update_costs_s(tls)
    floors_s = {
        "cpu_floor_s": box_count * sum(costs_s.values()) / len(options.server_cores),
        "disk_floor_s": measure_disk_s(options.directory, 2 * box_count * UPDATE_BYTES),
    }
    costs_ms = {f"{name}_ms": 1000 * cost_s for name, cost_s in costs_s.items()}
    return costs_ms | floors_s | {"roofline_s": max(floors_s.values())}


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
