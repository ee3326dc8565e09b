"""A pytest plugin that gives each xdist worker its own cores, for tests that depend on timing."""

import os

import pytest

from mirabel.common.cores import count_available_cores

WORKER_CORE_COUNT_MIN = 8
WORKER_COUNT_MAX = 4  # they share one disk


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers():
    return min(count_available_cores() // WORKER_CORE_COUNT_MIN, WORKER_COUNT_MAX)


def pytest_configure(config):
    if worker := getattr(config, "workerinput", None):
        cores = sorted(os.sched_getaffinity(0))
        core_count = len(cores) // worker["workercount"]
        start = int(worker["workerid"].removeprefix("gw")) * core_count
        os.sched_setaffinity(0, cores[start : start + core_count])
