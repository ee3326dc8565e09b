"""See journal/bug-hanging-database-blocks-a-restart.md."""

import contextlib
from unittest.mock import AsyncMock, Mock

from mirabel.common.errors import OperationError
from mirabel.coordinator.consensus import etcd_trial
from mirabel.coordinator.consensus.etcd_membership import EtcdMembership
from tests.coordinator.consensus.test_membership import config as config
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a hang counts as a defect only once the peers have a quorum")
async def test_files_that_hang_etcd_are_a_defect_without_a_quorum(config):
    async def run_alone(*sources):
        """etcd hangs on a copy of the files, and runs without them."""
        return None if sources else etcd_trial._Database(Mock(), True)

    trial = etcd_trial.MemberTrial(config, config.etcd, Mock())
    trial._run_alone = run_alone
    membership = Mock(_config=config, _trial=trial, _join=Mock(defect=None))
    membership._needs_copy_check = AsyncMock(return_value=True)
    membership._peers.poll_statuses = AsyncMock(return_value={})
    for _ in range(10):
        with contextlib.suppress(OperationError):
            await EtcdMembership._check_stopped_database(membership)
    assert membership._join.defect or membership._record_database_defect.called
