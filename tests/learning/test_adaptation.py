import msgspec
import numpy as np
import pytest

from mirabel.common.errors import InputError
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import TaskSpec
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.training.adaptation import HeadAdapter
from mirabel.learning.training.central import train_centrally
from mirabel.scheduling.costs import ComputeCosts
from tests.support.learning import SMALL_SPEC, create_data, load_small_model, serve_examples

MODEL = load_small_model()
EQUAL_MIX = (0.25, 0.25, 0.25, 0.25)
SKEWED_MIX = (0.7, 0.1, 0.1, 0.1)


def create_noisy_data(row_count, seed, mix):
    """The noise makes 45% of the answers wrong, so the class mix matters."""
    generator = np.random.default_rng(seed)
    data = create_data(4 * row_count, seed)
    probabilities = np.take(mix, data.labels[0])
    data = data.select_rows(
        generator.choice(len(data), row_count, p=probabilities / probabilities.sum())
    )
    inputs = (data.inputs - 128.0) / 3 + generator.normal(128, 36, data.inputs.shape)
    return LabelledData(inputs.clip(0, 255).astype(np.uint8), data.labels)


def train_weights(mix):
    data, settings = (
        create_noisy_data(6000, 0, mix),
        CentralSettings(step_count=400, learning_rate=0.003),
    )
    return train_centrally(MODEL, MODEL.initialize_weights(0), data, settings, 0)


def adapt_heads(adapter, examples):
    """Return the last heads, and the units that they cost. Labels arrive at 2 a second."""
    heads, units = None, 0.0
    for start in range(0, len(examples), 8):
        adapter.add_examples(examples.select_rows(slice(start, start + 8)))
        while step := adapter.plan_step(start / 2):
            adapter.run_step(step)
            heads, units = adapter.take_heads() or heads, units + step.units
    return heads, units


def create_adapter(weights, model=MODEL):
    adapter = HeadAdapter(model, ComputeCosts())
    adapter.start_model(weights, 1, 0)
    return adapter


def measure_gain(weights, heads, data, model=MODEL):
    tasks = np.zeros(len(data), int)

    def measure_error(tensors):
        answers = model.decide_labels(model.predict(tensors, data.inputs, tasks)[1], tasks)
        return model.find_wrong(answers, data.labels[0], tasks).mean()

    return measure_error(weights) - measure_error(weights | heads.get_tensors())


@pytest.mark.parametrize(
    ("training_mix", "box_mixes", "gain_min"),
    [
        (EQUAL_MIX, [SKEWED_MIX], 0.1),
        (EQUAL_MIX, [SKEWED_MIX[::-1], SKEWED_MIX], 0.1),
        (EQUAL_MIX, [EQUAL_MIX], -0.03),
        # The model already assumes this mix.
        (SKEWED_MIX, [SKEWED_MIX], -0.015),
    ],
    ids=["skewed", "moving", "equal", "known"],
)
def test_adaptation_follows_the_class_mix(training_mix, box_mixes, gain_min):
    weights = train_weights(training_mix)
    adapter = create_adapter(weights)
    for seed, mix in enumerate(box_mixes, 1):
        examples = serve_examples(MODEL, weights, create_noisy_data(300, seed, mix), 0)
        heads, _ = adapt_heads(adapter, examples)
    assert measure_gain(weights, heads, create_noisy_data(4000, 9, box_mixes[-1])) > gain_min


@pytest.mark.parametrize("kind", ["classification", "multi_label", "count"])
def test_the_residual_head_fits_every_kind_of_task_despite_a_frame_that_overflows(kind):
    task = TaskSpec("first", {"classification": 4, "multi_label": 2, "count": 1}[kind], kind=kind)
    model = load_model(msgspec.structs.replace(SMALL_SPEC, tasks=(task,), input_datatype="FP32"))
    weights = model.initialize_weights(0)
    data = create_data(1500, 0)
    data = LabelledData(data.inputs / np.float32(36) - 3.5, data.labels[:1])
    examples = serve_examples(model, weights, data.select_rows(np.arange(500)), 0)
    examples.inputs[[3, 100]] = np.float32([3e38, -9999])[:, None, None]
    heads, _ = adapt_heads(create_adapter(weights, model), examples)
    assert measure_gain(weights, heads, data.select_rows(slice(500, None)), model) > 0.15


def test_a_new_model_keeps_the_class_counts_and_loses_the_residual():
    weights = MODEL.initialize_weights(0)
    adapter = create_adapter(weights)
    assert adapter.take_heads() is None
    adapt_heads(adapter, serve_examples(MODEL, weights, create_noisy_data(40, 0, SKEWED_MIX), 0))
    adapter.start_model(weights, 2, 1)
    heads = adapter.take_heads()
    assert (heads.version, heads.variant) == (2, 1)
    np.testing.assert_array_equal(heads.weight, weights["heads.weight"])
    assert heads.bias.argmax() == 0


def test_a_surge_of_labels_costs_bounded_compute():
    weights = MODEL.initialize_weights(0)
    adapter, units = create_adapter(weights), 0.0
    examples = serve_examples(MODEL, weights, create_data(100, 0), 0)
    for now_s in range(100):
        adapter.add_examples(examples)
        while step := adapter.plan_step(now_s):
            units += step.units
    assert 400 < units < 600


def test_adaptation_without_training_is_an_error():
    with pytest.raises(InputError, match=r"needs training\.enabled"):
        get_policy("frozen", {"adaptation.enabled": True})
