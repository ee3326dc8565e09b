"""The log reader on constructed records. test_rejoin.py checks it against real etcd."""

import io

import pytest
from hypothesis import given
from hypothesis import strategies as st

from mirabel.coordinator.consensus import etcd_wal
from mirabel.coordinator.consensus.etcd_storage import MemberArchive, MemberStorage
from mirabel.coordinator.consensus.etcd_wal import LogPosition, Record, RecordType

METADATA = (RecordType.METADATA, bytes([8, 5, 16, 9]))


def create_entry(term, index):
    return RecordType.ENTRY, bytes([8, 0, 16, term, 24, index])


def create_snapshot(term, index):
    return RecordType.SNAPSHOT, bytes([8, index, 16, term])


def create_state(commit_index):
    return RecordType.STATE, bytes([8, 1, 16, 0, 24, commit_index])


def create_segments(*segments):
    crc, encoded = 0, []
    for contents in segments:
        records = []
        for record_type, data in [(RecordType.CRC, b""), METADATA, *contents]:
            crc = etcd_wal.google_crc32c.extend(crc, data)
            records.append(Record(record_type, crc, data))
        encoded.append(etcd_wal.encode_segment(records))
    return encoded


def find_position(segment):
    return etcd_wal.find_log_position(etcd_wal.read_records(io.BytesIO(segment)))


@pytest.mark.parametrize(
    ("contents", "expected"),
    [
        ([], (0, 0)),
        ([create_entry(2, 7), create_entry(2, 8), create_entry(3, 7)], (3, 7)),
        ([create_entry(2, 7), create_snapshot(2, 5), create_state(6)], (2, 7)),
        ([create_entry(2, 7), create_snapshot(4, 90), create_state(7)], (2, 7)),
        ([create_entry(2, 7), create_snapshot(4, 90), create_state(90)], (4, 90)),
    ],
    ids=["empty", "overwritten", "own snapshot", "unfinished snapshot", "received snapshot"],
)
def test_position_is_the_end_of_the_log(contents, expected):
    [segment] = create_segments(contents)
    assert find_position(segment + bytes(64)) == expected


@given(st.data())
def test_damaged_log_never_reads_as_longer(data):
    entries = [create_entry(2, index) for index in range(1, 6)]
    segment = bytearray(create_segments(entries)[0])
    offset = data.draw(st.integers(0, len(segment) - 1))
    segment[offset] = data.draw(st.integers(0, 255))
    length = data.draw(st.integers(0, len(segment)))
    assert find_position(segment[:length]) in [(0, 0), *((2, index) for index in range(1, 6))]


def test_installed_archive_has_the_new_member_id_and_one_crc_chain(tmp_path):
    segments = create_segments([create_entry(2, 7)], [create_entry(2, 8)], [create_state(8)])
    names = ["0.wal", "1.wal", "2.wal"]
    archive = MemberArchive(
        LogPosition(2, 8), dict(zip(names, segments, strict=True)), {"db": b"x"}
    )
    MemberStorage(tmp_path, None).install_archive(archive, member_id=2**64 - 1)

    storage = MemberStorage(tmp_path, None)
    assert storage.read_member_id() == 2**64 - 1
    assert storage.read_position() == (2, 8)
    copy = storage.export_archive()
    assert copy.snapshots == {"db": b"x"}
    assert list(etcd_wal.replace_member_id(copy.segments.values(), 5)) == segments


def test_interrupted_install_keeps_the_previous_log(tmp_path, monkeypatch):
    def create_archive(index):
        [segment] = create_segments([create_entry(2, index)])
        return MemberArchive(LogPosition(2, index), {"0.wal": segment}, {})

    def fail_rename(*_):
        raise OSError("injected")

    MemberStorage(tmp_path, None).install_archive(create_archive(7), 1)
    with monkeypatch.context() as patch, pytest.raises(OSError, match="injected"):
        patch.setattr("pathlib.Path.rename", fail_rename)
        MemberStorage(tmp_path, None).install_archive(create_archive(8), 1)
    assert MemberStorage(tmp_path, None).read_position() == (2, 7)
    MemberStorage(tmp_path, None).install_archive(create_archive(9), 1)
    assert MemberStorage(tmp_path, None).read_position() == (2, 9)
    assert len(list(tmp_path.glob("etcd*/*"))) == 2
