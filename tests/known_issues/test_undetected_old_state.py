"""Old or damaged state that a replica cannot tell from intact state by itself."""

import msgspec
import pytest

from mirabel.coordinator.consensus.etcd_client import ALL_KEYS, KeyValue, RangeResult
from mirabel.coordinator.consensus.etcd_store import _compute_checksum, has_valid_checksums


@pytest.mark.xfail(
    reason="a record that is newer than its checksum may have been written by release 0.2.0",
    strict=True,
    raises=AssertionError,
)
async def test_raised_revision_in_a_key_of_0_2_0_is_detected_without_a_third_replica():
    records = [
        KeyValue(b"key", b"20", 7, create_revision=2, version=2),
        KeyValue(b"\xffkey", _compute_checksum(b"key", b"20"), 6, create_revision=6, version=1),
    ]
    result = RangeResult(
        msgspec.structs.replace(ALL_KEYS, revision=9), msgspec.to_builtins(records)
    )
    assert not await has_valid_checksums(None, result)
