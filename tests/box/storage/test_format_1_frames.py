"""Frames that 0.2.0 to 0.4.0 stored have only ids. tests/compatibility has their real files."""

import struct
import time
import zlib

import numpy as np

from mirabel.box.storage.label_tokens import hash_id
from tests.box.storage.test_frames import Clock, open_store
from tests.support.serving import create_images, run_server_process

RECORD = struct.Struct("<QBbHqqqI")


def write_segment(data_dir, number, entries, started_at_s):
    """Each entry is an id with a frame, or with the row count and the offset of a bare record."""
    index, data = struct.pack("<Qd", 1, started_at_s), b""
    for request_id, frame in entries:
        if isinstance(frame, tuple):
            index += RECORD.pack(hash_id(request_id), 0, 0, frame[0], 1, frame[1], -1, 0)
            continue
        fields = (hash_id(request_id), 0, 0, 1, 1, len(data), len(data) + frame.nbytes)
        checksum = zlib.crc32(frame.tobytes() + RECORD.pack(*fields, 0) + bytes(8))
        index, data = index + RECORD.pack(*fields, checksum), data + frame.tobytes() + bytes(8)
    path = data_dir / f"frames/{number:012d}.index"
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(index)
    path.with_suffix(".data").write_bytes(data)
    return path


def test_frame_is_labelled_once_unless_its_id_has_repeated(tmp_path):
    first, second = create_images(2)
    write_segment(tmp_path, 1, [("deleted", first)], time.time()).with_suffix(".deleted").touch()
    request_ids = ("unique", "labelled", "reused", "unsampled", "reused later")
    write_segment(tmp_path, 2, [(request_id, first) for request_id in request_ids], time.time())
    later = [("labelled", (0, -1)), ("reused", second), ("unsampled", (1, -1)), ("lost", (1, -2))]
    write_segment(tmp_path, 3, later, time.time())
    (tmp_path / "request_checksums").touch()
    for first_result in ("accepted", "unknown"):
        with run_server_process(tmp_path, stored_frames={}) as server:
            server.request_token(second[None], request_id="reused later")
            assert server.post_labels({"token": "unique", "label": 1})["unknown"] == 1
            for result, request_ids in (
                (first_result, ["unique"]),
                ("unknown", ["labelled", "lost", "deleted"]),
                ("ambiguous", ["reused", "unsampled", "reused later"]),
            ):
                counts = server.post_labels(*({"id": name, "label": 1} for name in request_ids))
                assert counts[result] == len(request_ids)
            expected = first[None][: first_result == "accepted"]
            np.testing.assert_array_equal(server.shared_state.read_examples().inputs, expected)
            server.stop()
    assert not [*tmp_path.glob("frames/000000000001.*"), *tmp_path.glob("request_checksums")]


def test_frames_expire(tmp_path):
    clock = Clock()
    path = write_segment(tmp_path, 1, [("a", create_images(1))], clock.wall_s)
    for clock.wall_s, expected in ((1e9 + 86_399, 2), (1e9 + 86_400, 0)):
        open_store(tmp_path, clock)
        assert len(list(path.parent.iterdir())) == expected
