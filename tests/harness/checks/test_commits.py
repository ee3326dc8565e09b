import pytest

from mirabel.harness.history.events import RecoveryFailure
from mirabel.wire.manifest import VariantRecord
from tests.support.histories import REPLICA_IDS, create_digest, create_manifest


def test_commits_and_skips_pass(history):
    history.add_rounds(
        create_manifest(1),
        create_manifest(2, status="skipped", reason="no_updates", version=2, updates=()),
        create_manifest(3, base_version=2, version=3),
    )
    assert history.count_violations() == {}


@pytest.mark.parametrize(
    ("second", "rule"),
    [
        (create_manifest(2, version=2), "version_not_rising"),
        (create_manifest(2, version=1), "version_not_rising"),
        (create_manifest(2, status="skipped"), "version_not_rising"),
        (create_manifest(2, base_version=1), "broken_chain"),
        (create_manifest(3), "round_missing"),
        (
            create_manifest(2, status="skipped", version=2, model_digest=create_digest(9)),
            "version_reused",
        ),
    ],
)
def test_invalid_sequence_of_manifests_is_caught(history, second, rule):
    history.add_rounds(create_manifest(1), second)
    assert rule in history.count_violations("P2")


def test_replicas_that_disagree_are_caught(history):
    history.add_rounds(create_manifest(1))
    history.add_manifest(30, create_manifest(1, updates=()), REPLICA_IDS[2:])
    assert history.count_violations("P2") == {"manifests_differ": 1}


@pytest.mark.parametrize(("ready", "expected"), [(True, {"version_decreased": 1}), (False, {})])
def test_ready_replica_may_not_return_to_an_older_version(history, ready, expected):
    history.add_rounds(create_manifest(1))
    history.add_poll(30, REPLICA_IDS[0], 1, [1], ready=ready)
    assert history.count_violations("P2") == expected


@pytest.mark.parametrize(("holder_count", "expected"), [(2, {}), (1, {"not_on_majority": 1})])
def test_version_must_be_on_a_majority_as_soon_as_it_is_disclosed(history, holder_count, expected):
    history.add_rounds(create_manifest(1))  # every replica has it at 20.6 s
    history.add_manifest(20.1, create_manifest(1), REPLICA_IDS[:1])
    for index, replica_id in enumerate(REPLICA_IDS):
        history.add_poll(20.2, replica_id, 1, [1, 2] if index < holder_count else [1])
    assert history.count_violations("P2") == expected


def test_poll_that_began_before_the_commit_proves_nothing(history):
    history.add_rounds(create_manifest(1))
    for replica_id in REPLICA_IDS:
        history.add_poll(20.4, replica_id, 1, [1], duration_s=0.15)
    assert history.count_violations("P2") == {}


def test_model_that_a_majority_lost_later_is_caught(history):
    history.add_rounds(create_manifest(1))
    for replica_id in REPLICA_IDS[:2]:
        history.add_poll(50, replica_id, 2, [])
    assert history.count_violations("P2") == {"not_on_majority": 1}


def test_commit_with_no_evidence_of_storage_does_not_pass(history):
    history.add_manifest(20, create_manifest(1), final=True)
    assert history.count_violations("P2") == {"not_on_majority": 1}


def test_round_that_is_gone_at_the_end_is_caught(history):
    history.add_rounds(create_manifest(1))
    history.add_manifest(40, create_manifest(2), REPLICA_IDS[:1])
    history.add_poll(41, REPLICA_IDS[0], 3, [3])
    assert history.count_violations("P2") == {"round_lost": 1}


@pytest.mark.parametrize(("oldest", "expected"), [(3, {}), (4, {"round_lost": 1})])
def test_only_rounds_beyond_the_retention_may_be_pruned(history, oldest, expected):
    for number in range(1, 723):
        history.add_manifest(number, create_manifest(number), REPLICA_IDS[:1], number >= oldest)
    history.add_poll(1000, REPLICA_IDS[0], 723, [723])
    assert history.count_violations("P2") == expected


def test_node_that_did_not_recover_fails_the_run(history):
    history.events.append(RecoveryFailure(time_s=90, description="coordinator-1 is not ready"))
    assert history.count_violations() == {"not_recovered": 1}


def test_gap_in_one_final_list_is_caught(history):
    history.add_manifest(1000, create_manifest(1), REPLICA_IDS[:2], final=True)
    history.add_rounds(create_manifest(2))
    assert history.count_violations("P2") == {"round_lost": 1}


@pytest.mark.parametrize(("fault_end_s", "violations"), [(30, {}), (22, {"rounds_stalled": 1})])
def test_a_cluster_that_stays_stuck_after_its_faults_is_caught(history, fault_end_s, violations):
    history.add_injection("crash", 21, fault_end_s, (), target="coordinator")
    history.add_rounds(create_manifest(1), create_manifest(2, commit_delay_s=20))
    history.add_poll(50, REPLICA_IDS[0], 2, [2])
    assert history.count_violations() == violations


@pytest.mark.parametrize(
    ("fault", "delays_s", "violations"),
    [
        pytest.param(None, (14, 0.5), {}, id="within the limit"),
        pytest.param(None, (16, 0.5), {"rounds_stalled": 1}, id="the first round"),
        pytest.param(None, (0.5, 16), {"rounds_stalled": 1}, id="a later round"),
        pytest.param((1, 2), (0.5, 16), {"rounds_stalled": 1}, id="long after a fault"),
        pytest.param((57, 58), (0.5, 16), {"rounds_stalled": 1}, id="before a fault"),
        pytest.param((30, 31), (0.5, 16), {}, id="across a fault"),
    ],
)
def test_every_stall_outside_a_fault_is_caught(history, fault, delays_s, violations):
    if fault:
        history.add_injection("pause", *fault, (), target="coordinator")
    history.add_poll(0, REPLICA_IDS[0], 1, [1])
    history.add_rounds(*(create_manifest(n, commit_delay_s=s) for n, s in enumerate(delays_s, 1)))
    assert history.count_violations() == violations


@pytest.mark.parametrize(("frozen", "violations"), [(True, {}), (False, {"rounds_stalled": 1})])
def test_a_frozen_fleet_has_not_stalled(history, frozen, violations):
    for time_s in range(0, 60, 5):
        history.add_poll(time_s, REPLICA_IDS[0], 1, [1], frozen=frozen)
    assert history.count_violations() == violations


def test_a_variant_must_be_on_a_majority_and_in_every_replicas_pointer(history):
    variant = VariantRecord(variant=1, created_version=2, model_digest=create_digest(50))
    history.add_rounds(create_manifest(1, variants=(variant,)))  # the polls show only version 2
    assert history.count_violations("P2").keys() == {"not_on_majority", "version_reused"}
