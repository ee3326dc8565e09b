"""A single replica's database refuses to answer once it has lost a write."""

import contextlib
import shutil
import sqlite3

import pytest

from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.metadata import Entry, MetadataUnavailableError

FILE_NAME = "metadata.sqlite"


@contextlib.asynccontextmanager
async def open_store(directory):
    directory.mkdir(exist_ok=True)
    store = SqliteStore(directory / FILE_NAME)
    try:
        yield store
    finally:
        await store.close()


async def write_entries(directory):
    """Leave the files of a clean stop in `closed`, and those of a crash in `killed`."""
    async with open_store(directory / "closed") as store:
        for key in ("first", "second", "third"):
            await store.compare_and_swap(f"{key}-key", 0, f"{key}-value".encode())
        shutil.copytree(directory / "closed", directory / "killed")


@pytest.mark.parametrize(
    ("file_name", "content"),
    [
        (f"killed/{FILE_NAME}-wal", b"third-value"),
        (f"killed/{FILE_NAME}-wal", b"first-value"),
        (f"closed/{FILE_NAME}", b"second-value"),
        (f"closed/{FILE_NAME}", b"second-key"),
        (f"closed/{FILE_NAME}", b"SQLite format"),
    ],
)
async def test_one_flipped_bit_stops_the_store(tmp_path, file_name, content):
    await write_entries(tmp_path)
    path = tmp_path / file_name
    damaged = bytearray(path.read_bytes())
    damaged[damaged.index(content)] ^= 1
    path.write_bytes(damaged)
    for _ in range(2):
        async with open_store(path.parent) as store:
            with pytest.raises(MetadataUnavailableError, match="restore from a backup"):
                await store.read_key("third-key")


async def test_damaged_revision_record_does_not_stop_an_intact_database(tmp_path):
    await write_entries(tmp_path)
    (tmp_path / "killed/metadata.revision").write_bytes(b"9" * 9)
    async with open_store(tmp_path / "killed") as store:
        assert await store.read_key("third-key") == Entry(b"third-value", 3)


async def test_entries_of_a_release_without_checksums_are_read(tmp_path):
    await write_entries(tmp_path)
    with contextlib.closing(sqlite3.connect(tmp_path / "closed" / FILE_NAME)) as database, database:
        database.execute(
            "REPLACE INTO entries_v1 VALUES ('first-key', x'31', 4), ('new', x'32', 5)"
        )
    async with open_store(tmp_path / "closed") as store:
        expected = {"first-key": Entry(b"1", 4), "new": Entry(b"2", 5)}
        assert await store.read_prefix("", after_revision=3) == expected


async def test_no_statement_has_the_returning_clause_of_sqlite_3_35(tmp_path, monkeypatch):
    statements, connect = [], sqlite3.connect

    def connect_with_trace(*arguments, **options):
        connection = connect(*arguments, **options)
        connection.set_trace_callback(statements.append)
        return connection

    monkeypatch.setattr(sqlite3, "connect", connect_with_trace)
    await write_entries(tmp_path)
    assert statements and "RETURNING" not in " ".join(statements).upper()


@pytest.mark.parametrize(
    ("content", "offset", "mask"),
    [(b"UNIQUE", 0, 0x80), (b"value BLOB", 0, 1), (b"SQLite", 18, 4), (b"SQLite", 47, 8)],
    ids=["invalid text", "column name", "write version", "schema format"],
)
async def test_damaged_schema_or_header_names_the_remedy(tmp_path, content, offset, mask):
    await write_entries(tmp_path)
    path = tmp_path / "closed" / FILE_NAME
    damaged = bytearray(path.read_bytes())
    damaged[damaged.index(content) + offset] ^= mask
    path.write_bytes(damaged)
    async with open_store(path.parent) as store:
        with pytest.raises(MetadataUnavailableError, match="restore from a backup"):
            await store.read_key("third-key")
