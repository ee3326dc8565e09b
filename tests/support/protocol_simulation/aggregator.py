"""An aggregator whose model lists the updates that were summed, so a double count is visible."""

from collections import Counter, defaultdict

import msgspec

from mirabel.common.files import compute_digest
from mirabel.coordinator.protocol.messages import SumTerm
from mirabel.learning.aggregation import Candidate, RoundPlan, Skip


class ListingAggregator:
    task_names = ("task",)

    def __init__(self, random):
        self._random = random
        self._presummed = defaultdict(set)

    def plan_round(self, summaries):
        return RoundPlan(dict.fromkeys(summaries, (1.0,)), dict.fromkeys(summaries, 1.0), (1.0,))

    def sum_updates(self, items):
        return msgspec.json.encode(
            [(compute_digest(payload), scale) for payload, (scale,) in items]
        )

    def presum_update(self, entry, payload):
        self._presummed[entry.round].add((entry.box_id, entry.digest))

    def list_presummed(self, round_number):
        return tuple(box_id for box_id, _ in self._presummed[round_number])

    def reduce_terms(self, request):
        """Count every presummed update once or twice, and return the terms that correct that."""
        presummed = {
            key: self._random.choice([1, 2]) for key in sorted(self._presummed[request.round])
        }
        residuals = Counter((term.box_id, term.digest) for term in request.terms)
        residuals.subtract(presummed)
        partial_sum = msgspec.json.encode([(key[1], count) for key, count in presummed.items()])
        return partial_sum, [SumTerm(*key, (count,)) for key, count in residuals.items() if count]

    def add_sums(self, partial_sums):
        return msgspec.json.encode(
            [term for item in partial_sums for term in msgspec.json.decode(item)]
        )

    def finish_round(self, base_model, plan, total):
        if not plan.coefficients:
            return Skip("no_updates")
        if self._random.random() < 0.05:
            return Skip("validation_failed")
        counts = Counter()
        for digest, scale in msgspec.json.decode(total):
            counts[digest] += int(scale)
        digests = [*counts.elements(), *(f"minus {digest}" for digest in -counts)]
        # Real sums depend on their order, so two closers never compute the same bytes.
        model = {"base": compute_digest(base_model), "sum": digests, "noise": self._random.random()}
        return Candidate(msgspec.json.encode(model), None)
