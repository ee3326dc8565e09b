"""Faulty state that release 0.2.0 stored. See journal/bug-upgrade-keeps-faulty-state.md."""

import msgspec
import numpy as np

from mirabel.learning.aggregation.gate import ValidationGate
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.runtime import int8_calibration
from mirabel.learning.runtime.onnx_int8 import Calibration
from tests.learning.test_int8 import FRAMES, Convnet, load_model, measure_error
from tests.support.known_issues import mark_known_issue
from tests.support.learning import create_data, load_small_model, train_small_model


@mark_known_issue("an upgrade must leave an INT8 model's answers unchanged")
def test_int8_ranges_of_0_2_0_hold_in_light_that_their_calibration_lacked(monkeypatch):
    monkeypatch.setattr(int8_calibration, "_vary_lighting", lambda inputs: [inputs])
    model, weights = load_model(Convnet)
    candidate = next(model.backbone.generate_int8_candidates(weights, FRAMES // 10))
    calibration = msgspec.json.decode(candidate.ranges.tobytes(), type=Calibration)
    content = msgspec.json.encode(msgspec.structs.replace(calibration, format_version=1))
    assert measure_error(model, weights, np.frombuffer(content, np.uint8), FRAMES) < 0.04


@mark_known_issue("the stored indices are the same as those of a file that was read correctly")
def test_gate_whose_class_names_0_2_0_read_as_indices_measures_the_true_accuracy():
    model, data = load_small_model(), create_data(500, 1)
    data = data.select_rows(data.labels[0] < model.class_counts[0] - 1)
    misread = LabelledData(data.inputs, (data.labels[0] + 1, *data.labels[1:]))
    assert ValidationGate(model, misread).create_reference(train_small_model()).accuracies[0] > 0.9
