"""Bytes that reach the disk for each stored frame: the segments against one SQLite file.

python journal/alternatives/sqlite_stored_frames.py DIRECTORY

Both sync once for 20 frames and stay within one size, so expiry is included. SQLite needs
`secure_delete`, because an expired image must not stay readable in the file's free pages.
"""

import os
import sqlite3
import sys
import tempfile
from pathlib import Path

import psutil

from mirabel.box.storage.frames import FrameSettings, FrameStore
from mirabel.box.storage.label_tokens import hash_id
from mirabel.box.storage.recent_answers import AnsweredRequest

FRAME_COUNT, KEPT_COUNT, FRAMES_PER_SYNC = 6000, 1500, 20


def write_segments(directory, frame):
    settings = FrameSettings(bytes_max=KEPT_COUNT * len(frame), write_bytes_per_s_max=1 << 30)
    store = FrameStore(directory, settings, len(frame))
    for index in range(FRAME_COUNT):
        store.add_requests(
            [AnsweredRequest(b"%d" % index, str(index), True, (0,), frame, [0], 1, 0)]
        )
        if not (index + 1) % FRAMES_PER_SYNC:
            store.sync_files()


def write_database(directory, frame, journal_mode):
    database = sqlite3.connect(directory / "frames.sqlite")
    database.executescript(
        f"PRAGMA journal_mode = {journal_mode}; PRAGMA synchronous = FULL;"
        "PRAGMA secure_delete = ON;"
        "CREATE TABLE frames (token INTEGER PRIMARY KEY, id_hash INTEGER, inputs BLOB);"
        "CREATE INDEX ids ON frames (id_hash)"
    )
    for index in range(FRAME_COUNT):
        row = (index, hash_id(str(index)) >> 1, frame)
        database.execute("INSERT INTO frames VALUES (?, ?, ?)", row)
        if not (index + 1) % FRAMES_PER_SYNC:
            database.execute("DELETE FROM frames WHERE token <= ?", (index - KEPT_COUNT,))
            database.commit()
    database.close()


def main():
    cases = {
        "segments": write_segments,
        "SQLite, WAL": lambda *arguments: write_database(*arguments, "WAL"),
        "SQLite, rollback journal": lambda *arguments: write_database(*arguments, "TRUNCATE"),
    }
    for frame_bytes in (28 * 28, 96 * 96 * 3):
        for name, write_frames in cases.items():
            with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
                start_bytes = psutil.Process().io_counters().write_bytes
                write_frames(Path(directory), os.urandom(frame_bytes))
                byte_count = psutil.Process().io_counters().write_bytes - start_bytes
            print(f"{frame_bytes:6} bytes, {name}: {byte_count / FRAME_COUNT / frame_bytes:.2f}x")


if __name__ == "__main__":
    main()
