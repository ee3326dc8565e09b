"""A close with several models: which variants it founds and evicts, and who may see them."""

import functools

import msgspec
import numpy as np
import pytest

from mirabel.coordinator.protocol.publishing import add_canary, restore_table
from mirabel.learning.aggregation import closing
from mirabel.learning.aggregation.closing import BaseVersion, RoundCloser
from mirabel.learning.aggregation.head_refitting import compute_head_corrections
from mirabel.learning.exchange.sketches import (
    SKETCH_BYTES,
    decode_sketches,
    encode_sketch,
)
from mirabel.learning.exchange.updates import (
    TrainingRecord,
    decode_update,
    encode_update,
    inspect_update,
    replace_record,
)
from mirabel.learning.exchange.variants import VARIANT_COUNT_MAX, Variant, VariantTable
from mirabel.learning.model.spec import TaskSpec
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.variants.grouping import cluster_sketches
from mirabel.learning.variants.lifecycle import ASSIGNED_BOX_COUNT_MAX, record_rejections
from tests.support.learning import (
    advance_version,
    close_round,
    create_data,
    create_pointer,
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


def create_full_base(*variants, serving_counts=()):
    """As `create_base`, and 50 boxes serve each of the remaining numbers."""
    numbers = range(len(variants) + 1, VARIANT_COUNT_MAX + 1)
    counts = dict.fromkeys(numbers, 50) | dict(serving_counts)
    return create_base(*variants, *[{}] * len(numbers))._replace(serving_counts=counts)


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
        rows / np.linalg.norm(rows, axis=1, keepdims=True), np.arange(len(rows))
    )
    expected = np.split(np.arange(len(rows)), np.cumsum(sizes)[:-1])
    assert sorted(map(list, clusters)) == list(map(list, expected))


@pytest.mark.parametrize(
    ("between", "within", "count", "cluster_count"),
    [
        (0.3, 0.38, 20, 1),
        (0.5, 0.75, 20, 2),
        (0, 0.02, 200, 1),
        (0.11, 0.19, 20, 1),
    ],
)
def test_groups_are_split_only_if_they_differ_clearly(between, within, count, cluster_count):
    cosine = (within - between) / (1 - between)
    parts = [draw_vectors(seed, count, cosine, SKETCH_BYTES) for seed in (1, 2)]
    rows = (1 - between) ** 0.5 * np.concatenate(parts)
    rows += between**0.5 * draw_vectors(3, 1, 1, SKETCH_BYTES)
    rows /= np.linalg.norm(rows, axis=1, keepdims=True)
    assert len(cluster_sketches(rows, np.arange(len(rows)))) == cluster_count


def test_class_mixes_do_not_split_one_drift():
    mixes = np.random.default_rng(0).dirichlet([1] * 10, 40)
    rows = (mixes - 0.08) @ draw_vectors(1, 10, 0, SKETCH_BYTES)
    rows /= np.linalg.norm(rows, axis=1, keepdims=True)
    assert len(cluster_sketches(rows, np.arange(len(rows)))) == 1


def test_sampling_noise_rarely_splits_four_boxes():
    rows = draw_vectors(1, 400, 0.03, SKETCH_BYTES)
    rows /= np.linalg.norm(rows, axis=1, keepdims=True)
    assert sum(len(cluster_sketches(part, np.arange(4))) > 1 for part in np.split(rows, 100)) <= 3


def test_each_drift_founds_a_variant_and_stays_out_of_the_stable_model():
    quiet, base = create_updates("quiet", 5), create_base()
    drifted = create_updates("rain", 6, score=20) | create_updates("crowd", 4, score=20)
    result = close_round(CLOSER, base, quiet | drifted)
    assert {item.note for item in result.counted.values()} == {None}
    assert result.models[0] == close_round(CLOSER, base, quiet).models[0]
    assert [(item.task_indices, item.contributor_count) for item in result.table.variants] == [
        ((1,), 6),
        ((1,), 4),
    ]
    for box_id, expected in (("quiet0", 0), ("rain0", 1), ("crowd0", 2)):
        offer = create_pointer(result.table, 10, box_id)
        assert len(offer.variants) == 2
        assert offer.resolve_variant(0, 9) == result.counted[box_id].variant == expected
        assert offer.resolve_variant(0, 10) == 0  # a founder may leave within the version
    later = close_round(CLOSER, advance_version(base, result), quiet)
    assert (later.models.keys(), len(later.table.variants)) == ({0}, 2)
    assert create_pointer(later.table, 11, "rain0").assigned_variant is None


def test_one_weak_alarm_founds_nothing():
    base = create_base()._replace(shares_small_steps=True)
    result = close_round(CLOSER, base, create_updates("unsure", 1, score=8))
    assert (result.table.variants, result.counted["unsure0"].variant) == ((), 0)


def test_nothing_is_forked_while_variants_are_off():
    payloads = create_updates("rain", 6, score=20)
    closer = RoundCloser(MODEL, get_policy("dpp", {"variants.enabled": False}), None)
    assert close_round(closer, create_base(), payloads).models.keys() == {0}


def test_a_variant_of_two_boxes_goes_only_to_them():
    base = create_base()
    result = close_round(CLOSER, base, create_updates("pair", 2, score=20))
    assert {item.note for item in result.counted.values()} == {"isolated"}
    assert create_pointer(result.table, 10, "pair1").assigned_variant == 1
    assert create_pointer(result.table, 10, "other").variants == ()
    result = close_round(CLOSER, advance_version(base, result), create_updates("other", 1, 1))
    assert result.rejected == {"other0": "unknown_variant"}


def test_the_longest_unused_variant_is_evicted_but_never_a_canary():
    canary = {"trained_version": 1, "canary_tag": "depot=north"}
    base = create_base(canary, {"trained_version": 5}, {"trained_version": 3}, {})
    result = close_round(CLOSER, base, create_updates("rain", 3, score=20))
    assert [item.created_version for item in result.table.variants] == [2, 2, 10, 2]
    offer = create_pointer(result.table, 10, "other")
    assert [item.variant for item in offer.variants] == [2, 3, 4]
    assert (offer.resolve_variant(2, 9), offer.resolve_variant(3, 9)) == (2, 0)


def create_members(counts):
    updates = (create_updates(f"member{key}-", n, key) for key, n in enumerate(counts, 1))
    return {box_id: payload for item in updates for box_id, payload in item.items()}


def test_with_every_number_in_use_only_a_larger_group_evicts():
    base, members = create_full_base({}, {}, {}, {}), create_members((7, 6, 5, 4))
    small = close_round(CLOSER, base, members | create_updates("rain", 4, score=20))
    assert small.rejected == {f"rain{index}": "no_free_variant" for index in range(4)}
    large = close_round(CLOSER, base, members | create_updates("rain", 5, score=20))
    assert large.rejected == {f"member4-{index}": "variant_evicted" for index in range(4)}
    leaving = close_round(CLOSER, base, members | create_updates("rain", 3, 1, score=20))
    assert (leaving.rejected, leaving.counted["rain0"].variant) == ({}, 1)


def test_a_variant_is_in_use_while_boxes_serve_it_even_if_they_upload_nothing():
    base = create_full_base({}, {}, {}, {}, serving_counts={1: 900, 2: 3, 3: 40, 4: 4})
    members = create_members((0, 1, 0, 0))
    small = close_round(CLOSER, base, members | create_updates("rain", 3, score=20))
    assert small.rejected["rain0"] == "no_free_variant"
    large = close_round(CLOSER, base, members | create_updates("rain", 4, score=20))
    assert large.counted["rain0"].variant == 2


def test_two_boxes_take_the_number_of_a_drift_that_has_ended():
    base = create_base({}, {}, {"private_box_ids": frozenset({"gone"})}, {"trained_version": 3})
    result = close_round(CLOSER, base, create_updates("pair", 2, score=20))
    assert (result.rejected, result.counted["pair0"].variant) == ({}, 3)


@pytest.mark.parametrize("first", [{}, {"canary_tag": "depot=north"}], ids=["plain", "canary"])
def test_a_round_with_more_drifts_than_numbers_is_decided(first):
    payloads = create_members((0, 1, 1, 1))
    for name in ("rain", "snow", "fog", "dusk", "dirt"):
        payloads |= create_updates(name, 3, score=20)
    result = close_round(CLOSER, create_full_base(first, {}, {}, {}), payloads)
    assert len(result.models) == 4 - len(first)
    assert set(result.rejected.values()) == {"no_free_variant", "variant_evicted"}


@pytest.mark.parametrize("variant", [0, 1])
@pytest.mark.parametrize("is_rejected", [False, True])
def test_a_step_of_two_boxes_reaches_no_third(variant, is_rejected):
    base = create_base({})._replace(shares_small_steps=not is_rejected)
    result = close_round(CLOSER, base, create_updates("pair", 2, variant))
    assert result.skip_reason == ("too_few_contributors" if is_rejected else None)


def test_updates_of_zeros_do_not_hide_a_contributor():
    payloads = create_updates("alone", 1) | create_updates("zeros", 5, scale=0)
    assert close_round(CLOSER, create_base(), payloads).skip_reason == "too_few_contributors"
    closer = RoundCloser(MODEL, get_policy("dpp", {"variants.shares_small_steps": True}), None)
    assert close_round(closer, create_base(), payloads).skip_reason is None


def test_updates_without_weight_do_not_hide_a_contributor():
    counts = {"example_counts": (0,) * 3, "wrong_counts": (0,) * 3}
    payloads = {k: replace_record(item, **counts) for k, item in create_updates("idle", 5).items()}
    result = close_round(CLOSER, create_base(), payloads | create_updates("alone", 1))
    assert result.skip_reason == "too_few_contributors"


def test_a_restore_keeps_the_variants_that_the_next_round_does_not_train():
    base = create_base({}, {"private_box_ids": frozenset({"alone"})})._replace(version=1_000_000)
    assert len(close_round(CLOSER, base, create_updates("quiet", 3)).table.variants) == 2


@pytest.mark.parametrize("function", ["weight_updates", "apply_step"])
def test_a_failure_in_one_step_rejects_only_its_updates(function, monkeypatch):
    original, errors = getattr(closing, function), [ValueError("failed")]

    def fail_once(*arguments):
        if errors:
            raise errors.pop()
        return original(*arguments)

    monkeypatch.setattr(closing, function, fail_once)
    payloads = create_updates("quiet", 3) | create_updates("rain", 3, 1)
    result = close_round(CLOSER, create_base({}), payloads)
    assert result.models.keys() == {1}
    assert result.rejected == {f"quiet{index}": "step_failed" for index in range(3)}


def test_a_table_that_release_0_2_0_stored_is_closed():
    reference = CLOSER.create_table(WEIGHTS).gate_reference
    fields = ("data_digest", "accuracies", "best_accuracies")
    variant = {"variant": 1, "created_version": 2, "trained_version": 9, "task_indices": [1]}
    stored = {"variants": [variant], "gate_reference": {k: getattr(reference, k) for k in fields}}
    base = create_base({})._replace(table=msgspec.convert(stored, VariantTable))
    result = close_round(CLOSER, base, create_updates("quiet", 3) | create_updates("rain", 3, 1))
    assert result.models.keys() == {0, 1}


def test_a_refused_stable_step_does_not_hold_back_a_variant():
    payloads = create_updates("bad", 4, scale=100) | create_updates("rain", 3, 1)
    result = close_round(CLOSER, create_base({}), payloads)
    assert result.models.keys() == {1}
    assert set(result.rejected.values()) == {"validation_failed"}
    assert result.table.gate_reference == CLOSER.create_table(WEIGHTS).gate_reference


@pytest.mark.parametrize(("score", "variant_count"), [(8, 0), (20, 1)])
def test_unrelated_updates_found_one_variant_and_only_if_certain(score, variant_count):
    payloads = {}
    for index in range(12):
        payloads |= create_updates(f"box{index}-", 1, score=score)
    assert len(close_round(CLOSER, create_base(), payloads).table.variants) == variant_count


def test_a_false_alarm_does_not_join_the_founders_of_a_variant():
    payloads = create_updates("rain", 8, score=8) | create_updates("false", 1, score=8)
    result = close_round(CLOSER, create_base(), payloads | create_updates("quiet", 3))
    assert [result.counted[key].variant for key in ("rain0", "false0")] == [1, 0]


@pytest.mark.parametrize(("factor", "is_harmless"), [(1, True), (0, False)])
def test_the_gate_says_whether_a_variant_harms_the_other_tasks(factor, is_harmless):
    base = create_base({"task_indices": (1,)})
    name = next(name for name in MODEL.tensor_types if WEIGHTS[name].ndim == 2)
    bias = WEIGHTS["heads.bias"].copy()
    bias[MODEL.head_slices[1].start] += 1e3  # the drifted task is not judged
    base.weights[1] = WEIGHTS | {name: factor * WEIGHTS[name], "heads.bias": bias}
    result = close_round(CLOSER, base, create_updates("rain", 3, 1, scale=0))
    assert create_pointer(result.table, 10, "other").variants[0].is_harmless == is_harmless
    assert result.rejected == {}  # constant features do not stop the refit


@pytest.mark.parametrize("pass_duration_s", [0.2, 0.6, 7.0])
def test_variants_run_only_the_rows_that_fit_in_their_budget(monkeypatch, pass_duration_s):
    def prepare_counted(*arguments):
        def compute_features(inputs):
            row_counts.append(len(inputs))
            return compute_original(inputs)

        prepared = prepare(*arguments)
        compute_original, prepared.compute_features = prepared.compute_features, compute_features
        return prepared

    closer, row_counts = RoundCloser(MODEL, get_policy("dpp"), create_data(300, 1)), []
    base = create_base({"task_indices": (1,)}, {"task_indices": (1,)})
    reference = closer.gate.create_reference(WEIGHTS)
    base = base._replace(table=msgspec.structs.replace(base.table, gate_reference=reference))
    closer.gate.pass_duration_s, prepare = pass_duration_s, type(MODEL).prepare
    closer.finish_round = functools.partial(closer.finish_round, variant_budget_s=1.0)
    monkeypatch.setattr(type(MODEL), "prepare", prepare_counted)
    result = close_round(closer, base, create_updates("rain", 3, 1) | create_updates("fog", 3, 2))
    assert 0.7 * 300 / pass_duration_s <= sum(row_counts) <= 300 / pass_duration_s + 4
    assert [item.is_harmless for item in result.table.variants] == [pass_duration_s < 0.4] * 2


@pytest.mark.parametrize(("pass_count_max", "expected_count"), [(1, 128), (0.1, 30), (0.001, 9)])
def test_a_slow_gate_draws_fewer_probes(pass_count_max, expected_count):
    assert len(CLOSER.gate.draw_probes(1, pass_count_max)) == expected_count


def test_a_variant_is_not_harmless_without_gate_data():
    closer = RoundCloser(MODEL, get_policy("dpp"), None)
    result = close_round(closer, create_base({"task_indices": (1,)}), create_updates("rain", 3, 1))
    assert not result.table.variants[0].is_harmless


@pytest.mark.parametrize(("count", "expected"), [(2, 1), (3, 2)])
def test_a_second_drift_among_a_variant_s_boxes_gets_its_own_without_an_alarm(count, expected):
    payloads = create_updates("left", 5, 1) | create_updates("right", count, 1)
    result = close_round(CLOSER, create_base({}), payloads)
    assert [item.variant for item in result.counted.values()] == [1] * 5 + [expected] * count


@pytest.mark.parametrize(("tasks", "is_refitted"), [((1,), True), ((0, 1), False)])
def test_a_variant_keeps_a_task_unless_its_boxes_show_a_drift_there(tasks, is_refitted):
    base = create_base({"task_indices": (1,)})
    base.weights[1] = WEIGHTS | {"heads.weight": -WEIGHTS["heads.weight"]}
    record = TrainingRecord((50,) * 3, (20, 9, 1), (0.6, 0.2, 0.2), 50, 1, 1, (), (), tasks)
    payload = encode_update(MODEL, record, np.zeros(MODEL.parameter_count, np.float32))
    result = close_round(CLOSER, base, {"box": payload})
    accuracies = CLOSER.gate.create_reference(
        MODEL.deserialize(result.models[1].model_bytes)
    ).accuracies
    assert [accuracy > 0.95 for accuracy in accuracies] == [is_refitted, False, True]
    assert result.table.variants[0].error_rates == (0.4, 0.18, 0.02)


@pytest.mark.parametrize("score", [0, 1])
def test_boxes_that_report_no_tasks_keep_those_of_their_variant(score):
    payloads = create_updates("left", 5, 1, score) | create_updates("right", 3, 1, score)
    result = close_round(CLOSER, create_base({"task_indices": (2,)}), payloads)
    assert [item.task_indices for item in result.table.variants[:2]] == [(2,), (2,)]


def test_a_variant_keeps_a_task_that_none_of_its_present_boxes_needs():
    payloads = create_updates("rain", 3, 1)
    payloads = {k: replace_record(item, variant_task_indices=(1,)) for k, item in payloads.items()}
    result = close_round(CLOSER, create_base({"task_indices": (1, 2)}), payloads)
    assert result.table.variants[0].task_indices == (1, 2)


def test_the_stable_model_is_not_split_without_an_alarm():
    payloads = create_updates("left", 5) | create_updates("right", 3)
    assert close_round(CLOSER, create_base(), payloads).table.variants == ()


def test_a_canary_s_tag_outranks_the_variant_that_the_box_founded():
    table = create_base({"assigned_box_ids": frozenset({"box"})}, {"canary_tag": "depot=a"}).table
    assert create_pointer(table, 9, "box", depot="a").assigned_variant == 2


def test_a_variant_is_for_the_tasks_on_which_many_of_its_founders_alarm():
    payloads = create_updates("rain", 6, score=20)
    for box_id, scores in (("rain0", (20, 20, 20)), ("rain1", (0, 20, 7)), ("rain2", (0, 20, 7))):
        payloads[box_id] = replace_record(payloads[box_id], drift_scores=scores)
    [variant] = close_round(CLOSER, create_base(), payloads).table.variants
    assert variant.task_indices == (1, 2)


def test_alarms_on_a_variant_found_another_for_its_boxes_earlier_tasks_too():
    payloads = create_updates("rain", 4, 1, score=8) | create_updates("zero", 1, 1, 20, scale=0)
    payloads = {k: replace_record(item, variant_task_indices=(2,)) for k, item in payloads.items()}
    result = close_round(CLOSER, create_base({"task_indices": (2,)}), payloads)
    assert result.table.variants[1].task_indices == (1, 2)
    assert [result.counted[key].variant for key in ("rain0", "zero0")] == [2, 1]


def test_an_update_of_zeros_founds_nothing():
    payloads = create_updates("zero", 1, score=20, scale=0)
    assert close_round(CLOSER, create_base(), payloads).table.variants == ()


def test_a_private_variant_goes_only_to_its_last_contributors():
    base = create_base({"private_box_ids": frozenset({"pair0", "pair1"})})
    result = close_round(CLOSER, base, create_updates("pair", 1, 1))
    assert [item.private_box_ids for item in result.table.variants] == [{"pair0"}]
    result = close_round(CLOSER, base, create_updates("pair", 1, 1, scale=0))
    assert result.table.variants[0].private_box_ids == {"pair0", "pair1"}


def test_the_stable_model_takes_a_fraction_of_the_step_that_a_variant_takes():
    base = create_base({"task_indices": (0, 1, 2)})
    lengths = []
    for variant in (0, 1):
        result = close_round(CLOSER, base, create_updates("box", 3, variant))
        weights = advance_version(base, result).weights[variant]
        step = MODEL.flatten_parameters(weights) - MODEL.flatten_parameters(WEIGHTS)
        lengths.append(np.linalg.norm(step))
    assert lengths[0] / lengths[1] == pytest.approx(0.25, abs=0.02)


def test_one_member_adds_no_task_to_a_variant_and_at_most_its_share_to_the_error_rate():
    payloads = create_updates("rain", 20, 1)
    payloads = {
        key: replace_record(item, wrong_counts=(0,) * 3, variant_task_indices=(2,))
        for key, item in payloads.items()
    }
    changes = {"drift_scores": (0, 7, 0), "wrong_counts": (5000, 0, 0)}
    payloads["rain0"] = replace_record(payloads["rain0"], **changes)
    (variant,) = close_round(CLOSER, create_base({"task_indices": (2,)}), payloads).table.variants
    assert (variant.task_indices, variant.error_rates) == ((2,), (0.05, 0, 0))


@pytest.mark.parametrize("tasks", [(0, 1, 2), (1,)])
def test_a_variant_whose_outputs_overflow_is_refused(tasks):
    base = create_base({"task_indices": tasks})
    base.weights[1] = {name: 1e15 * tensor for name, tensor in WEIGHTS.items()}
    result = close_round(CLOSER, base, create_updates("rain", 3, 1))
    assert result.skip_reason == "validation_failed: the outputs are not finite"


def test_the_gate_s_reference_starts_again_with_new_data_and_at_a_rollback():
    gate, zeros = CLOSER.gate, {name: 0 * tensor for name, tensor in WEIGHTS.items()}
    best = gate.create_reference(WEIGHTS, None)
    other_gate = RoundCloser(MODEL, get_policy("dpp"), create_data(300, 2)).gate
    assert other_gate.create_reference(zeros, best) == other_gate.create_reference(zeros, None)
    table = VariantTable(gate_reference=gate.check_accuracy(zeros, best, 0).reference)
    assert restore_table(table, table, 10).gate_reference == gate.create_reference(zeros, None)


def test_the_gate_s_reference_starts_again_with_a_new_task_that_has_no_rows():
    model = MODEL.replace_tasks((*MODEL.spec.tasks, TaskSpec("fourth", 2)))
    gate = RoundCloser(model, get_policy("dpp"), create_data(300, 1)).gate
    old = CLOSER.gate.create_reference(WEIGHTS)
    assert len(gate.create_reference(model.initialize_weights(0), old).outcomes) == 4


def test_the_refit_of_heads_runs_a_bounded_number_of_input_values(monkeypatch):
    value_count = 100 * np.prod(MODEL.spec.input_shape)
    monkeypatch.setattr("mirabel.learning.aggregation.gate._FEATURE_VALUE_COUNT_MAX", value_count)
    assert 50 <= len(CLOSER.gate.compute_features(WEIGHTS, [0])[0]) <= 100


def test_a_variant_offers_an_error_rate_only_once_boxes_have_served_it():
    base, rates = create_base(), []
    for payloads in (create_updates("rain", 3, score=20), create_updates("rain", 3, 1)):
        base = advance_version(base, close_round(CLOSER, base, payloads))
        rates.append(base.table.variants[0].error_rates)
    assert rates == [(), (0.18,) * 3]


def test_a_long_update_among_many_does_not_dominate_a_refused_step():
    payloads = create_updates("bad", 12, scale=100) | create_updates("long", 1, scale=250)
    summaries = {box_id: inspect_update(MODEL, item) for box_id, item in payloads.items()}
    assert CLOSER.plan_round(create_base(), summaries).targets[0].dominant_box_id is None


def test_a_new_variant_whose_step_is_refused_is_not_in_the_table():
    base = create_base({})
    base.weights[1] = {name: 1e15 * tensor for name, tensor in WEIGHTS.items()}
    payloads = create_updates("quiet", 3) | create_updates("rain", 3, 1, score=20)
    result = close_round(CLOSER, base, payloads)
    assert (result.models.keys(), result.table.variants) == ({0}, base.table.variants)
    assert set(result.rejected.values()) == {"validation_failed"}


def test_boxes_that_leave_an_evicted_variant_do_not_count_in_its_successor():
    payloads = create_members((0, 9, 9, 9)) | create_updates("snow", 5, score=20)
    payloads |= create_updates("rain", 3, 1, score=20)
    result = close_round(CLOSER, create_full_base({}, {}, {}, {}), payloads)
    assert (result.counted["snow0"].variant, result.rejected["rain0"]) == (1, "no_free_variant")


def test_a_task_without_gate_rows_has_no_accuracy_and_stops_no_variant():
    data = create_data(300, 1)
    data.labels[0][:] = -1
    payloads = create_updates("quiet", 3) | create_updates("rain", 3, score=20)
    result = close_round(RoundCloser(MODEL, get_policy("dpp"), data), create_base(), payloads)
    assert (result.models.keys(), result.gate_accuracies.keys()) == ({0, 1}, {"second", "third"})
    assert result.table.error_rates[0] is None
    closer = RoundCloser(MODEL, get_policy("dpp"), None)
    assert close_round(closer, create_base(), payloads).gate_accuracies is None


def test_the_table_has_the_accuracy_of_the_new_stable_model():
    table = CLOSER.create_table({name: 0 * tensor for name, tensor in WEIGHTS.items()})
    result = close_round(CLOSER, create_base()._replace(table=table), create_updates("quiet", 3))
    assert max(result.table.error_rates) < 0.03


def test_the_gate_names_a_tensor_that_is_not_finite():
    weights = WEIGHTS | {"heads.bias": np.nan * WEIGHTS["heads.bias"]}
    assert CLOSER.gate.check_finite(weights).defect == "tensor heads.bias is not finite"


def test_a_variant_counts_updates_with_and_without_drift_scores():
    payloads = create_updates("rain", 3, 1)
    payloads["rain0"] = replace_record(payloads["rain0"], drift_scores=())
    assert len(close_round(CLOSER, create_base({}), payloads).counted) == 3


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(("direction_count", "count_max"), [(1, 1), (24, 16)])
def test_identical_sketches_stay_together_in_at_most_16_clusters(direction_count, count_max):
    rows = np.eye(direction_count, dtype=np.float32).repeat(np.arange(direction_count) + 4, axis=0)
    assert len(cluster_sketches(rows, np.arange(len(rows)))) <= count_max


def test_a_step_that_raises_an_error_is_not_attributed_to_its_longest_update(monkeypatch):
    monkeypatch.setattr(closing, "apply_step", None)
    base = create_base()._replace(shares_small_steps=True)
    result = close_round(CLOSER, base, create_updates("box", 1))
    assert result.rejected == {"box0": "round_skipped"}


def test_the_refit_of_heads_does_not_depend_on_the_scale_of_the_features(monkeypatch):
    features, steps = CLOSER.gate.compute_features(WEIGHTS, [0])[0], []
    for scale in (1, 1e-3):
        monkeypatch.setattr(CLOSER.gate, "compute_features", lambda *_, s=scale: {0: s * features})
        stable = WEIGHTS | {"heads.weight": WEIGHTS["heads.weight"] / scale}
        damaged = stable | {"heads.weight": -stable["heads.weight"]}
        step = compute_head_corrections(MODEL, CLOSER.gate, stable, damaged, (1, 2))
        steps.append(scale * MODEL.view_parameters(step)["heads.weight"])
    np.testing.assert_allclose(*steps, atol=1e-3)


def replace_records(payloads, **changes):
    return {box_id: replace_record(item, **changes) for box_id, item in payloads.items()}


def test_a_variant_with_no_task_left_to_measure_is_not_harmless():
    base = create_base({"task_indices": (0, 1, 2)})
    assert not close_round(CLOSER, base, create_updates("rain", 3, 1)).table.variants[0].is_harmless


@pytest.mark.parametrize(("count", "expected"), [(1, (2,)), (2, (0, 2))])
def test_it_takes_two_boxes_to_add_a_task_to_a_shared_variant(count, expected):
    payloads = replace_records(create_updates("rain", 3, 1), variant_task_indices=(2,))
    payloads |= replace_records(create_updates("rain", count, 1), variant_task_indices=(0, 2))
    result = close_round(CLOSER, create_base({"task_indices": (2,)}), payloads)
    assert result.table.variants[0].task_indices == expected


@pytest.mark.parametrize("serving_count", [2, 3, 30])
def test_the_last_boxes_of_a_public_variant_continue_it_in_private_until_a_third_returns(
    serving_count,
):
    base, rejected_versions = create_base({"task_indices": (1,), "contributor_count": 3}), {}
    base = base._replace(serving_counts={1: serving_count}, rejected_versions=rejected_versions)
    for _ in range(3):  # an absence of three rounds splits nothing
        result = close_round(CLOSER, base, create_updates("pair", 2, 1))
        record_rejections(rejected_versions, base.version, result.rejected)
        assert result.skip_reason == "too_few_contributors"
    result = close_round(CLOSER, base, create_updates("pair", 2, 1))
    public, private = result.table.variants
    assert (result.models.keys(), result.models[2].parent) == ({2}, 1)
    assert (private.private_box_ids, private.task_indices) == ({"pair0", "pair1"}, (1,))
    # Otherwise they would return to it as the variant of more boxes.
    assert public.contributor_count < private.contributor_count
    payloads = create_updates("pair", 3, 1) | create_updates("pair", 2, 2)
    result = close_round(CLOSER, advance_version(base, result), payloads)
    assert [item.variant for item in result.counted.values()] == [1, 1, 1]
    assert (result.models[1].parent, result.table.variants[0].private_box_ids) == (1, None)
    assert create_pointer(result.table, 11, "pair0").resolve_variant(2, 10) == 1


def test_continuation_of_an_evicted_variant_does_not_join_its_successor():
    continuation = {"private_box_ids": frozenset({"last0"}), "origin": 1}
    payloads = create_updates("last", 1, 2) | create_updates("rain", 3, 1)
    assert (
        close_round(CLOSER, create_base({}, continuation), payloads).counted["last0"].variant == 2
    )


def test_second_box_that_returns_to_a_drift_alone_learns():
    base = create_base({}, {}, {}, {"private_box_ids": frozenset({"first"})})
    base = base._replace(serving_counts={1: 1, 4: 1})
    assert close_round(CLOSER, base, create_updates("second", 1, 1)).rejected == {}


@pytest.mark.parametrize(("second_name", "variant_count"), [("rain", 1), ("snow", 2)])
def test_four_boxes_with_one_drift_on_two_private_variants_share_a_step(second_name, variant_count):
    second = dict([*create_updates(second_name, 4, score=20).items()][2:])
    base = create_base()
    base = advance_version(base, close_round(CLOSER, base, create_updates("rain", 2, score=20)))
    base = advance_version(base, close_round(CLOSER, base, second))
    payloads = create_updates("rain", 2, 1) | replace_records(second, variant=2, drift_scores=())
    counted = close_round(CLOSER, base, payloads).counted
    assert len({item.variant for item in counted.values()}) == variant_count


def test_six_boxes_with_one_drift_and_different_class_mixes_form_one_group():
    class_vectors = draw_vectors(1, 5, 0, SKETCH_BYTES)
    for seed in range(50):
        rows = (np.random.default_rng(seed).dirichlet([1] * 5, 6) - 0.16) @ class_vectors
        rows /= np.linalg.norm(rows, axis=1, keepdims=True)
        assert len(cluster_sketches(rows, np.arange(len(rows)))) == 1


def test_the_table_names_a_bounded_number_of_founders():
    payloads = create_updates("rain", ASSIGNED_BOX_COUNT_MAX + 20, score=20)
    (variant,) = close_round(CLOSER, create_base(), payloads).table.variants
    assert len(variant.assigned_box_ids) == ASSIGNED_BOX_COUNT_MAX < variant.contributor_count


@pytest.mark.parametrize("count", [2, 3, 12, 60])
def test_an_update_of_usual_length_that_moves_the_answers_far_loses_its_weight(count):
    payloads = create_updates("rain", count, score=20)
    assert {x.note for x in close_round(CLOSER, create_base(), payloads).counted.values()} <= {
        None,
        "isolated",
    }
    record, delta = decode_update(MODEL, payloads["rain0"])
    crafted = delta / 2
    MODEL.view_parameters(crafted)["heads.weight"][:, 0] += np.linalg.norm(delta) / 4
    payloads["rain0"] = encode_update(MODEL, record, crafted)
    counted = close_round(CLOSER, create_base(), payloads).counted
    assert sum(item.weight for item in counted.values()) == pytest.approx(1)
    assert counted["rain0"].note == "influence_capped"


def test_the_last_box_of_a_variant_learns_after_a_commit_of_its_zero_update():
    counts = {"serving_counts": {0: 5, 1: 1}}
    base = create_base({"contributor_count": 3})._replace(**counts)
    payloads = create_updates("last", 1, 1, scale=0) | create_updates("stable", 5)
    base = advance_version(base, close_round(CLOSER, base, payloads))._replace(**counts)
    assert close_round(CLOSER, base, create_updates("last", 1, 1)).counted["last0"].variant == 2


def test_the_last_boxes_of_a_public_variant_do_not_take_its_number():
    base = create_full_base({}, serving_counts={1: 2})
    result = close_round(CLOSER, base, create_updates("pair", 2, 1))
    assert set(result.rejected.values()) == {"no_free_variant"}


@pytest.mark.parametrize("healthy_count", [1, 0])
def test_a_box_that_alarms_leaves_the_private_variant_to_the_other_box(healthy_count):
    base = create_base({"private_box_ids": frozenset({"healthy0", "faulty0"})})
    payloads = create_updates("healthy", healthy_count, 1) | create_updates("faulty", 1, 1, 20)
    result = close_round(CLOSER, base, payloads)
    assert result.counted["faulty0"].variant == 2
    shared, forked = result.table.variants
    assert (shared.is_visible("healthy0"), forked.private_box_ids) == (True, {"faulty0"})


def test_with_no_free_number_a_box_that_alarms_does_not_count_in_its_shared_variant():
    payloads = create_members((3, 3, 3, 3)) | create_updates("faulty", 1, 1, score=20)
    result = close_round(CLOSER, create_full_base({}, {}, {}, {}), payloads)
    assert result.rejected == {"faulty0": "no_free_variant"}


def test_a_canary_does_not_return_founders_to_a_variant_that_they_have_left():
    result = close_round(CLOSER, create_base(), create_updates("rain", 3, score=20))
    offer = create_pointer(add_canary(result.table, "depot=a", 11)[1], 11, "rain0")
    assert offer.resolve_variant(0, 10) == 0


def test_round_with_only_zero_updates_is_skipped():
    record = TrainingRecord((50,) * 3, (9,) * 3, (0.6, 0.2, 0.2), 0)
    payload = encode_update(MODEL, record, np.zeros(MODEL.parameter_count, np.float32))
    payloads = dict.fromkeys(("busy0", "busy1", "busy2"), payload)
    result = close_round(CLOSER, create_base({}), payloads)
    assert (result.skip_reason, result.models) == ("no_compute", {})
    assert result.rejected == dict.fromkeys(payloads, "round_skipped")
    others = create_updates("quiet", 3, 1)
    assert close_round(CLOSER, create_base({}), payloads | others).rejected == {}


def test_two_boxes_with_a_second_drift_count_beside_four_variants_in_use():
    payloads = create_members((3, 3, 3, 3)) | create_updates("snow", 2, 1, score=20)
    assert close_round(CLOSER, create_base({}, {}, {}, {}), payloads).rejected == {}


def test_zero_update_changes_no_private_variant_that_an_absent_box_still_gets():
    base = create_base({"private_box_ids": frozenset({"pair0", "pair1"}), "task_indices": (1,)})
    base.weights[1] = WEIGHTS | {"heads.weight": -WEIGHTS["heads.weight"]}
    result = close_round(CLOSER, base, create_updates("pair", 1, 1, scale=0))
    assert result.models[1].model_bytes == MODEL.serialize_version(base.weights[1])


@pytest.mark.parametrize("has_zero_update", [True, False])
def test_box_without_a_step_keeps_its_private_variant_and_gets_no_step_of_the_other(
    has_zero_update,
):
    base = create_base({"private_box_ids": frozenset({"busy0", "idle0"})})
    payloads = create_updates("idle", 1, 1) | create_updates(
        "busy", int(has_zero_update), 1, scale=0
    )
    base = advance_version(
        base, close_round(CLOSER, base._replace(serving_counts={1: 2}), payloads)
    )
    busy, idle = (create_pointer(base.table, 10, key) for key in ("busy0", "idle0"))
    assert (busy.models.keys(), busy.resolve_variant(1, 9), idle.resolve_variant(1, 9)) == (
        {0, 1},
        1,
        2,
    )
    parameters = [MODEL.flatten_parameters(base.weights[number]) for number in range(3)]
    assert [np.array_equal(parameters[0], item) for item in parameters[1:]] == [True, False]
