import pytest
from msgspec.structs import replace

from mirabel.harness.history.events import AcceptanceObservation
from mirabel.wire.manifest import CountedUpdate, RejectedUpdate, VariantRecord
from tests.support.histories import REPLICA_IDS, HistoryBuilder, create_digest, create_manifest

UPDATE = CountedUpdate("box-0000", create_digest(101), 0.5)
REJECTION = RejectedUpdate("box-0000", "invalid")
SKIPPED = {"status": "skipped", "reason": "gate", "version": 1}


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, {}),
        (SKIPPED, {}),
        (SKIPPED | {"updates": (), "rejected": (REJECTION,)}, {}),
        ({"updates": (UPDATE, UPDATE)}, {"listed_twice": 1}),
        ({"rejected": (REJECTION,)}, {"listed_twice": 1}),
        ({"updates": ()}, {"receipt_dropped": 1}),
        (SKIPPED | {"updates": ()}, {"receipt_dropped": 1}),
        ({"updates": (), "rejected": (REJECTION,)}, {"receipt_not_counted": 1}),
        (
            {"updates": (CountedUpdate("box-0000", create_digest(7), 1),)},
            {"different_update_counted": 1},
        ),
        (
            {"updates": (CountedUpdate("box-0000", UPDATE.digest, -1),)},
            {"invalid_update_weight": 1},
        ),
        ({"task_weights": {}}, {"invalid_task_weights": 1}),
        ({"task_weights": {"crowding": 0.5, "hazards": 0.4}}, {"invalid_task_weights": 1}),
        ({"task_weights": {"crowding": 1.5, "hazards": -0.5}}, {"invalid_task_weights": 1}),
    ],
)
def test_manifest_is_checked_against_a_receipt(history, changes, expected):
    history.add_receipt(1, "box-0000", UPDATE.digest)
    history.add_receipt(1, "box-0000", UPDATE.digest)  # a retry gets the same receipt again
    history.add_rounds(create_manifest(1, **changes))
    assert history.count_violations() == expected


def test_update_counted_in_two_rounds_is_caught(history):
    history.add_rounds(create_manifest(1), create_manifest(2, updates=(UPDATE,)))
    assert history.count_violations() == {"counted_in_two_rounds": 1}


@pytest.mark.parametrize(("number", "expected"), [(2, {}), (3, {"receipt_dropped": 1})])
def test_only_the_open_round_may_lack_a_manifest(history, number, expected):
    history.add_rounds(create_manifest(1))
    history.add_receipt(number, "box-0000", UPDATE.digest)
    assert history.count_violations() == expected


@pytest.mark.parametrize(
    ("box_id", "time_s", "crashed_count", "expected"),
    [
        pytest.param("box-0000", 19.0, 0, {}, id="listed"),
        pytest.param("box-0002", 19.0, 0, {"accepted_update_dropped": 1}, id="omitted"),
        pytest.param("box-0002", 19.0, 1, {"accepted_update_dropped": 1}, id="one crash"),
        pytest.param("box-0002", 19.0, 2, {}, id="a majority crashed"),
        pytest.param("box-0002", 20.1, 0, {}, id="after the end"),
    ],
)
def test_update_that_got_202_in_time_must_be_listed(
    history, box_id, time_s, crashed_count, expected
):
    history.add_poll(18.5, REPLICA_IDS[0], 1, [1])
    history.events.append(AcceptanceObservation(time_s=time_s, round=1, box_id=box_id))
    crashed = {"target": "coordinator", "replica_ids": REPLICA_IDS[:crashed_count]}
    history.add_injection("crash", 19.5, 19.9, (), **crashed)
    history.add_rounds(create_manifest(1))
    assert history.count_violations("P4") == expected


def test_a_wiped_box_must_have_its_receipted_update_counted(history):
    history.add_injection("crash", 10, 11, disk="empty")
    history.add_receipt(1, "box-0000", create_digest(7))
    history.add_rounds(create_manifest(1))
    assert history.count_violations() == {"different_update_counted": 1}


@pytest.mark.parametrize(
    ("counted_variants", "canary_tag", "expected"),
    [
        ((0, 1), None, {}),
        ((0, 0), None, {"changed_without_update": 1}),
        ((1, 1), None, {"changed_without_update": 1}),
        ((0, 1, 2), None, {"counted_in_unknown_variant": 1}),
        ((0, 1), "depot=north", {"counted_in_unknown_variant": 1}),
    ],
)
def test_updates_must_match_the_variants(history, counted_variants, canary_tag, expected):
    updates = tuple(
        CountedUpdate(f"box-000{index}", create_digest(300 + index), 1.0, variant)
        for index, variant in enumerate(counted_variants)
    )
    variant = VariantRecord(
        variant=1, created_version=3, model_digest=create_digest(50), canary_tag=canary_tag
    )
    history.add_rounds(create_manifest(1), create_manifest(2, updates=updates, variants=(variant,)))
    assert history.count_violations("P4") == expected


@pytest.mark.parametrize("has_receipt", [False, True])
@pytest.mark.parametrize(
    ("counted_variants", "is_violation"), [((0,), True), ((0, 1), True), ((), True), ((1,), False)]
)
def test_only_a_round_that_steps_variants_alone_may_reject_an_update_after_the_gate(
    history, counted_variants, is_violation, has_receipt
):
    updates = tuple(CountedUpdate(f"box-000{n + 1}", "digest", 1, n) for n in counted_variants)
    variant = VariantRecord(variant=1, created_version=2, model_digest=create_digest(50))
    rejected = (RejectedUpdate("box-0000", "after_gate"),)
    history.add_manifest(
        20, create_manifest(1, updates=updates, rejected=rejected, variants=(variant,))
    )
    if has_receipt:
        history.add_receipt(1, "box-0000", UPDATE.digest)
    assert history.count_violations("P4") == ({"rejected_after_gate": 1} if is_violation else {})


def test_update_that_got_202_during_a_rollback_breaks_no_promise(tmp_path):
    history = HistoryBuilder(tmp_path)
    history.add_poll(5.0, REPLICA_IDS[0], 1, [1])
    history.events.append(AcceptanceObservation(time_s=5.5, round=1, box_id="box-0002"))
    manifest = create_manifest(1, status="skipped", reason="rollback", version=1, updates=())
    history.add_manifest(5.6, manifest)
    assert "accepted_update_dropped" not in history.count_violations("P4")


def test_update_that_got_202_well_before_a_rollback_must_be_listed(tmp_path):
    history = HistoryBuilder(tmp_path)
    history.add_poll(5.0, REPLICA_IDS[0], 1, [1])
    history.events.append(AcceptanceObservation(time_s=3.5, round=1, box_id="box-0002"))
    manifest = create_manifest(1, status="skipped", reason="rollback", version=1, updates=())
    history.add_manifest(5.6, manifest)
    assert "accepted_update_dropped" in history.count_violations("P4")


def test_command_after_the_end_of_a_round_excuses_no_update_from_before_that_end(tmp_path):
    history = HistoryBuilder(tmp_path)
    history.add_poll(9.0, REPLICA_IDS[0], 1, [1])
    poll = history.events.pop()
    status = replace(poll.status, fleet=replace(poll.status.fleet, remaining_s=-4.0))
    history.events.append(replace(poll, status=status))
    history.events.append(AcceptanceObservation(time_s=4.0, round=1, box_id="box-0002"))
    manifest = create_manifest(1, status="skipped", reason="rollback", version=1, updates=())
    history.add_manifest(9.6, manifest)
    assert "accepted_update_dropped" in history.count_violations("P4")
