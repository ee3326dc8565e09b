"""The log reader on constructed records. test_rejoin.py checks it against real etcd."""

import google_crc32c
import pytest
from hypothesis import given
from hypothesis import strategies as st

from mirabel.coordinator.consensus.etcd_storage import MemberStorage
from mirabel.coordinator.consensus.etcd_wal import LogPosition, read_position


def create_entry(term, index):
    return 2, bytes([8, 0, 16, term, 24, index])


def create_snapshot(term, index):
    return 5, bytes([8, index, 16, term])


def create_state(commit_index):
    return 3, bytes([8, 1, 16, 0, 24, commit_index])


def encode_segment(records):
    crc, frames = 0, []
    for record_type, data in [(4, b""), (1, bytes([8, 5, 16, 9])), *records]:
        crc = google_crc32c.extend(crc, data)
        crc_varint = bytes([*(crc >> shift & 0x7F | 0x80 for shift in range(0, 28, 7)), crc >> 28])
        body = bytes([8, record_type, 16]) + crc_varint + bytes([26, len(data)]) + data
        padding_bytes = -len(body) % 8
        header = len(body) | (0x80 | padding_bytes) << 56
        frames.append(header.to_bytes(8, "little") + body + bytes(padding_bytes))
    return b"".join(frames)


def find_position(directory, segment):
    (directory / "0.wal").write_bytes(segment)
    return read_position([directory / "0.wal"])


@pytest.mark.parametrize(
    ("records", "expected"),
    [
        ([], (0, 0)),
        ([create_entry(2, 7), create_entry(2, 8), create_entry(3, 7)], (3, 7)),
        ([create_entry(2, 7), create_snapshot(2, 5), create_state(6)], (2, 7)),
        ([create_entry(2, 7), create_snapshot(4, 90), create_state(7)], (2, 7)),
        ([create_entry(2, 7), create_snapshot(4, 90), create_state(90)], (4, 90)),
    ],
    ids=["empty", "overwritten", "own snapshot", "unfinished snapshot", "received snapshot"],
)
def test_position_is_the_end_of_the_log(tmp_path, records, expected):
    assert find_position(tmp_path, encode_segment(records) + bytes(64)) == expected


@given(data=st.data())
def test_damaged_log_never_reads_as_longer(tmp_path_factory, data):
    segment = bytearray(encode_segment([create_entry(2, index) for index in range(1, 6)]))
    segment[data.draw(st.integers(0, len(segment) - 1))] = data.draw(st.integers(0, 255))
    length = data.draw(st.integers(0, len(segment)))
    position = find_position(tmp_path_factory.getbasetemp(), segment[:length])
    assert position in [(0, 0), *((2, index) for index in range(1, 6))]


def test_replaced_files_are_kept_until_the_new_member_has_joined(tmp_path):
    def write_log(storage, index):
        storage.create_directories()
        storage.wal_directory.mkdir()
        find_position(storage.wal_directory, encode_segment([create_entry(2, index)]))

    storage = MemberStorage(tmp_path, None)
    write_log(storage, 7)
    voter_log = storage.wal_directory / "0.wal"
    storage.switch_to_empty(is_learner=True)
    assert MemberStorage(tmp_path, None).read_position() == (2, 7)
    write_log(storage, 8)
    assert MemberStorage(tmp_path, None).read_position() == (0, 0)
    storage.switch_to_empty(is_learner=True)
    write_log(storage, 9)
    assert voter_log.exists() and len(list(tmp_path.glob("etcd-wal/*"))) == 2
    storage.complete_join()
    assert MemberStorage(tmp_path, None).read_position() == (2, 9)
    assert len(list(tmp_path.glob("etcd*/*"))) == 2


@pytest.mark.parametrize(
    ("indices", "snapshot", "segment_index", "is_rewound"),
    [
        (range(1, 10), (2, 8), 0, True),
        ([1, 2, 3, 4, 5, 9], (2, 8), 0, False),
        (range(1, 6), (2, 8), 0, False),
        (range(1, 9), (3, 8), 0, False),
        (range(5, 10), (2, 8), 5, False),
    ],
    ids=["complete", "gap", "received snapshot", "overwritten entries", "purged segment"],
)
def test_snapshot_is_rewound_only_over_a_complete_log(
    tmp_path, indices, snapshot, segment_index, is_rewound
):
    storage = MemberStorage(tmp_path, None)
    storage.create_directories()
    storage.wal_directory.mkdir()
    records = [*(create_entry(2, index) for index in indices), create_snapshot(*snapshot)]
    (storage.wal_directory / f"0-{segment_index}.wal").write_bytes(encode_segment(records))
    for term, index in [(2, 4), snapshot]:
        (storage.data_directory / f"member/snap/{term}-{index}.snap").touch()
    assert storage.rewind_snapshot(LogPosition(2, 5)) == is_rewound
    assert storage.read_snapshot_position() == ((2, 4) if is_rewound else snapshot)
