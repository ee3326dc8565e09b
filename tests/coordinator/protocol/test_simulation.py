"""The protocol under simulated faults. `python -m tests.support.protocol_simulation` runs more."""

import pytest

from tests.support.protocol_simulation.planted_bugs import (
    PLANTED_BUGS,
    find_first_violation,
    plant_bug,
)
from tests.support.protocol_simulation.runs import (
    create_seeded_world,
    create_sweep_world,
    list_sweep_cases,
)
from tests.support.protocol_simulation.world import World


@pytest.mark.parametrize("first_seed", range(0, 200, 50))
def test_random_faults_break_no_promise(first_seed):
    worlds = [create_seeded_world(seed).run() for seed in range(first_seed, first_seed + 50)]
    assert sum(world.fault_counts.total() for world in worlds) > 200
    assert sum(len(world.checker.receipts) for world in worlds) > 200


@pytest.mark.parametrize("replica_count", [3, 5])
def test_single_faults_across_the_steps_break_no_promise(replica_count):
    steps = create_sweep_world(replica_count, -1, None).run().steps
    labels = {label for _, label in steps}
    assert {
        f"send {name} reply" for name in ("upload", "StoreUpload", "ListUploads", "StoreBlob")
    } <= labels
    for case in list_sweep_cases(replica_count)[::149]:
        create_sweep_world(*case).run()


@pytest.mark.parametrize("slow_label", ["Recover request", "ReadBlob request"])
def test_successive_disk_losses_break_no_promise(slow_label):
    worlds = [World(seed, 5, ["successive_empty_disks"], slow_label).run() for seed in range(50)]
    assert sum(world.fault_counts["empty_disk"] for world in worlds) > 200


def test_a_seed_replays_exactly():
    first, second = (create_seeded_world(7).run() for _ in range(2))
    assert (first.steps, first.checker.manifests) == (second.steps, second.checker.manifests)


@pytest.mark.parametrize(
    "bug",
    [
        "receipt_before_commit",
        "receipt_for_another_update",
        "accepted_with_one_copy",
        "close_trusts_cached_revocations",
        "swap_ignores_revocations",
        "sum_omits_unreadable_update",
        "sum_ignores_residuals",
        "close_reuses_another_stable_sum",
        "commit_with_one_copy",
        "stale_leader_overwrites",
        "recovery_skips_blobs",
        "recovery_counts_unverified_copies",
        "recovery_counts_restarted_peers",
        "recovery_skips_at_first_failure",
    ],
)
def test_the_simulation_catches_a_planted_bug(bug):
    assert find_first_violation(bug, seed_count=200)


def test_every_planted_bug_still_matches_the_source():
    for bug in PLANTED_BUGS:
        with plant_bug(bug):
            pass
