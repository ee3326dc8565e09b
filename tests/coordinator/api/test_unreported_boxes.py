"""A box that has not reported may run any release."""

import asyncio

import pytest

from mirabel.common.errors import OperationError
from mirabel.learning.model.spec import TaskSpec
from tests.coordinator.test_restored_state import publish_tasks


async def test_new_task_needs_force_while_the_release_of_an_enrolled_box_is_unknown(replica):
    await asyncio.to_thread(replica.operator.enroll_box, "parked")
    with pytest.raises(OperationError, match=r"have not reported.*: parked"):
        await publish_tasks(replica, TaskSpec("weather", 3), force=False)
    await asyncio.to_thread(replica.operator.revoke_box, "parked")
    assert (await publish_tasks(replica, TaskSpec("weather", 3), force=False)).version == 2


async def test_box_from_init_that_has_not_reported_is_checked_too(replica):
    version = (await publish_tasks(replica, TaskSpec("weather", 3), force=False)).version
    await asyncio.to_thread(replica.operator.roll_back, 1)
    (config_file := replica.layout.get_config_file("box-0000")).parent.mkdir()
    config_file.touch()
    with pytest.raises(OperationError, match=r"have not reported.*: box-0000"):
        await asyncio.to_thread(replica.operator.roll_back, version)
    with pytest.raises(OperationError, match=r"have not reported.*: box-0000"):
        await publish_tasks(replica, TaskSpec("weather", 3), force=False)
    await asyncio.to_thread(replica.operator.revoke_box, "box-0000")
    await asyncio.to_thread(replica.operator.roll_back, version)


async def test_copy_of_a_box_directory_is_no_box(replica):
    for name in ("box-0000.bak", "box-0000-old"):
        (config_file := replica.layout.get_config_file(name)).parent.mkdir()
        config_file.touch()
    assert (await publish_tasks(replica, TaskSpec("weather", 3), force=False)).version == 2
