"""Which variants a round founds and evicts, and who may see them."""

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.learning.aggregation.closing import BaseVersion, RoundCloser
from mirabel.learning.exchange.sketches import (
    SKETCH_BYTES,
    decode_sketches,
    encode_sketch,
    find_input_layer,
)
from mirabel.learning.exchange.updates import (
    TrainingRecord,
    encode_update,
    inspect_update,
    replace_record,
)
from mirabel.learning.exchange.variants import Variant, VariantTable
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.variants.clustering import cluster_sketches
from tests.support.learning import (
    advance_version,
    close_round,
    create_data,
    load_small_model,
    train_small_model,
)

MODEL = load_small_model()
WEIGHTS = train_small_model()
CLOSER = RoundCloser(MODEL, get_policy("dpp"), create_data(300, 1))


def draw_vectors(direction, count, cosine=0.3, size=MODEL.parameter_count):
    """Return rows that have about `cosine` with each other, and 0 with another direction's."""
    common = np.random.default_rng([direction, 0]).standard_normal(size)
    noise = np.random.default_rng([direction, 1]).standard_normal((count, size))
    return (np.sqrt(cosine) * common + np.sqrt(1 - cosine) * noise).astype(np.float32)


def create_updates(name, count, variant=0, score=0, scale=1e-3):
    record = TrainingRecord((50,) * 3, (9,) * 3, (0.6, 0.2, 0.2), 50, 1, variant, (0, score, 0))
    vectors = scale * draw_vectors(int.from_bytes(name.encode()), count)
    return {f"{name}{i}": encode_update(MODEL, record, row) for i, row in enumerate(vectors)}


def create_base(*variants):
    """Each of `variants` has the fields of one `Variant`, and they are numbered from 1."""
    table = VariantTable(
        tuple(
            Variant(variant=number, created_version=2, **{"trained_version": 9} | fields)
            for number, fields in enumerate(variants, 1)
        )
    )
    return BaseVersion(9, table, dict.fromkeys(range(len(variants) + 1), WEIGHTS))


def test_sketches_preserve_cosines():
    vectors = np.concatenate([draw_vectors(seed, 4, size=50_000) for seed in (1, 2)])
    rows = decode_sketches([encode_sketch(vector) for vector in vectors])
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    np.testing.assert_allclose(rows @ rows.T, vectors @ vectors.T, atol=0.1)


@pytest.mark.parametrize("sizes", [(3,), (40,), (3000,), (5, 5), (1500, 40), (30, 20, 10, 6)])
def test_clusters_are_the_drifts(sizes):
    parts = [draw_vectors(seed, size, 0.15, SKETCH_BYTES) for seed, size in enumerate(sizes)]
    rows = np.concatenate(parts)
    clusters = cluster_sketches(
        rows / np.linalg.norm(rows, axis=1, keepdims=True),
        np.full(len(rows), 50),
        np.ones(len(rows), bool),
    )
    expected = np.split(np.arange(len(rows)), np.cumsum(sizes)[:-1])
    assert sorted(map(list, clusters)) == list(map(list, expected))


def test_each_drift_founds_a_variant_and_stays_out_of_the_stable_model():
    quiet, base = create_updates("quiet", 5), create_base()
    drifted = create_updates("rain", 6, score=20) | create_updates("crowd", 4, score=20)
    result = close_round(CLOSER, base, quiet | drifted)
    assert result.models[0] == close_round(CLOSER, base, quiet).models[0]
    assert [(item.task_indices, item.contributor_count) for item in result.table.variants] == [
        ((1,), 6),
        ((1,), 4),
    ]
    for box_id, expected in (("quiet0", 0), ("rain0", 1), ("crowd0", 2)):
        offer = result.table.create_offer(10, box_id)
        assert len(offer.variants) == 2
        assert offer.resolve_variant(0, 9) == result.counted[box_id].variant == expected
    later = close_round(CLOSER, advance_version(base, result), quiet)
    assert (later.models.keys(), len(later.table.variants)) == ({0}, 2)
    assert later.table.create_offer(11, "rain0").assigned_variant is None


def test_one_weak_alarm_founds_nothing():
    result = close_round(CLOSER, create_base(), create_updates("unsure", 1, score=8))
    assert (result.table.variants, result.counted["unsure0"].variant) == ((), 0)


def test_nothing_is_forked_while_variants_are_off():
    payloads = create_updates("rain", 6, score=20)
    summaries = {box_id: inspect_update(MODEL, item) for box_id, item in payloads.items()}
    assert CLOSER.plan_round(create_base(), summaries, variants_enabled=False).targets.keys() == {0}


def test_a_variant_of_two_boxes_goes_only_to_them():
    base = create_base()
    result = close_round(CLOSER, base, create_updates("pair", 2, score=20))
    assert {item.note for item in result.counted.values()} == {"isolated"}
    assert result.table.create_offer(10, "pair1").assigned_variant == 1
    assert result.table.create_offer(10, "other").variants == ()
    result = close_round(CLOSER, advance_version(base, result), create_updates("other", 1, 1))
    assert result.rejected == {"other0": "unknown_variant"}


def test_the_longest_unused_variant_is_evicted_but_never_a_canary():
    canary = {"trained_version": 1, "canary_tag": "depot=north"}
    base = create_base(canary, {"trained_version": 5}, {"trained_version": 3}, {})
    result = close_round(CLOSER, base, create_updates("rain", 3, score=20))
    assert [item.created_version for item in result.table.variants] == [2, 2, 10, 2]
    offer = result.table.create_offer(10, "other")
    assert [item.variant for item in offer.variants] == [2, 3, 4]
    assert (offer.resolve_variant(2, 9), offer.resolve_variant(3, 9)) == (2, 0)


def test_with_every_number_in_use_a_box_evicts_nothing_and_a_small_group_shares():
    base, members = create_base({}, {}, {}, {}), {}
    for variant in range(1, 5):
        members |= create_updates(f"member{variant}-", 8 - variant, variant)
    alone = close_round(CLOSER, base, members | create_updates("alone", 1, score=20))
    assert alone.rejected == {"alone0": "no_free_variant"}
    small = close_round(CLOSER, base, members | create_updates("rain", 4, score=20))
    assert (small.rejected, small.counted["rain0"].note) == ({}, "moved")
    assert small.table.create_offer(10, "rain0").assigned_variant == 4
    large = close_round(CLOSER, base, members | create_updates("rain", 8, score=20))
    assert set(large.rejected.items()) == {(f"member4-{i}", "variant_evicted") for i in range(4)}


def test_a_refused_stable_step_does_not_hold_back_a_variant():
    payloads = create_updates("bad", 4, scale=100) | create_updates("rain", 3, 1)
    result = close_round(CLOSER, create_base({}), payloads)
    assert result.models.keys() == {1}
    assert set(result.rejected.values()) == {"validation_failed"}


def test_short_updates_are_pooled_and_not_split():
    rows = np.concatenate([draw_vectors(seed, 6, 0.3, SKETCH_BYTES) for seed in (1, 2)])
    rows /= np.linalg.norm(rows, axis=1, keepdims=True)
    assert len(cluster_sketches(rows, np.full(12, 10), np.ones(12, bool))) == 1
    clusters = cluster_sketches(rows, np.tile([80, 80, 80, 80, 3, 3], 2), np.ones(12, bool))
    assert sorted(map(list, clusters)) == [list(range(6)), list(range(6, 12))]


@pytest.mark.parametrize(("score", "variant_count"), [(8, 0), (20, 1)])
def test_unrelated_updates_found_one_variant_and_only_if_certain(score, variant_count):
    payloads = {}
    for index in range(12):
        payloads |= create_updates(f"box{index}-", 1, score=score)
    assert len(close_round(CLOSER, create_base(), payloads).table.variants) == variant_count


def test_an_unused_private_variant_frees_its_number():
    unused = {"trained_version": 3}
    base = create_base(unused | {"private_box_ids": frozenset({"gone"})}, unused)
    result = close_round(CLOSER, base, create_updates("quiet", 3))
    assert [item.variant for item in result.table.variants] == [2]


@pytest.mark.parametrize(("wrong_count", "is_refitted"), [(1, True), (20, False)])
def test_a_variant_keeps_a_task_unless_its_boxes_show_a_drift_there(wrong_count, is_refitted):
    base = create_base({"task_indices": (1,)})
    base = base._replace(table=replace(CLOSER.create_table(WEIGHTS), variants=base.table.variants))
    damaged = WEIGHTS | {"heads.weight": -WEIGHTS["heads.weight"]}
    record = TrainingRecord((50,) * 3, (wrong_count, 9, 1), (0.6, 0.2, 0.2), 50, 1, 1)
    payload = encode_update(MODEL, record, np.zeros(MODEL.parameter_count, np.float32))
    result = close_round(CLOSER, base._replace(weights={0: WEIGHTS, 1: damaged}), {"box": payload})
    accuracies = CLOSER.gate.measure_accuracies(MODEL.deserialize(result.models[1].model_bytes))
    assert [accuracy > 0.95 for accuracy in accuracies] == [is_refitted, False, True]
    assert result.table.variants[0].error_rates == (wrong_count / 50, 0.18, 0.02)


@pytest.mark.parametrize(("error_rate", "expected"), [(0.4, 1), (0.9, 2)])
def test_one_box_leaves_a_variant_only_if_it_is_far_worse_there(error_rate, expected):
    record = TrainingRecord((100,) * 3, (5, int(100 * error_rate), 5), (1 / 3,) * 3, 50, 1, 1)
    record = replace(record, drift_scores=(0, 20, 0))
    payloads = {"box": encode_update(MODEL, record, 1e-3 * draw_vectors(0, 1)[0])}
    result = close_round(CLOSER, create_base({"error_rates": (0.05, 0.2, 0.05)}), payloads)
    assert result.counted["box"].variant == expected


@pytest.mark.parametrize(
    ("scores", "expected"),
    [((0, 20, 0), 1), ((0, 7, 0), 0), ((20, 20, 20), 2)],
    ids=["same_alarm", "weak_alarm", "wrong_labels"],
)
def test_an_unrelated_update_is_set_apart_only_if_its_alarm_is_unusual_too(scores, expected):
    payloads = create_updates("rain", 10, score=20) | create_updates("other", 1)
    payloads["other0"] = replace_record(payloads["other0"], drift_scores=scores)
    assert close_round(CLOSER, create_base(), payloads).counted["other0"].variant == expected


def test_boxes_that_meet_one_drift_in_turn_merge_their_private_variants():
    base, (first, *others) = create_base(), create_updates("rain", 3, score=20, scale=0.01).items()
    base = advance_version(base, close_round(CLOSER, base, dict([first])))
    member = create_updates("rain", 1, variant=1, scale=0)
    result = close_round(CLOSER, base, member | create_updates("crowd", 1, score=20))
    assert result.counted["crowd0"].variant == 2
    result = close_round(CLOSER, base, member | dict(others))
    [variant] = result.table.variants
    assert (variant.private_box_ids, variant.assigned_box_ids) == (None, {"rain1", "rain2"})
    # The models are averaged. Adding the updates to the variant would go further than any of them.
    before, after = (
        MODEL.flatten_parameters(weights) - MODEL.flatten_parameters(WEIGHTS)
        for weights in (base.weights[1], advance_version(base, result).weights[1])
    )
    layer = find_input_layer(MODEL)
    assert 0.5 < (after[layer] @ before[layer]) / (before[layer] @ before[layer]) < 1
