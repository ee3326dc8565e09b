import pytest

from mirabel.box.live_counts import LiveCounters
from mirabel.cluster.backups import FIRST_VERSION_MAX


@pytest.mark.parametrize("version", [1_800_000_000, 2 * FIRST_VERSION_MAX])
def test_labels_are_counted_for_the_versions_that_follow_a_restore(version):
    counters = LiveCounters()
    for is_wrong in (False, True):
        counters.add_label(version, 1, 0, is_wrong)
    assert counters.read_counts(1) == {(version, 1): [2, 1]}
