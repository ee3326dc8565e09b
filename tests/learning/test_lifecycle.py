"""The lifecycle's rules, over random sequences of rounds. No model is involved."""

import functools
from collections import Counter

import numpy as np
from hypothesis import settings, strategies
from hypothesis.stateful import RuleBasedStateMachine, rule
from msgspec.structs import replace

from mirabel.coordinator.protocol.publishing import add_canary
from mirabel.learning.exchange.sketches import SKETCH_BYTES, encode_sketch
from mirabel.learning.exchange.updates import TrainingRecord, UpdateSummary
from mirabel.learning.exchange.variants import (
    STABLE,
    VARIANT_COUNT_MAX,
    GateReference,
    VariantTable,
)
from mirabel.learning.variants.lifecycle import RoundUpdates, advance_variants, route_updates
from tests.support.learning import create_pointer
from tests.support.selection import REFERENCE, create_signature

BOX_IDS = [f"box-{index:02}" for index in range(18)]


@functools.cache
def create_sketch(drift):
    return encode_sketch(np.random.default_rng(drift).standard_normal(SKETCH_BYTES))


@functools.cache
def create_summary(variant, drift, score, is_signed):
    record = TrainingRecord((50,), (20,), (1.0,), 50, 1, variant, (score,))
    if is_signed:  # drift 4 has normal inputs
        record = replace(record, signature=create_signature(30 * drift))
    return UpdateSummary(record, 1.0, create_sketch(drift) if score or variant else b"")


class Lifecycle(RuleBasedStateMachine):
    is_signed = False

    def __init__(self):
        super().__init__()
        self.reference = GateReference("", (), (), input_reference=REFERENCE)
        self.table, self.version = VariantTable((), self.reference), 1
        # By model: the contributors of every step that is part of its weights.
        self.steps = {STABLE: []}

    @rule(
        groups=strategies.lists(
            strategies.tuples(
                strategies.integers(1, 4),  # its size
                strategies.integers(0, VARIANT_COUNT_MAX),  # the variant that it trained
                strategies.integers(0, 9),  # its drift
                strategies.sampled_from([20, 20, 8, 0]),  # its score
            ),
            max_size=9,
        ),
        zero_ids=strategies.sets(strategies.sampled_from(BOX_IDS), max_size=3),
        refused=strategies.sets(strategies.integers(0, VARIANT_COUNT_MAX), max_size=1),
    )
    def close_round(self, groups, zero_ids, refused):
        count = VARIANT_COUNT_MAX + 1
        items = [
            create_summary(variant % count, drift, score, self.is_signed)
            for size, variant, drift, score in groups
            for _ in range(size)
        ]
        summaries = dict(zip(BOX_IDS, items, strict=False))
        # The first boxes have waited long enough to continue a public variant in private.
        rejections = dict.fromkeys(BOX_IDS[:4], (self.version,) * 3)
        updates = RoundUpdates(summaries, summaries.keys() - zero_ids, False, {}, rejections)
        routes, rejected, _ = route_updates(self.table, self.version + 1, updates, can_fork=True)

        routed = [box_id for route in routes.values() for box_id in route.box_ids]
        assert Counter([*routed, *rejected]) == Counter(summaries.keys())
        for route in routes.values():
            if {summaries[key].record.variant for key in route.box_ids} != {route.parent}:
                assert len(set(route.box_ids) - zero_ids) >= 3  # they hide the private steps
        canaries = {item.variant for item in self.table.variants if item.canary_tag}
        assert canaries.isdisjoint({*routes, *(route.parent for route in routes.values())})
        used = {summary.record.variant for summary in summaries.values()}
        unused = set(range(1, count)) - {*routes, *canaries, *used}
        assert not (unused and "no_free_variant" in rejected.values())

        routes = {number: route for number, route in routes.items() if number not in refused}
        previous_numbers = {item.variant for item in self.table.variants}
        entries = [route.entry for route in routes.values() if route.entry]
        self.table = VariantTable(advance_variants(self.table.variants, entries), self.reference)
        self.version += 1
        numbers = {item.variant for item in self.table.variants}
        assert previous_numbers <= numbers <= set(range(1, count))
        self.steps |= {
            number: [*self.steps[route.parent], set(route.box_ids) - zero_ids]
            for number, route in routes.items()
        }
        for box_id in BOX_IDS:
            for number in create_pointer(self.table, self.version, box_id).models:
                for contributor_ids in self.steps[number]:
                    assert len(contributor_ids) not in (1, 2) or box_id in contributor_ids

    @rule(
        variant=strategies.integers(1, VARIANT_COUNT_MAX),
        sizes=strategies.lists(strategies.integers(1, 5), min_size=2, max_size=6),
        zero_ids=strategies.sets(strategies.sampled_from(BOX_IDS), max_size=3),
    )
    def split_variant_without_an_alarm(self, variant, sizes, zero_ids):
        groups = [(size, variant, drift, 0) for drift, size in enumerate(sizes)]
        self.close_round(groups, zero_ids, refused=())

    @rule()
    def publish_canary(self):
        self.version += 1
        _, self.table = add_canary(self.table, "depot=north", self.version)

    @rule()
    def restore_backup(self):
        self.version += 1_000_000


class SignedLifecycle(Lifecycle):
    is_signed = True

    @rule(sizes=strategies.lists(strategies.integers(1, 3), min_size=6, max_size=10))
    def found_many_variants(self, sizes):
        groups = [(size, STABLE, drift, 20) for drift, size in enumerate(sizes)]
        self.close_round(groups, set(), refused=())


TestLifecycle, TestSignedLifecycle = Lifecycle.TestCase, SignedLifecycle.TestCase
TestLifecycle.settings = TestSignedLifecycle.settings = settings(
    max_examples=40, stateful_step_count=12, deadline=None, derandomize=True
)
