"""The import's log parser on constructed records. test_etcd_import.py checks it against etcd."""

import google_crc32c
import pytest

from mirabel.coordinator.consensus.etcd_wal import raise_commit_index
from mirabel.coordinator.consensus.state import DamagedLogError


def create_entry(term, index):
    return 2, bytes([8, 0, 16, term, 24, index])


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


def test_raised_index_is_appended_once_after_the_last_record(tmp_path):
    segment = encode_segment([create_entry(2, 7), create_state(7), create_entry(2, 8)])
    path = tmp_path / "0.wal"
    path.write_bytes(segment + bytes(64))
    raise_commit_index(tmp_path, 8)
    raised = path.read_bytes()
    assert raised.startswith(segment) and create_state(8)[1] in raised[len(segment) :]
    raise_commit_index(tmp_path, 8)
    assert path.read_bytes() == raised


def test_overwritten_entry_does_not_count(tmp_path):
    records = [create_entry(2, 7), create_entry(2, 8), create_entry(3, 7)]
    (tmp_path / "0.wal").write_bytes(encode_segment(records))
    with pytest.raises(DamagedLogError, match="ends at 7, expected at least 8"):
        raise_commit_index(tmp_path, 8)


def test_damaged_log_never_reads_as_longer(tmp_path):
    segment = encode_segment([create_entry(2, index) for index in range(1, 6)])
    for offset in range(len(segment)):
        endings = [bytes([value]) + segment[offset + 1 :] for value in (0, 2, 6, 127, 128, 255)]
        for ending in [b"", *endings]:
            (tmp_path / "0.wal").write_bytes(segment[:offset] + ending)
            with pytest.raises(DamagedLogError):
                raise_commit_index(tmp_path, 6)
