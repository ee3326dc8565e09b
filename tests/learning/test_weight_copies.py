"""Copies of the weights in a box's model file."""

import numpy as np
import pytest

from mirabel.box.serving.sealed_files import map_sealed_copy
from mirabel.learning.model.model_files import decode_tensors, encode_tensors
from mirabel.learning.model.weight_copies import copy_weights


@pytest.fixture
def weights(tmp_path):
    generator = np.random.default_rng(0)
    shapes = {"small": (3,), "scalar": (), "first": (300, 301), "second": (2048, 4096)}
    tensors = {name: np.asarray(generator.random(shape), "f4") for name, shape in shapes.items()}
    (tmp_path / "model").write_bytes(encode_tensors(tensors))
    mapped = decode_tensors(map_sealed_copy(tmp_path / "model")[0])
    return mapped | {"transposed": mapped["first"].T, "unmapped": tensors["first"]}


def read_anonymous_bytes():
    with open("/proc/self/status") as file:  # noqa: PTH123
        return next(1024 * int(line.split()[1]) for line in file if line.startswith("RssAnon"))


def test_a_write_reaches_neither_the_original_nor_another_copy(weights):
    expected = {name: np.array(tensor) for name, tensor in weights.items()}
    written, other = copy_weights(weights, weights), copy_weights(weights, weights)
    for name in weights:
        written[name] += 1
    for name, tensor in expected.items():
        assert np.array_equal(written[name], tensor + 1)
        assert np.array_equal(weights[name], tensor)
        assert np.array_equal(other[name], tensor)


def test_copies_of_a_mapped_file_take_no_memory(weights):
    before = read_anonymous_bytes()
    copies = [copy_weights(weights, ["second"])["second"] for _ in range(8)]
    assert len({float(copy.sum()) for copy in copies}) == 1
    assert read_anonymous_bytes() - before < weights["second"].nbytes
