"""An aggregator whose models list the updates that were summed, so a double count is visible."""

from collections import Counter, defaultdict
from random import Random

import msgspec

from mirabel.common.files import compute_digest
from mirabel.coordinator.protocol.aggregator import SumTerm
from mirabel.coordinator.protocol.records import Architecture
from mirabel.learning.aggregation.closing import (
    Contribution,
    NewModel,
    RoundPlan,
    RoundResult,
    TargetPlan,
)
from mirabel.learning.exchange.variants import STABLE, GateReference, Variant, VariantTable
from mirabel.learning.model.base_weights import ModelFiles
from mirabel.learning.model.quality import Assessment


class ListingAggregator:
    """It founds, trains, evicts and refuses variants at random.

    A summary is one byte, the inverse of its box's probability of an invitation.
    """

    def __init__(self, random, has_slow_gate=False):
        self.gate_duration_s = 10.0 * has_slow_gate
        self._random = random
        self._presummed = defaultdict(set)
        self.gate_data_digest = None

    def list_task_names(self, tasks):
        return ("task",)

    def load_gate_data(self, content):
        self.gate_data_digest = compute_digest(content)

    def count_gate_labels(self, known_tasks, content):
        return {"task": 1}

    def read_architecture(self, content):
        return Architecture()

    def split_model(self, content):
        return ModelFiles(content)

    def convert_model(self, base, content):
        return ModelFiles(content, b"base of " + content if content[0] % 2 else None), ""

    def measure_stable_model(self, base):
        return GateReference(self.gate_data_digest or "", (1.0,), (1.0,))

    def check_file_size(self, byte_count):
        pass

    def compare_model(self, base, files):
        return Assessment({}, {}, [])

    def plan_round(self, base, summaries):
        canaries = {item.variant for item in base.details.table.variants if item.canary_tag}
        numbers = sorted({STABLE, 1, 2} - canaries)
        targets = {}
        for box_id, summary in summaries.items():
            variant = self._random.choice(numbers)
            if self.gate_duration_s:  # a prepared step is reused only if the close plans it again
                variant = Random(f"{base.version} {box_id}").choice([STABLE, STABLE, *numbers])
            parent = variant if variant in base.models else STABLE
            targets.setdefault(variant, TargetPlan(parent, {})).coefficients[box_id] = summary[0]
        return RoundPlan(targets, {}, {})

    def sum_updates(self, architecture, items):
        return msgspec.json.encode([(compute_digest(item), scale) for item, scale in items])

    def presum_update(self, architecture, entry, payload):
        self._presummed[entry.round].add((entry.box_id, entry.digest))

    def release_presummed(self, round_number):
        self._presummed.pop(round_number, None)

    def reduce_terms(self, round_number, terms):
        """Count every presummed update once or twice, and return the terms that correct that."""
        presummed = {
            key: self._random.choice([1, 2]) for key in sorted(self._presummed[round_number])
        }
        residuals = Counter({(term.box_id, term.digest): term.coefficient for term in terms})
        residuals.subtract(presummed)
        partial_sum = msgspec.json.encode([(key[1], count) for key, count in presummed.items()])
        return partial_sum, [SumTerm(*key, count) for key, count in residuals.items() if count]

    def add_sums(self, architecture, partial_sums):
        return msgspec.json.encode(
            [term for item in partial_sums for term in msgspec.json.decode(item)]
        )

    def rehearse_round(self, base, plan, totals, interruption):
        pass

    def finish_round(self, base, plan, totals):
        variants = {item.variant: item for item in base.details.table.variants}
        models, counted, rejected = {}, {}, {}
        for variant, target in plan.targets.items():
            if self._random.random() < 0.05:
                rejected |= dict.fromkeys(target.coefficients, "validation_failed")
                continue
            content = self._create_model(base.models[target.parent], totals[variant])
            models[variant] = NewModel(content, None, target.parent)
            counted |= {
                key: Contribution(variant, item) for key, item in target.coefficients.items()
            }
            if variant not in base.models:
                version = base.version + 1
                variants[variant] = Variant(
                    variant=variant, created_version=version, trained_version=version
                )
        if not models:
            return RoundResult(
                base.details.table, "validation_failed" if rejected else "no_updates"
            )
        for variant in sorted(base.models.keys() - {STABLE, *models}):
            if self._random.random() < 0.3:
                del variants[variant]
        table = VariantTable(tuple(variants[number] for number in sorted(variants)))
        return RoundResult(table, None, models, counted, rejected)

    def _create_model(self, parent_model, total):
        counts = Counter()
        for digest, scale in msgspec.json.decode(total):
            counts[digest] += int(scale)
        digests = [*counts.elements(), *(f"minus {digest}" for digest in -counts)]
        # Real sums depend on their order, so two closers never compute the same bytes.
        noise = self._random.random()
        return msgspec.json.encode(
            {"base": compute_digest(parent_model), "sum": digests, "noise": noise}
        )
