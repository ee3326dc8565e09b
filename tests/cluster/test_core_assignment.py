import pytest

from mirabel.cluster.cores import assign_cores
from mirabel.common.errors import InputError


@pytest.mark.parametrize(
    ("box_count", "cores_per_box", "shared_cores", "box_cores"),
    [
        (4, None, [2], [[3], [5], [8], [9]]),
        (1, None, [2, 3, 5], [[8, 9]]),
        (2, 2, [2], [[3, 5], [8, 9]]),
        (1, 0, [2, 3, 5, 8, 9], [[2, 3, 5, 8, 9]]),
        (5, None, [2, 3, 5, 8, 9], [[2, 3, 5, 8, 9]] * 5),
    ],
)
def test_cores_are_divided(box_count, cores_per_box, shared_cores, box_cores):
    assert assign_cores({9, 8, 5, 3, 2}, box_count, cores_per_box) == (shared_cores, box_cores)


def test_coordinators_need_a_core():
    with pytest.raises(InputError, match=r"needs 5 cores .* may use 4"):
        assign_cores({0, 1, 2, 3}, 2, 2)


@pytest.mark.parametrize(("box_count", "first_core"), [(320, 0), (1000, 2)])
def test_dense_fleet_leaves_some_cores_to_the_coordinators(box_count, first_core):
    shared_cores, box_cores = assign_cores(range(32), box_count, 0)
    assert (shared_cores, box_cores[0]) == (list(range(32)), list(range(first_core, 32)))
