"""A replica reads its progress records once, when it starts."""

import asyncio
import errno
from pathlib import Path

import pytest

from tests.support.coordinators import run_embedded_replica

pytestmark = pytest.mark.cluster


@pytest.mark.xfail(
    reason="an unreadable record counts as lost until the next restart",
    strict=True,
    raises=AssertionError,
)
async def test_single_replica_starts_after_one_failed_read_of_its_record(tmp_path, monkeypatch):
    open_path, errors = Path.open, [OSError(errno.EIO, "Input/output error")]

    def open_after_error(path, *arguments, **options):
        if path.name == "progress" and errors:
            raise errors.pop()
        return open_path(path, *arguments, **options)

    async with run_embedded_replica(tmp_path, record_root=tmp_path / "records") as replica:
        await replica.stop()
        monkeypatch.setattr(Path, "open", open_after_error)
        assert await asyncio.gather(replica.start(), return_exceptions=True) == [None]
