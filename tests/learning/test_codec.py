import contextlib

import msgspec
import numpy as np
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from mirabel.learning.exchange.deltas import apply_delta, encode_delta
from mirabel.learning.exchange.quantization import (
    QuantizedVector,
    dequantize_vector,
    quantize_vector,
)
from mirabel.learning.exchange.updates import (
    InvalidUpdateError,
    create_random_update,
    decode_update,
    get_update_bytes_max,
    inspect_update,
    scale_update,
)
from mirabel.learning.model.model import InvalidModelError, load_model
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.policy.policies import get_policy
from tests.support.learning import SMALL_SPEC, load_small_model

REFERENCE_SPEC = ModelSpec(SMALL_SPEC.tasks)


def measure_errors(model, vector, bits):
    """Return the relative error of each tensor."""
    error = dequantize_vector(model, quantize_vector(model, vector, bits)) - vector
    return {
        name: np.linalg.norm(error[part]) / np.linalg.norm(vector[part])
        for name, part in model.parameter_slices.items()
    }


@pytest.mark.parametrize("distribution", ["standard_normal", "laplace", "uniform"])
def test_two_default_rounds_fit_in_385_kb(distribution):
    model, codec = load_model(REFERENCE_SPEC), get_policy("dpp").codec
    generator = np.random.default_rng(0)
    vector = getattr(generator, distribution)(size=model.parameter_count).astype(np.float32)
    update = quantize_vector(model, vector, codec.update_bits)
    assert len(update.levels) + len(encode_delta(model, vector, codec.delta_bits)) < 192_500
    assert max(measure_errors(model, vector, 2.5).values()) < 0.5


def test_the_default_bits_keep_most_of_a_heavy_tailed_vector():
    model, codec = load_model(REFERENCE_SPEC), get_policy("dpp").codec
    # As in a real update, each element is the product of an input's and an output's factor.
    factors = np.random.default_rng(0).standard_normal((2, model.parameter_count), np.float32)
    for bits in (codec.update_bits, codec.delta_bits):
        assert max(measure_errors(model, factors.prod(axis=0), bits).values()) < 0.6


def test_small_tensors_keep_their_precision_at_the_fewest_bits():
    model = load_model(REFERENCE_SPEC)
    vector = np.random.default_rng(0).standard_normal(model.parameter_count, np.float32)
    assert 0.05 < measure_errors(model, vector, 1.5)["heads.weight"] < 0.15


def test_a_small_model_keeps_its_precision_at_the_fewest_bits():
    model = load_model(msgspec.structs.replace(SMALL_SPEC, input_shape=(28, 28)))
    vector = np.random.default_rng(0).standard_normal(model.parameter_count, np.float32)
    assert max(measure_errors(model, vector, 1.5).values()) < 0.02


def test_a_zero_delta_rebuilds_the_same_bytes():
    model = load_small_model()
    base = model.serialize_version(model.initialize_weights(0))
    delta = encode_delta(model, np.zeros(model.parameter_count, np.float32), 4)
    assert apply_delta(model, base, delta) == base
    with pytest.raises(InvalidModelError, match="invalid model delta"):
        apply_delta(model, base, delta[:-1])


@pytest.mark.parametrize("bits", [None, 2, 6])
def test_the_summary_has_the_norm_of_the_decoded_update(bits):
    model = load_small_model()
    payload = create_random_update(model, 0, bits)
    assert len(payload) <= get_update_bytes_max(model)
    record, delta = decode_update(model, payload)
    summary = inspect_update(model, payload)
    assert (summary.record, summary.norm) == (record, pytest.approx(np.linalg.norm(delta)))


@pytest.mark.parametrize("factor", [np.nan, np.inf, 1e30])
def test_an_update_that_is_not_finite_is_refused(factor):
    model = load_small_model()
    with pytest.raises(InvalidUpdateError, match="finite"):
        inspect_update(model, scale_update(model, create_random_update(model, 0), factor))


@pytest.mark.parametrize("bits", [None, 2])
@pytest.mark.parametrize("changes", [{"tasks": SMALL_SPEC.tasks[:2]}, {"input_shape": (6, 9)}])
def test_an_update_for_another_model_is_refused(bits, changes):
    other = load_model(msgspec.structs.replace(SMALL_SPEC, **changes))
    with pytest.raises(InvalidUpdateError, match="expected"):
        inspect_update(load_small_model(), create_random_update(other, 0, bits))


def test_levels_larger_than_the_model_are_refused_before_decompression():
    model = load_small_model()
    steps = (1.0,) * len(model.parameter_slices)
    with pytest.raises(ValueError, match="10000000 levels"):
        dequantize_vector(model, QuantizedVector(steps, zstandard.compress(bytes(10_000_000))))


@settings(max_examples=300, deadline=None)
@given(
    bits=st.sampled_from([None, 2]),
    offset=st.integers(0, 250),
    replacement=st.binary(max_size=8),
    length=st.none() | st.integers(0, 300),
)
def test_a_corrupt_update_is_refused_or_is_finite(bits, offset, replacement, length):
    model = load_small_model()
    payload = bytearray(create_random_update(model, 0, bits))
    payload[offset : offset + len(replacement)] = replacement
    with contextlib.suppress(InvalidUpdateError):
        inspect_update(model, payload[:length])
        assert length is None
        _, delta = decode_update(model, payload)
        assert delta.shape == (model.parameter_count,)
        assert np.isfinite(delta).all()
