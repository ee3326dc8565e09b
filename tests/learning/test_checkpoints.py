"""Which model a variant keeps as its checkpoint, who gets it, and when the variant returns."""

import numpy as np
import pytest

from mirabel.coordinator.protocol.publishing import add_canary, restore_table
from mirabel.learning.exchange.updates import replace_record
from tests.learning.test_closing import CLOSER, MODEL, create_base, create_updates
from tests.support.learning import advance_version, close_round, create_pointer

CHECKPOINT = 4


def create_round(numbers, wrong_count=100, outlier_index=None):
    """Box `i` trains model `numbers[i]`, or uploads nothing if that is `None`."""
    payloads = create_updates("box", len(numbers), scale=0.01)
    return {
        box_id: replace_record(
            payload,
            variant=number,
            example_counts=(10_000 if index == outlier_index else 1000,) * 3,
            wrong_counts=(wrong_count,) * 3,
            step_count=10_000,
        )
        for index, ((box_id, payload), number) in enumerate(
            zip(payloads.items(), numbers, strict=True)
        )
        if number is not None
    }


def run_round(base, *arguments, **options):
    result = close_round(CLOSER, base, create_round(*arguments, **options))
    return advance_version(base, result), result


def get_bytes(base, number):
    return MODEL.serialize(base.weights[number])


def list_offers(base, box_id):
    return [item.variant for item in create_pointer(base.table, base.version, box_id).variants]


@pytest.fixture
def start():
    return create_base({"task_indices": (0,)})


def test_checkpoint_is_offered_to_the_variants_boxes_except_the_outlier(start):
    base, _ = run_round(start, [1] * 4, outlier_index=0)
    assert get_bytes(base, CHECKPOINT) == get_bytes(start, 1) != get_bytes(base, 1)
    offers = [list_offers(base, box_id) for box_id in ("box0", "box1", "other")]
    assert offers == [[1], [1, CHECKPOINT], [1]]


@pytest.mark.parametrize(
    ("wrong_counts", "kept_index", "is_proposed"),
    [
        ((100, 90), 1, False),
        ((100, 110), 0, False),
        ((100, 110, 110, 110), 3, False),
        ((100, 110, 200), 0, True),
        ((100, 200, 200), 2, False),
    ],
    ids=["better", "worse", "too_old", "regressed", "proposal_refused"],
)
def test_the_best_recent_model_is_kept(start, wrong_counts, kept_index, is_proposed):
    bases = [start]
    for wrong_count in wrong_counts:
        bases.append(run_round(bases[-1], [1] * 3, wrong_count)[0])
    assert get_bytes(bases[-1], CHECKPOINT) == get_bytes(bases[kept_index], 1)
    variant, checkpoint = bases[-1].table.variants
    assert (checkpoint.contributor_count > variant.contributor_count) == is_proposed


def test_return_changes_the_variant_for_every_box_and_excludes_the_outlier(start):
    base, _ = run_round(start, [1] * 5, outlier_index=0)
    base, result = run_round(base, [1, 1, *[CHECKPOINT] * 3])
    assert result.rejected == dict.fromkeys(("box0", "box1"), "variant_restored")
    assert {item.variant for item in result.counted.values()} == {1}
    assert result.models[1].parent == CHECKPOINT
    for box_id, served, expected in (("box0", 1, 0), ("box2", CHECKPOINT, 1), ("unlabelled", 1, 1)):
        pointer = create_pointer(base.table, base.version, box_id)
        assert pointer.resolve_variant(served, base.version - 1) == expected
    assert run_round(base, [1] * 5)[1].rejected == {"box0": "unknown_variant"}


def test_return_of_two_boxes_takes_no_step(start):
    base, _ = run_round(start, [1] * 3)
    base, result = run_round(base, [1, CHECKPOINT, CHECKPOINT])
    assert (result.skip_reason, result.counted) == (None, {})
    assert get_bytes(base, 1) == get_bytes(start, 1)
    assert create_pointer(base.table, base.version, "box1").assigned_variant == 1


def test_one_box_forces_no_return_and_is_isolated_at_its_third_update(start):
    base, _ = run_round(start, [1] * 4)
    assert run_round(base, [CHECKPOINT])[1].skip_reason == "too_few_contributors"
    notes = []
    for _ in range(3):
        base, result = run_round(base, [CHECKPOINT, 1, 1, 1])
        assert result.models[1].parent == 1
        notes.append(result.rejected.get("box0") or result.counted["box0"].note)
    assert notes[0] == "too_few_contributors"
    assert notes[-1] == "isolated"


def test_rollback_links_no_checkpoint_to_the_variant_that_evicted_its_own():
    base = create_base(
        {"private_box_ids": frozenset({"box0", "box1"}), "task_indices": (0,)}, {}, {}
    )
    base = run_round(base, [1, 1])[0]._replace(serving_counts={CHECKPOINT: 2})
    old = advance_version(base, close_round(CLOSER, base, create_updates("rain", 3, score=20)))
    current, _ = run_round(old, [2] * 3)
    table = restore_table(old.table, current.table, current.version + 1)
    base, _ = run_round(old._replace(version=current.version + 1, table=table), [CHECKPOINT] * 2)
    assert list_offers(base, "other") == [1, 2, 3]
    assert get_bytes(base, 1) == get_bytes(old, 1) != get_bytes(old, CHECKPOINT)


def test_checkpoint_gives_way_before_an_unused_variant():
    start = create_base({"task_indices": (0,)}, {}, {"private_box_ids": frozenset({"parked"})})
    base, _ = run_round(start, [1] * 3)
    assert add_canary(base.table, "depot=north", base.version + 1)[0] == CHECKPOINT
    payloads = create_round([1] * 3) | create_updates("rain", 3, score=20)
    result = close_round(CLOSER, base, payloads)
    assert result.counted["rain0"].variant == CHECKPOINT
    assert [item.checkpoint for item in result.table.variants] == [None] * 4


@pytest.mark.parametrize("seed", range(6))
def test_no_history_of_choices_offers_a_box_a_small_step_of_others(seed):
    random, box_ids = np.random.default_rng(seed), [f"box{index}" for index in range(5)]
    base = create_base({"task_indices": (0,)})
    steps = {0: [], 1: []}  # by model: the contributors of each step in its weights
    copy_count = 0
    for _ in range(40):
        choices = [list_offers(base, box_id) for box_id in box_ids]
        favourite = random.choice([item.variant for item in base.table.variants])
        numbers = [
            int(favourite if favourite in item and random.random() < 0.6 else random.choice(item))
            for item in choices
        ]
        numbers = [number if random.random() < 0.8 else None for number in numbers]
        base, result = run_round(base, numbers, int(random.integers(100, 200)))
        changes = {number: steps[source] for number, source in result.copies.items()}
        for number, model in result.models.items():
            contributor_ids = {
                key for key, item in result.counted.items() if item.variant == number
            }
            changes[number] = [*steps[model.parent], contributor_ids]
        steps |= changes
        copy_count += len(result.copies)
        for box_id in box_ids:
            for number in list_offers(base, box_id):
                assert all(len(item) >= 3 or box_id in item for item in steps[number])
    assert copy_count
