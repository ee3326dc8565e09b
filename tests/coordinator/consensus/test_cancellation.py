"""A replica stops at any step of a join, and leaves no member behind."""

import asyncio

import psutil
import pytest

from mirabel.cluster.ports import PortReservation
from mirabel.coordinator.consensus.membership import Membership, bootstrap_replica
from tests.support.replicas import create_configs


@pytest.mark.cluster
async def test_stop_at_any_step_of_the_start_leaves_no_task_or_process(tmp_path):
    tasks, children = asyncio.all_tasks(), psutil.Process().children()
    with PortReservation() as ports:
        [config] = create_configs(tmp_path, ports, 1)
        bootstrap_replica(config)
        for delay_s in (0, 0.001, 0.003, 0.01, 0.03, 0.1, 0.3, None):
            membership = Membership(config)
            starting = asyncio.create_task(membership.start())
            await asyncio.wait([starting], timeout=delay_s)
            starting.cancel()
            await asyncio.wait_for(membership.stop(), 30)
            await asyncio.wait([starting])
            assert (asyncio.all_tasks(), psutil.Process().children()) == (tasks, children)
