"""An aggregator whose model lists the updates that were summed, so a double count is visible."""

import msgspec

from mirabel.common.files import compute_digest
from mirabel.learning.aggregation import Candidate, RoundPlan, Skip


class ListingAggregator:
    task_names = ("task",)

    def __init__(self, random):
        self._random = random

    def plan_round(self, summaries):
        return RoundPlan(dict.fromkeys(summaries, (1.0,)), dict.fromkeys(summaries, 1.0), (1.0,))

    def sum_updates(self, items):
        return msgspec.json.encode([compute_digest(payload) for payload, _ in items])

    def add_sums(self, partial_sums):
        return msgspec.json.encode(
            [digest for item in partial_sums for digest in msgspec.json.decode(item)]
        )

    def finish_round(self, base_model, plan, total):
        if not plan.coefficients:
            return Skip("no_updates")
        if self._random.random() < 0.05:
            return Skip("validation_failed")
        digests = msgspec.json.decode(total)
        # Real sums depend on their order, so two closers never compute the same bytes.
        model = {"base": compute_digest(base_model), "sum": digests, "noise": self._random.random()}
        return Candidate(msgspec.json.encode(model), None)
