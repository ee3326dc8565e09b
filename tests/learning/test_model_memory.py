"""The memory that a box needs for a model."""

import subprocess
import sys
import weakref

import numpy as np
import onnx
import pytest
import torch

import mirabel
from mirabel.box.sealed_files import map_sealed_copy
from mirabel.learning.fitting.certification import certify_model
from mirabel.learning.model.model import load_model
from mirabel.learning.model.model_files import decode_tensors, encode_tensors
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.model.weight_copies import copy_weights
from mirabel.learning.runtime.onnx_runtime import INPUT_NAME, OnnxSession

SPEC = ModelSpec((TaskSpec("doors", 2),), f"{__name__}:create_backbone", input_shape=(8,))


def create_backbone(spec):
    return mirabel.TorchBackbone(lambda: torch.nn.Linear(8, 4), spec)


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


def test_session_keeps_no_reference_to_its_tensors_and_never_reads_them_again():
    graph = onnx.parser.parse_model(
        """<ir_version: 8, opset_import: ["": 17]>
        add (float[1, 4096] x) => (float[1, 4096] y) { y = Add(x, offsets) }"""
    )
    graph.graph.input[0].name = graph.graph.node[0].input[0] = INPUT_NAME
    tensors = {"offsets": np.ones(4096, np.float32)}
    session, reference = OnnxSession(graph, tensors, 1), weakref.ref(tensors["offsets"])
    tensors.pop("offsets").fill(2)
    assert reference() is None
    assert session.compute_outputs(np.zeros((1, 4096), np.float32))[0].max() == 1


def test_a_box_serves_and_trains_a_certified_module_without_sympy(tmp_path):
    """Importing it takes 35 MB in each process. Only certification needs it."""
    model = load_model(SPEC)
    weights, _ = certify_model(model, model.initialize_weights(0))
    (tmp_path / "model").write_bytes(model.serialize(weights))
    script = f"""
import pathlib, sys
from {__name__} import SPEC, load_model, np
model = load_model(SPEC)
weights = model.deserialize(pathlib.Path(sys.argv[1]).read_bytes())
assert model.prepare(weights, 1).runtime == "onnxruntime"
features, backward = model.backbone.run_forward(weights, np.ones((2, 8), np.uint8), False)
assert backward(np.ones_like(features))
assert model.backbone.multiply_add_count == 8 * 4
assert "sympy" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script, tmp_path / "model"], check=True)
