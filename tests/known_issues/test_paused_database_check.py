"""See journal/bug-paused-check-counts-as-intact.md."""

import asyncio
import contextlib

from mirabel.common.errors import OperationError
from mirabel.coordinator.consensus import etcd_trial
from mirabel.coordinator.consensus.etcd_storage import MemberStorage
from tests.coordinator.consensus.test_membership import config as config
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a copy that does not answer within HANG_TIMEOUT_S passes the check")
async def test_copy_whose_etcd_is_paused_does_not_count_as_intact(config, monkeypatch):
    monkeypatch.setattr(etcd_trial, "HANG_TIMEOUT_S", 0)
    monkeypatch.setattr(etcd_trial, "_read_all_keys", lambda _: asyncio.Event().wait())
    storage = MemberStorage(config.data_dir, None)
    storage.create_directories()
    storage.wal_directory.mkdir(parents=True, exist_ok=True)
    with contextlib.suppress(OperationError):
        assert await etcd_trial.MemberTrial(config, config.etcd, storage).has_wrong_checksum()
