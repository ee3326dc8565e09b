"""The checksums of requests survive a clean restart, until `expiry_s`."""

import os
import subprocess
import sys

import pytest

from mirabel.box.storage import hash_index, request_checksums
from mirabel.box.storage.checksum_file import ChecksumFile
from mirabel.box.storage.request_checksums import RequestChecksums, compute_checksum

WRITER_SCRIPT = """
import pathlib, sys
from mirabel.box.storage.checksum_file import ChecksumFile
from mirabel.box.storage.request_checksums import RequestChecksums, compute_checksum
checksums = RequestChecksums()
checksums.add_request("a", "doors", compute_checksum(b"frame"))
ChecksumFile(pathlib.Path(sys.argv[1]), 100).save_entries(checksums, 1e9)
"""


def run_boot(directory, wall_time_s, refused_numbers=()):
    checksums, file = RequestChecksums(), ChecksumFile(directory, expiry_s=100)
    file.load_entries(checksums, wall_time_s)
    for number in refused_numbers:
        checksums.add_request(str(number), "doors", number)
    file.save_entries(checksums, wall_time_s)
    return checksums


def list_refused_numbers(checksums):
    found = checksums.find_entries(list(map(str, range(200))))
    for request_id, entries in found.items():
        assert entries.find_unanswered_checksums(["doors"], 0) == {int(request_id)}
    return sorted(map(int, found))


def test_entries_are_valid_in_a_process_with_another_hash_seed(tmp_path):
    environment = {**os.environ, "PYTHONHASHSEED": "1"}
    subprocess.run([sys.executable, "-c", WRITER_SCRIPT, tmp_path], env=environment, check=True)
    entries = run_boot(tmp_path, 1e9).find_entries(["a"])["a"]
    assert entries.find_unanswered_checksums(["doors"], 0) == {compute_checksum(b"frame")}


def test_only_the_entry_limit_evicts_across_boots(tmp_path, monkeypatch):
    monkeypatch.setattr(request_checksums, "_CHUNK_ENTRY_COUNT", 10)
    monkeypatch.setattr(hash_index, "_UNSORTED_COUNT_MAX", 3)
    for start in range(0, 200, 4):
        run_boot(tmp_path, 1e9, range(start, start + 4))
    assert list_refused_numbers(run_boot(tmp_path, 1e9)) == list(range(30, 200))


def test_later_boots_do_not_extend_the_expiry(tmp_path):
    run_boot(tmp_path, 1e9, [0])
    assert list_refused_numbers(run_boot(tmp_path, 1e9 + 99, [1])) == [0, 1]
    assert list_refused_numbers(run_boot(tmp_path, 1e9 + 100)) == [1]
    assert list_refused_numbers(run_boot(tmp_path, 1e9 + 199)) == []
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("wall_times_s", [(1e9, 5, 1e9), (5, 1e9, 1e9 + 99)])
def test_unset_clock_expires_no_entry(tmp_path, wall_times_s):
    run_boot(tmp_path, wall_times_s[0], [0])
    for wall_time_s in wall_times_s:
        assert list_refused_numbers(run_boot(tmp_path, wall_time_s)) == [0]


def test_truncated_or_unusable_file_raises_no_error(tmp_path):
    run_boot(tmp_path, 1e9, [0, 1])
    (path,) = tmp_path.iterdir()
    path.write_bytes(path.read_bytes()[:-1])
    assert list_refused_numbers(run_boot(tmp_path, 1e9)) == [0]
    path.unlink()
    path.mkdir()
    assert list_refused_numbers(run_boot(tmp_path, 1e9, [2])) == [2]
