"""The close groups founders by their signatures."""

import pytest
from msgspec.structs import replace

from mirabel.learning.exchange.updates import (
    TrainingRecord,
    UpdateSummary,
    inspect_update,
    replace_record,
)
from mirabel.learning.exchange.variants import GateReference, VariantTable
from mirabel.learning.variants.lifecycle import RoundUpdates, route_updates
from tests.learning.test_closing import CLOSER, MODEL, create_base, create_updates
from tests.support.learning import advance_version, close_round, create_pointer
from tests.support.selection import DAY, FOG, NIGHT, REFERENCE, create_signature


def create_signed_base(*variants):
    base = create_base(*variants)
    reference = GateReference("", (), (), input_reference=REFERENCE)
    return base._replace(table=VariantTable(base.table.variants, reference))


def create_signed_updates(name, count, brightness, variant=0, score=20, frame_count=16, **changes):
    """No two of them agree in their direction, as with different class mixes."""
    return {
        key: replace_record(payload, signature=signature, **changes)
        for index in range(count)
        for signature in [create_signature(brightness, [*name.encode(), index], frame_count)]
        for key, payload in create_updates(f"{name}{index}_", 1, variant, score).items()
    }


def list_groups(result):
    groups = {}
    for box_id, item in result.counted.items():
        groups.setdefault(item.variant, set()).add(box_id.rstrip("0123456789_"))
    return sorted(map(sorted, groups.values()))


def test_each_drift_makes_one_variant_and_a_box_with_wrong_labels_joins_none():
    payloads = create_signed_updates("night", 300, NIGHT) | create_signed_updates("fog", 6, FOG)
    payloads |= create_signed_updates("faulty", 1, DAY)
    result = close_round(CLOSER, create_signed_base(), payloads)
    assert list_groups(result) == [["faulty"], ["fog"], ["night"]]
    assert [item.contributor_count for item in result.table.variants] == [300, 6, 1]
    assert all(item.signature for item in result.table.variants)


@pytest.mark.parametrize(
    ("revoking_count", "labelled_count", "fields", "is_revoked"),
    [
        (3, 2, {}, True),
        (2, 0, {}, False),
        (3, 3, {}, False),
        (3, 0, {"contributor_count": 20, "error_rates": (0.2, None, None)}, False),
        (3, 0, {"contributor_count": 20, "error_rates": (None,) * 3}, True),
    ],
)
def test_labels_of_three_boxes_revoke_a_variant_on_every_box(
    revoking_count, labelled_count, fields, is_revoked
):
    base = create_signed_base({"signature": create_signature(NIGHT), **fields})
    aligned = {"example_counts": (0, 0, 0), "wrong_counts": (0, 0, 0), "unlabelled_count": 64}
    payloads = create_signed_updates("revoking", revoking_count, DAY, revoked_variant=1)
    payloads |= create_signed_updates("labelled", labelled_count, NIGHT, 1, 0)
    payloads |= create_signed_updates("aligned", 5, NIGHT, 1, 0, **aligned)
    reference = base.table.gate_reference
    base = advance_version(base, close_round(CLOSER, base, payloads))
    base = base._replace(table=VariantTable(base.table.variants, reference))
    assert (1 not in create_pointer(base.table, base.version, "other").models) == is_revoked
    if is_revoked:
        payloads = create_signed_updates("aligned", 5, NIGHT, **aligned)
        assert {*close_round(CLOSER, base, payloads).rejected.values()} == {"variant_revoked"}
        assert close_round(CLOSER, base._replace(version=1000), payloads).counted
        assert close_round(CLOSER, base, create_signed_updates("labelled", 3, NIGHT)).counted


def test_later_founders_are_sent_to_the_variant_of_their_drift():
    base = create_signed_base({"signature": create_signature(NIGHT)})
    result = close_round(CLOSER, base, create_signed_updates("night", 5, NIGHT))
    assert set(result.rejected.values()) == {"variant_exists"}


@pytest.mark.parametrize(("count", "is_offered"), [(2, False), (3, True)])
@pytest.mark.parametrize("unsigned_count", [0, 2])
def test_other_boxes_get_only_a_signature_that_three_made(count, is_offered, unsigned_count):
    base = create_base({}) if unsigned_count else create_signed_base()
    payloads = create_signed_updates("night", count, NIGHT, *((1, 0) if unsigned_count else ()))
    payloads |= create_updates("old", unsigned_count, 1)
    pointer = create_pointer(close_round(CLOSER, base, payloads).table, 10, "other")
    assert any(item.signature for item in pointer.variants) == is_offered


@pytest.mark.parametrize("has_variant", [False, True])
def test_single_late_labels_wait_until_three_boxes_have_one(has_variant):
    base = create_signed_base(*[{"signature": create_signature(NIGHT)}] * has_variant)
    options = {"is_late": True, "example_counts": (0, 1, 0), "wrong_counts": (0, 1, 0)}
    arguments = (NIGHT, int(has_variant), 0 if has_variant else 20, 1)
    base = base._replace(rejected_versions={"late0_0": (9, 9, 9)})
    result = close_round(CLOSER, base, create_signed_updates("late", 2, *arguments, **options))
    assert result.skip_reason == "too_few_contributors"
    result = close_round(CLOSER, base, create_signed_updates("late", 3, *arguments, **options))
    (variant,) = result.table.variants
    assert (variant.contributor_count, variant.private_box_ids) == (3, None)
    assert not any(variant.error_rates)
    assert not variant.assigned_box_ids  # which would move their cameras


def route_single_frames(brightnesses, seed, label_count):
    """Each box has `label_count` late labels, all of one frame."""
    counts = tuple(int(task < label_count) for task in range(3))
    summaries = {}
    for index, brightness in enumerate(brightnesses):
        signature = create_signature(brightness, [seed, index], 1)
        fields = {"drift_scores": (20, 0, 0), "signature": signature, "is_late": True}
        record = TrainingRecord(counts, counts, (1, 0, 0), 1, **fields)
        summaries[str(index)] = UpdateSummary(record, 1.0)
    return route_updates(create_signed_base().table, 10, RoundUpdates(summaries, summaries), True)


@pytest.mark.parametrize("label_count", [1, 3])
def test_single_late_frames_are_grouped_by_their_drift(label_count):
    for seed in range(300):
        routing = route_single_frames([NIGHT] * 3 + [FOG] * 2, seed, label_count)
        assert routing.rejected == dict.fromkeys("34", "too_few_contributors"), seed
        ((_, box_ids, entry),) = routing.routes.values()
        assert (sorted(box_ids), entry.private_box_ids) == ([*"012"], None)


def test_three_boxes_that_met_a_drift_one_by_one_found_a_shared_variant():
    signature = create_signature(NIGHT)
    privates = ({"private_box_ids": frozenset({f"{x}0_0"}), "signature": signature} for x in "ab")
    base, payloads = create_signed_base(*privates), {}
    for name, variant, score in (("a", 1, 0), ("b", 2, 0), ("c", 0, 20)):
        payloads |= create_signed_updates(name, 1, NIGHT, variant, score)
    result = close_round(CLOSER, base, payloads)
    assert list_groups(result) == [["a", "b", "c"]]
    (offer,) = create_pointer(result.table, 10, "other").variants
    assert offer.signature
    assert {create_pointer(result.table, 10, key).assigned_variant for key in payloads} == {3}


@pytest.mark.parametrize(
    ("norms", "is_merged"),
    [
        ([(1, 1)] * 3, True),
        ([(0, 1)] * 3, True),
        ([(1, 1), (0, 1), (0, 1)], False),
        ([(1, 0)] * 3, False),
    ],
)
def test_scales_merge_only_if_three_updates_cover_each_part(norms, is_merged):
    signature = create_signature(NIGHT)
    base = create_base(*({"private_box_ids": frozenset(x), "signature": signature} for x in "abc"))
    reference = GateReference("", (), (), input_reference=REFERENCE, trains_scales=True)
    summaries = {
        box_id: UpdateSummary(TrainingRecord((9,), (3,), (1.0,), 5, 9, number), norm, b"", other)
        for number, (box_id, (norm, other)) in enumerate(zip("abc", norms, strict=True), 1)
    }
    table = VariantTable(base.table.variants, reference)
    routes, rejected, _ = route_updates(table, 10, RoundUpdates(summaries, {*summaries}), True)
    assert (len(routes), rejected) == (1 if is_merged else 3, {})


def test_fifth_variant_evicts_none_and_is_hidden_from_boxes_of_0_4_0():
    base = create_signed_base({}, {}, {}, {})._replace(serving_counts=dict.fromkeys(range(5), 9))
    result = close_round(CLOSER, base, create_signed_updates("night", 3, NIGHT))
    pointer = create_pointer(result.table, 10, "other")
    assert [item.variant for item in pointer.variants] == [1, 2, 3, 4]
    assert list(pointer.models) == [0, 1, 2, 3, 4, 5]
    result = close_round(CLOSER, base, create_updates("old", 3, score=20))
    assert len(result.counted) == 3
    base = base._replace(serving_counts={1: 9, 2: 9, 4: 9})  # they can download an unused one
    assert close_round(CLOSER, base, create_updates("old", 3, score=20)).models.keys() == {3}


@pytest.mark.parametrize(
    ("serving_counts", "old_count", "expected"),
    [
        ({1: 9, 2: 9, 4: 9}, 3, {3}),
        ({1: 2, 2: 1, 3: 2, 4: 2}, 3, {2}),
        (dict.fromkeys(range(1, 5), 9), 3, set()),
        (dict.fromkeys(range(1, 5), 9), 1, {5}),
        (dict.fromkeys(range(1, 5), 1), 0, {5}),
    ],
)
def test_boxes_of_0_4_0_found_only_variants_that_they_can_serve(
    serving_counts, old_count, expected
):
    summaries = {
        box_id: replace(inspect_update(MODEL, payload), keeps_labels=index >= old_count)
        for index, (box_id, payload) in enumerate(create_updates("box", 3, score=20).items())
    }
    updates = RoundUpdates(summaries, {*summaries}, serving_counts=serving_counts)
    routes, rejected, _ = route_updates(create_base({}, {}, {}, {}).table, 10, updates, True)
    assert routes.keys() == expected
    assert {*rejected.values()} == (set() if expected else {"no_free_variant"})
