"""The previous release's code loads, updates and serves the model files that this one writes."""

import pickle
import subprocess
import sys

import numpy as np

from mirabel.learning.exchange.deltas import apply_delta, encode_delta
from mirabel.learning.fitting.certification import certify_model
from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from tests.compatibility import backbones
from tests.compatibility.test_previous_boxes import extract_previous_release

SERVING_SCRIPT = """
import pickle, sys
import mirabel
from mirabel.learning.exchange.deltas import apply_delta

sys.path.append(sys.argv[1])
cases, inputs = pickle.load(sys.stdin.buffer)
tasks, results = (mirabel.TaskSpec("task", 2),), []
for factory, content, delta in cases:
    spec = mirabel.ModelSpec(tasks, f"backbones:{factory}", input_shape=(8, 8))
    model = mirabel.load_model(spec)
    content = apply_delta(model, content, delta)
    prepared = model.prepare(model.deserialize(content), 1)
    results.append((content, prepared.runtime, prepared.precision, prepared.predict_all(inputs)))
pickle.dump(results, sys.stdout.buffer)
"""


def test_previous_release_serves_a_certified_model_in_its_precision(tmp_path):
    inputs = np.random.default_rng(0).integers(256, size=(16, 8, 8), dtype=np.uint8)
    cases, expected = [], []
    for factory in ("create_backbone", "create_residual_backbone"):
        tasks = (TaskSpec("task", 2),)
        model = Model(ModelSpec(tasks, f"{backbones.__name__}:{factory}", input_shape=(8, 8)))
        weights, _ = certify_model(model, model.initialize_weights(0))
        ranges = next(model.backbone.generate_int8_candidates(weights, inputs)).ranges
        delta = encode_delta(model, np.full(model.parameter_count, 0.001, np.float32), 4)
        for precision, version in (("fp32", weights), ("int8", {**weights, INT8_RANGES: ranges})):
            cases.append((factory, model.serialize_version(version), delta))
            content = apply_delta(model, *cases[-1][1:])
            answers = model.prepare(model.deserialize(content), 1).predict_all(inputs)
            expected.append((content, "onnxruntime", precision, answers))
    output = subprocess.check_output(
        [sys.executable, "-c", SERVING_SCRIPT, backbones.__file__.removesuffix("backbones.py")],
        input=pickle.dumps((cases, inputs)),
        **extract_previous_release(tmp_path / "previous"),
    )
    for actual_result, expected_result in zip(pickle.loads(output), expected, strict=True):
        assert actual_result[:3] == expected_result[:3]
        np.testing.assert_allclose(actual_result[3], expected_result[3], atol=1e-5)
