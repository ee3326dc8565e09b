"""The disk's floor for a round: two durable copies of each update, and one read of each.

python -m benchmarks.rounds.disk_floor --boxes 1000 6000
"""

import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.rounds.measurement import create_parser, print_result

UPDATE_BYTES = 2_000_000
GROUP_BYTES = 16 << 20


def transfer_file(path, group_count, is_write):
    buffer = mmap.mmap(-1, GROUP_BYTES, flags=mmap.MAP_PRIVATE)
    buffer.madvise(mmap.MADV_HUGEPAGE)
    buffer.write(os.urandom(4096) * (GROUP_BYTES // 4096))
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    for index in range(group_count):
        if is_write:
            os.pwritev(descriptor, [buffer], index * GROUP_BYTES)
            os.fdatasync(descriptor)
        else:
            os.preadv(descriptor, [buffer], index * GROUP_BYTES)
    os.close(descriptor)


def measure_floor(directory, box_count, writer_count=3):
    with (
        tempfile.TemporaryDirectory(dir=directory) as name,
        ThreadPoolExecutor(writer_count) as pool,
    ):
        paths = [Path(name) / str(index) for index in range(writer_count)]

        def time_transfers(copy_count, is_write):
            group_count = round(copy_count * box_count * UPDATE_BYTES / GROUP_BYTES / writer_count)
            started_at = time.monotonic()
            list(pool.map(lambda path: transfer_file(path, group_count, is_write), paths))
            return time.monotonic() - started_at

        return {"write_floor_s": time_transfers(2, True), "read_floor_s": time_transfers(1, False)}


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--boxes", type=int, nargs="+", default=[1000])
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for box_count in options.boxes * options.repeats:
        print_result(boxes=box_count, **measure_floor(options.directory, box_count))


if __name__ == "__main__":
    main()
