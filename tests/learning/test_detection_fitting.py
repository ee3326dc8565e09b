"""What `fit` does with a detection task whose head or classes cannot be used."""

import msgspec
import numpy as np
import pytest

from mirabel.common.errors import InputError
from mirabel.learning.datasets.datasets import DatasetOptions, write_dataset
from mirabel.learning.fitting.acceptance import find_data_defects
from mirabel.learning.fitting.initial_model import ModelSources, read_model_inputs
from mirabel.learning.model.examples import LabelledData
from tests.support.detection import FACTORY, HEIGHT, SPEC, WIDTH, create_label, fit_model

LABELS = [create_label((2, 2, 12, 12, index, 1)) for index in (0, 1)]


def read_inputs(directory, shape, labels=None, **options):
    model, weights = fit_model()
    (weights_file := directory / "model").write_bytes(model.serialize(weights))
    if labels:
        columns = (np.arange(40) % 2, np.array(labels * 20, object))
        data = LabelledData(np.zeros((40, *shape), np.uint8), columns)
        options["dataset"] = directory / "data.npz"
        write_dataset(options["dataset"], msgspec.structs.replace(SPEC, input_shape=shape), data)
    options["dataset_options"] = DatasetOptions(image_shape=shape)
    return read_model_inputs(ModelSources(weights_file=weights_file, factory=FACTORY, **options))


@pytest.mark.parametrize("shape", [(48, 64, 3), (WIDTH, HEIGHT, 3)])
def test_another_image_size_needs_a_new_detection_head(tmp_path, shape):
    with pytest.raises(InputError, match="objects was fitted for another --image-size"):
        read_inputs(tmp_path, shape)
    inputs = read_inputs(tmp_path, shape, LABELS)
    assert inputs.model.spec.feature_map.shape[:2] == (shape[0] // 4, shape[1] // 4)
    assert inputs.heads_by_task.keys() == {"light"}
    previous, weights = inputs.previous
    assert previous.predict(weights, inputs.data.inputs[:1], np.array([1])).probabilities.any()


def test_class_that_has_only_crowds_needs_force(tmp_path):
    labels = [LABELS[0], create_label((2, 2, 12, 12, 1, 0))]
    inputs = read_inputs(tmp_path, SPEC.input_shape, labels, refits_heads=True)
    assert "objects would never detect 'person'" in next(find_data_defects(inputs))
