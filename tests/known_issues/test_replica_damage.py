"""Damage to one replica's files that it cannot tell from something else."""

import os

from mirabel.common.errors import OperationError
from mirabel.coordinator.storage.data_directory import open_replica_directory
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a flipped bit in the number of FORMAT looks like a later release")
def test_replica_starts_with_a_flipped_bit_in_its_format_number(tmp_path):
    (tmp_path / "metadata.copy").touch()
    (tmp_path / "FORMAT").write_text("mirabel-coordinator 4\n")
    os.close(open_replica_directory(tmp_path))
    (tmp_path / "FORMAT").write_text("mirabel-coordinator 5\n")
    try:
        os.close(open_replica_directory(tmp_path))
    except OperationError as error:
        raise AssertionError(error) from None
