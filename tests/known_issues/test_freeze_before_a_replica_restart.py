"""See journal/bug-labels-before-first-directive.md."""

import asyncio

from tests.coordinator.api.conftest import replica as replica
from tests.coordinator.api.test_publishing import read_directive
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the times of a freeze are only in the memory of the replicas that saw it")
async def test_replica_that_starts_after_a_resume_reports_the_freeze(replica):
    await asyncio.to_thread(replica.operator.freeze_fleet)
    await asyncio.to_thread(replica.operator.resume_fleet)
    await replica.stop()
    await replica.start()
    assert (await read_directive(replica, "box-a")).freeze_ages_s
