import itertools
import shutil

import pytest

from mirabel.coordinator.consensus.progress import ProgressCounter, has_recovery_quorum


@pytest.mark.parametrize("replica_count", [3, 5, 7])
def test_recovery_quorum_always_includes_a_surviving_copy(replica_count):
    """Place a write on a majority, then lose as many of its copies as the fault model permits."""
    minority_count = replica_count // 2
    accepted_count = 0
    for states in itertools.product(["current", "unverified", "silent"], repeat=replica_count - 1):
        if has_recovery_quorum(replica_count, states.count("current"), states.count("unverified")):
            accepted_count += 1
            lost_count = min(minority_count, 1 + states.count("unverified"))
            assert states.count("silent") + lost_count < minority_count + 1, states
    assert accepted_count > 0


def test_counter_detects_an_old_copy_until_it_has_recovered(tmp_path):
    data_dir, copy_dir, progress_dir = tmp_path / "data", tmp_path / "copy", tmp_path / "progress"
    counter = ProgressCounter(data_dir, progress_dir)
    assert not counter.is_current
    counter.mark_recovered()
    shutil.copytree(data_dir, copy_dir)
    counter.advance()
    assert ProgressCounter(data_dir, progress_dir).is_current

    counter = ProgressCounter(copy_dir, progress_dir)
    counter.advance()
    assert not ProgressCounter(copy_dir, progress_dir).is_current
    counter.mark_recovered()
    assert ProgressCounter(copy_dir, progress_dir).is_current
    assert not ProgressCounter(data_dir, progress_dir).is_current


def test_run_without_the_counter_invalidates_it(tmp_path):
    ProgressCounter(tmp_path / "data", tmp_path / "progress").mark_recovered()
    ProgressCounter(tmp_path / "data", None)
    assert not ProgressCounter(tmp_path / "data", tmp_path / "progress").is_current


def test_outage_of_the_separate_record_voids_no_proof_and_proves_no_old_copy(tmp_path):
    data_dir, copy_dir, progress_dir = tmp_path / "data", tmp_path / "copy", tmp_path / "progress"
    ProgressCounter(data_dir, progress_dir).mark_recovered()
    for _ in range(2):
        counter = ProgressCounter(data_dir, progress_dir)
        progress_dir.rename(tmp_path / "unmounted")
        for _ in range(3):
            with pytest.raises(FileNotFoundError):
                counter.advance()
        (tmp_path / "unmounted").rename(progress_dir)
        assert ProgressCounter(data_dir, progress_dir).is_current
    shutil.copytree(data_dir, copy_dir)
    counter.advance()
    assert ProgressCounter(data_dir, progress_dir).is_current
    assert ProgressCounter(copy_dir, progress_dir).is_old
