from pathlib import Path

import numpy as np
import pytest

import mirabel
from mirabel.learning.central import train_centrally
from mirabel.learning.examples import LabelledData
from mirabel.learning.settings import CentralSettings

torch = pytest.importorskip("torch")

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "fashion_mnist"
SETTINGS = CentralSettings(step_count=60, batch_size=16, learning_rate=0.01)


@pytest.fixture
def model(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    spec = mirabel.ModelSpec((mirabel.TaskSpec("half", 2),), factory="convnet:create_backbone")
    return mirabel.load_model(spec)


@pytest.fixture
def data():
    """The label says which half of the image is brighter."""
    images = np.random.default_rng(0).integers(128, size=(64, 28, 28), dtype=np.uint8)
    labels = np.arange(64) % 2
    images[labels == 0, :14] += 100
    images[labels == 1, 14:] += 100
    return LabelledData(images, (labels,))


def test_a_trained_module_serves_from_read_only_bytes(model, data):
    initial = model.initialize_weights(0)
    trained = train_centrally(model, initial, data, SETTINGS, 0, update_buffers=True)
    weights = model.deserialize(model.serialize(trained))
    probabilities = model.predict(weights, data.inputs, np.zeros(64, int)).probabilities
    assert probabilities.argmax(axis=1).tolist() == data.labels[0].tolist()
    single = model.predict(weights, data.inputs[:1], np.zeros(1, int)).probabilities
    np.testing.assert_allclose(single, probabilities[:1], atol=1e-5)


@pytest.mark.parametrize("update_buffers", [True, False])
def test_buffers_change_only_in_version_1(model, data, update_buffers):
    initial = model.initialize_weights(0)
    trained = train_centrally(model, initial, data, SETTINGS, 0, update_buffers)
    assert {"2.running_mean", "2.num_batches_tracked"} <= model.backbone.buffer_names
    for name in model.backbone.buffer_names:
        assert np.array_equal(trained[name], initial[name]) != update_buffers


def test_the_seed_determines_the_weights(model):
    first, again, other = (model.serialize(model.initialize_weights(seed)) for seed in (1, 1, 2))
    assert first == again != other
