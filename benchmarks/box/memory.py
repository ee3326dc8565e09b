"""Show where the boxes of a running local cluster keep the memory that they do not share.

    python benchmarks/box/memory.py CLUSTER_DIR [--duration-s 0]

A page counts if no other box and not the launcher maps it, and is divided among the box's processes
that do. The total is therefore the PSS per box of a large fleet, measured on a small one. Reading
page frame numbers needs CAP_SYS_ADMIN.
"""

import argparse
import mmap
import time
from pathlib import Path

import numpy as np
import psutil

from mirabel.cluster.layout import FleetLayout

PROCESS_NAMES = ("supervisor", "server", "agent", "trainer")
# "copied" pages are at an address that is resident in the launcher too. The other kinds are new.
KINDS = ("copied", "heap", "anonymous", "file", "shared")
SAMPLE_INTERVAL_S = 4.0
# See the kernel's Documentation/admin-guide/mm/pagemap.rst.
PRESENT_BIT = 63
FRAME_MASK = (1 << 55) - 1


def classify_mapping(permissions, name):
    if name == "[heap]":
        return "heap"
    if not name.startswith("/"):
        return "anonymous"
    is_shared_memory = permissions.endswith("s") and name.startswith(("/dev/zero", "/memfd:"))
    return "shared" if is_shared_memory else "file"


def read_pages(pid):
    """Return three rows: each resident page's virtual page number, frame and index in `KINDS`."""
    parts = []
    with Path(f"/proc/{pid}/pagemap").open("rb", buffering=0) as pagemap:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            addresses, permissions, _, _, _, *names = line.split()
            first, end = (int(address, 16) // mmap.PAGESIZE for address in addresses.split("-"))
            pagemap.seek(8 * first)
            entries = np.frombuffer(pagemap.read(8 * (end - first)), np.uint64)
            present = np.flatnonzero(entries >> PRESENT_BIT)
            frames = (entries[present] & FRAME_MASK).astype(np.int64)
            kind = KINDS.index(classify_mapping(permissions, "".join(names)))
            parts.append([first + present, frames, np.full(len(present), kind)])
    return np.concatenate(parts, axis=1)


def measure_boxes(boxes):
    """Return megabytes by box, process and kind."""
    launcher = read_pages(psutil.Process(boxes[0].pids[0]).ppid())
    if not launcher[1].any():
        raise SystemExit("the page frame numbers are hidden; run this as root")
    pages = [[read_pages(pid) for pid in box.pids] for box in boxes]
    box_frames = [np.unique(np.concatenate(box, axis=1)[1], return_counts=True) for box in pages]
    all_frames = np.concatenate([launcher[1], *(frames for frames, _ in box_frames)])
    frames, user_counts = np.unique(all_frames, return_counts=True)
    exclusive_frames = frames[user_counts == 1]
    result = np.zeros((len(boxes), len(PROCESS_NAMES), len(KINDS)))
    for box_index, (frames, process_counts) in enumerate(box_frames):
        shares = np.isin(frames, exclusive_frames) / process_counts
        for process_index, (numbers, process_frames, kinds) in enumerate(pages[box_index]):
            kinds[np.isin(numbers, launcher[0])] = KINDS.index("copied")
            weights = shares[frames.searchsorted(process_frames)]
            result[box_index, process_index] = np.bincount(kinds, weights, len(KINDS))
    return result * mmap.PAGESIZE / 1e6


def print_table(title, megabytes):
    print(f"{title:18}" + "".join(f"{kind:>10}" for kind in (*KINDS, "total")))
    rows = [*megabytes, megabytes.sum(axis=0)]
    for name, row in zip((*PROCESS_NAMES, "box"), rows, strict=True):
        print(f"  {name:16}" + "".join(f"{value:10.2f}" for value in (*row, row.sum())))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("--duration-s", type=float, default=0.0)
    arguments = parser.parse_args()
    boxes = FleetLayout(arguments.cluster_directory).read_nodes().boxes
    end_s = time.monotonic() + arguments.duration_s
    samples = [measure_boxes(boxes)]
    while time.monotonic() + SAMPLE_INTERVAL_S < end_s:
        time.sleep(SAMPLE_INTERVAL_S)
        samples.append(measure_boxes(boxes))
    mean = np.mean(samples, axis=0)
    print_table("MB, first box", mean[0])
    print_table("MB, last box", mean[-1])
    print_table("MB, mean of boxes", mean.mean(axis=0))
    print(f"highest mean of boxes: {np.sum(samples, axis=(2, 3)).mean(axis=1).max():.2f} MB")


if __name__ == "__main__":
    main()
