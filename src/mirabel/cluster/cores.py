"""Divide this machine's cores among the boxes of a local cluster and everything else."""

from collections.abc import Collection
from typing import NamedTuple

from mirabel.common.errors import InputError

DENSE_BOXES_PER_CORE = 10
_CORES_PER_RESERVED_CORE = 16


class CoreAssignment(NamedTuple):
    shared_cores: list[int]  # for the coordinators and the load generator
    box_cores: list[list[int]]  # by box


def assign_cores(
    cores: Collection[int], box_count: int, cores_per_box: int | None
) -> CoreAssignment:
    """Give each box `cores_per_box` of `cores` to itself. With 0, all nodes share all cores.

    None selects the largest count that leaves the other processes as many cores as a box has.
    The boxes of a dense fleet leave one core in 16 to the coordinators, which the servers'
    real-time threads would otherwise starve during a flood of uploads.
    """
    ordered_cores = sorted(cores)
    if cores_per_box is None:
        cores_per_box = len(cores) // (box_count + 1)
    if not cores_per_box:
        is_dense = box_count > DENSE_BOXES_PER_CORE * len(cores)
        reserved_count = len(cores) // _CORES_PER_RESERVED_CORE if is_dense else 0
        return CoreAssignment(ordered_cores, [ordered_cores[reserved_count:]] * box_count)
    shared_count = len(cores) - box_count * cores_per_box
    if shared_count < 1:
        raise InputError(
            f"--cores-per-box {cores_per_box} needs {box_count * cores_per_box + 1} cores for "
            f"{box_count} boxes and the coordinators, but this process may use {len(cores)}"
        )
    starts = range(shared_count, len(cores), cores_per_box)
    box_cores = [ordered_cores[start : start + cores_per_box] for start in starts]
    return CoreAssignment(ordered_cores[:shared_count], box_cores)
