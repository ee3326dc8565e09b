"""Histories of releases before 0.6.0 have dates, and no measured intervals."""

import pytest

from mirabel.coordinator.protocol.archive import NewBlobs
from mirabel.coordinator.protocol.history import ManifestHistory
from mirabel.coordinator.protocol.records import Catalog, StoredHistory
from mirabel.coordinator.storage.blobs import BlobKey


@pytest.mark.parametrize(("interval_s", "expected_count"), [(1.0, 10), (32.0, 4), (1e6, 4)])
async def test_fast_clock_removes_only_what_the_dates_show_as_expired(interval_s, expected_count):
    key = BlobKey(1, "0" * 64, "history")
    histories = (StoredHistory(key, 32 * index, 32, interval_s * index) for index in range(10))
    history = ManifestHistory(None, retention_s=100.0, round_period_s=1.0)
    catalog = Catalog((), histories=tuple(histories))
    catalog = await history.compact_catalog(catalog, NewBlobs(1), now_s=4e9)
    assert len(catalog.histories) == expected_count
