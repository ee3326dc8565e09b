"""With the INT8 ranges of release 0.4.0, attention keeps that release's features."""

import json

import numpy as np

from mirabel.learning.model.backbone import INT8_RANGES
from tests.compatibility.attention_ranges import FIXTURE_FILE, create_case


def test_upgrade_changes_int8_attention_by_far_less_than_its_own_rounding():
    (backbone, weights, inputs), fixture = create_case(), json.loads(FIXTURE_FILE.read_text())
    ranges = np.frombuffer(fixture["ranges"].encode(), np.uint8)
    prepared = backbone.prepare(weights | {INT8_RANGES: ranges}, 1)
    assert prepared.precision == "int8"
    expected = np.array(fixture["features"])
    rounding_error = np.linalg.norm(backbone.compute_features(weights, inputs) - expected)
    assert np.linalg.norm(prepared.compute_features(inputs) - expected) < 0.2 * rounding_error
