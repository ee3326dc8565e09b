"""Divide this machine's cores among the boxes of a local cluster and everything else."""

from collections.abc import Collection
from typing import NamedTuple

from mirabel.common.errors import InputError


class CoreAssignment(NamedTuple):
    shared_cores: list[int]  # for the coordinators and the load generator
    box_cores: list[list[int]]  # by box


def assign_cores(
    cores: Collection[int], box_count: int, cores_per_box: int | None
) -> CoreAssignment:
    """Give each box `cores_per_box` of `cores` to itself. With 0, all nodes share all cores.

    None selects the largest count that leaves the other processes as many cores as a box has.
    """
    ordered_cores = sorted(cores)
    if cores_per_box is None:
        cores_per_box = len(cores) // (box_count + 1)
    if not cores_per_box:
        return CoreAssignment(ordered_cores, [ordered_cores] * box_count)
    shared_count = len(cores) - box_count * cores_per_box
    if shared_count < 1:
        raise InputError(
            f"--cores-per-box {cores_per_box} needs {box_count * cores_per_box + 1} cores for "
            f"{box_count} boxes and the coordinators, but this process may use {len(cores)}"
        )
    starts = range(shared_count, len(cores), cores_per_box)
    box_cores = [ordered_cores[start : start + cores_per_box] for start in starts]
    return CoreAssignment(ordered_cores[:shared_count], box_cores)
