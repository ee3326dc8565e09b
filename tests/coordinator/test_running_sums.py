"""The shortcut through running sums must equal the plain weighted sum, whatever the round holds."""

from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from mirabel.common.files import compute_digest
from mirabel.coordinator.aggregation.fleet_aggregator import ModelAggregator
from mirabel.coordinator.aggregation.running_sums import RunningSums
from mirabel.coordinator.protocol.aggregator import RoundBase, SumTerm
from mirabel.coordinator.protocol.messages import UploadEntry
from mirabel.coordinator.protocol.records import Architecture, VersionDetails
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.exchange.variants import Variant, VariantTable
from mirabel.learning.model.model import load_model
from mirabel.learning.model.scales import STATISTIC_LIMITS
from mirabel.wire.fleet import FleetSettings
from tests.support.anchored_fleets import create_anchored_model
from tests.support.clusters import SMALL_SPEC

BOX_COUNT = 60


def create_aggregator(directory, policy):
    model, model_file = load_model(SMALL_SPEC), directory / "model"
    model_file.write_bytes(model.serialize(model.initialize_weights(1)))
    fleet = FleetSettings(fleet_id="test", model=SMALL_SPEC, policy=policy)
    return ModelAggregator(
        SimpleNamespace(fleet=fleet, initial_model_file=model_file, validation_file=None)
    )


def create_update(random, scale=1.0, count_factor=1, variant=0):
    model = load_model(SMALL_SPEC)
    counts = random.integers(20, 400, 2) * (random.random(2) < 0.9) * count_factor
    wrong_counts = (counts * random.random(2) / 2).astype(int)
    step_count = int(random.integers(5, 60)) * count_factor
    record = TrainingRecord(
        counts.tolist(), wrong_counts.tolist(), (0.7, 0.3), step_count, 1, variant
    )
    delta = random.standard_normal(model.parameter_count) * 1e-3 * random.uniform(0.7, 1.4) * scale
    return encode_update(model, record, delta.astype(np.float32), random.choice([None, 3.0]))


def count_reads(aggregator, payloads, presummed_ids, requested_ids, round_number=1):
    """Check the sum of `requested_ids`, and return how many updates had to be read for it."""
    summaries = {
        key: aggregator.summarize_update(Architecture(), item) for key, item in payloads.items()
    }
    digests = {key: compute_digest(item) for key, item in payloads.items()}
    for key in presummed_ids:
        entry = UploadEntry(round_number, key, digests[key], len(payloads[key]), summaries[key])
        aggregator.presum_update(Architecture(), entry, payloads[key])
    table = VariantTable((Variant(variant=1, created_version=1, trained_version=1),))
    base = RoundBase(1, VersionDetails(table), dict.fromkeys((0, 1), aggregator.initial_model))

    def sum_terms(terms):
        items = ((payloads[term.box_id], term.coefficient) for term in terms)
        return aggregator.sum_updates(Architecture(), items)

    read_count = 0
    for coefficients in aggregator.plan_round(base, summaries).list_sums().values():
        terms = [
            SumTerm(key, digests[key], value)
            for key, value in coefficients.items()
            if key in requested_ids
        ]
        partial_sum, remaining = aggregator.reduce_terms(round_number, terms) or (
            sum_terms([]),
            terms,
        )
        expected = np.frombuffer(sum_terms(terms), np.float32)
        actual = np.frombuffer(
            aggregator.add_sums(Architecture(), [partial_sum, sum_terms(remaining)]), np.float32
        )
        assert np.abs(actual - expected).max() <= 1e-4 * np.abs(expected).max()
        read_count += len(remaining)
    return read_count


def create_payloads(seed, **first_box_options):
    random = np.random.default_rng(seed)
    options = [first_box_options] + [{}] * (BOX_COUNT - 1)
    return {f"box-{index}": create_update(random, **item) for index, item in enumerate(options)}


@pytest.mark.parametrize("policy", ["dpp", "lazy-fedavg"])
def test_an_ordinary_round_reads_nothing_even_after_duplicates(tmp_path, policy):
    payloads = create_payloads(1)
    box_ids = list(payloads)
    assert count_reads(create_aggregator(tmp_path, policy), payloads, box_ids * 2, box_ids) == 0


def test_a_new_round_starts_from_empty_sums(tmp_path):
    aggregator = create_aggregator(tmp_path, "dpp")
    for round_number in (1, 2):
        payloads = create_payloads(round_number)
        assert count_reads(aggregator, payloads, payloads, payloads, round_number) == 0


def test_only_the_difference_between_presummed_and_requested_is_read(tmp_path):
    payloads = create_payloads(2)
    box_ids = list(payloads)
    assert count_reads(create_aggregator(tmp_path, "dpp"), payloads, box_ids[4:], box_ids[:-3]) == 7


@pytest.mark.parametrize("options", [{"scale": 30.0}, {"count_factor": 500}])
def test_a_clipped_update_is_corrected_from_its_own_bytes(tmp_path, options):
    payloads = create_payloads(3, **options)
    assert count_reads(create_aggregator(tmp_path, "dpp"), payloads, payloads, payloads) == 1


@pytest.mark.parametrize("scale", [1e6, 1e18])
def test_a_huge_update_does_not_drown_the_others_in_rounding_error(tmp_path, scale):
    payloads = create_payloads(4, scale=scale)
    assert (
        count_reads(create_aggregator(tmp_path, "dpp"), payloads, payloads, payloads) == BOX_COUNT
    )


def test_an_update_of_only_statistics_does_not_drown_the_others_in_rounding_error(tmp_path):
    model, weights = create_anchored_model(0)
    (tmp_path / "model").write_bytes(model.serialize(weights))
    fleet = FleetSettings(fleet_id="test", model=model.spec)
    aggregator = ModelAggregator(
        SimpleNamespace(fleet=fleet, initial_model_file=tmp_path / "model", validation_file=None)
    )
    architecture, payloads = Architecture(None, model.anchoring), {}
    deltas = np.random.default_rng(0).normal(0, 0.01, (11, model.parameter_count)).astype("f4")
    for name in model.parameter_slices.keys() - STATISTIC_LIMITS.keys():
        deltas[0, model.parameter_slices[name]] = 0
    for index, delta in enumerate(deltas):
        record = TrainingRecord((100 if index else 2**40,), (10,), (1.0,), 10)
        payloads[key := f"box-{index}"] = payload = encode_update(model, record, delta)
        summary = aggregator.summarize_update(architecture, payload)
        entry = UploadEntry(1, key, compute_digest(payload), len(payload), summary)
        aggregator.presum_update(architecture, entry, payload)
    terms = [SumTerm(key, compute_digest(item), 1.0) for key, item in payloads.items()]
    zeros = aggregator.sum_updates(architecture, [])
    partial_sum, remaining = aggregator.reduce_terms(1, terms) or (zeros, terms)
    items = [(payloads[term.box_id], term.coefficient) for term in remaining]
    sums = [partial_sum, aggregator.sum_updates(architecture, items)]
    total = np.frombuffer(aggregator.add_sums(architecture, sums), np.float32)
    np.testing.assert_allclose(total, deltas.sum(axis=0), atol=1e-5)


def test_each_shard_of_a_large_variant_has_a_sum_of_its_own(tmp_path):
    random = np.random.default_rng(5)
    payloads = {f"box-{index}": create_update(random, variant=index % 2) for index in range(90)}
    assert count_reads(create_aggregator(tmp_path, "dpp"), payloads, payloads, payloads) == 0


def test_reduction_during_concurrent_additions_has_each_update_once():
    def add_update(index):
        delta = np.zeros(300_000, np.float32)
        delta[index] = 1
        sums.add_update(1, index % 7, (str(index), ""), delta, 1.0, (1.0, 0.0))

    sums, coefficients = RunningSums(), {(str(index), ""): 2.0 for index in range(400)}
    with ThreadPoolExecutor(6) as executor:
        futures = [executor.submit(add_update, index // 2) for index in range(800)]
        for future in [*futures[50::50], futures[-1]]:
            future.result()
            total, remaining = sums.reduce_terms(1, coefficients)
            total[[int(box_id) for box_id, _ in remaining]] += list(remaining.values())
            assert (total[:400] == 2).all()
    assert sums.reduce_terms(1, coefficients).coefficients == {}
