"""A small network with batch norms, and a fog that it can learn without labels."""

import functools

import numpy as np
from torch import nn

from mirabel.learning.aggregation.aggregation import sum_updates
from mirabel.learning.aggregation.closing import BaseVersion, RoundCloser
from mirabel.learning.exchange.updates import inspect_update
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from mirabel.learning.training.central import train_centrally
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.detection import CERTAIN_SCORE
from tests.support.scales import SCALES_POLICY, list_examples, measure_errors

SIDE, WIDTH = 16, 16
TASKS = (TaskSpec("texture", 4), TaskSpec("tint", 2))
ALARM = TrainingFocus((int(CERTAIN_SCORE),) * 2, (0.0, 0.0), drifted_cameras=((0, 0.0),))


class TextureNetwork(nn.Module):
    def __init__(self):
        super().__init__()
        layers = [nn.Conv2d(3, WIDTH, 4, stride=4)]
        for _ in range(7):
            layers += [nn.BatchNorm2d(WIDTH), nn.LeakyReLU(0.3), nn.Conv2d(WIDTH, WIDTH, 1)]
        self.layers = nn.Sequential(*layers)

    def forward(self, images):
        return self.layers(images.permute(0, 3, 1, 2)).mean((2, 3))


def create_backbone(spec):
    return TorchBackbone(TextureNetwork, spec)


def create_frames(row_count, seed, has_fog=False, is_crowd=False):
    """Each frame has its own background. In a crowd, all frames have the same labels."""
    generator, (y, x) = np.random.default_rng(seed), np.mgrid[:SIDE, :SIDE]
    textures, tints = generator.integers((1, 1) if is_crowd else (4, 2), size=(row_count, 2)).T
    patterns = np.stack([0 * x, x % 2 - 0.5, y % 2 - 0.5, (x + y) % 2 - 0.5])
    background = generator.normal(0, 15, (row_count, 4, 4, 1)).repeat(4, 1).repeat(4, 2)
    values = 110 + background + 30 * patterns[textures, ..., None]
    values = values + generator.normal(0, 10, (row_count, SIDE, SIDE, 3))
    values[..., 0] += 12 * tints[:, None, None]
    if has_fog:
        values = 0.45 * values + [95, 85, 85]
    return LabelledData(values.clip(0, 255).round().astype(np.uint8), (textures, tints))


def create_noisy_fog(row_count, seed):
    data = create_frames(row_count, seed, has_fog=True)
    noise = np.random.default_rng(0).normal(0, 2, (row_count, 1, 1, 3))
    data.inputs[:] = (data.inputs + noise).clip(0, 255)
    return data


@functools.cache
def train_version_1():
    spec = ModelSpec(TASKS, f"{__name__}:create_backbone", input_shape=(SIDE, SIDE, 3))
    model, settings = load_model(spec), CentralSettings(150, 64, learning_rate=0.01)
    weights = model.initialize_weights(0)
    return model, train_centrally(model, weights, create_frames(2000, 0), settings, 0, True)


@functools.cache
def anchor_version_1():
    return anchor_model(*train_version_1(), create_frames(256, 1), SCALES_POLICY.training)[:2]


FOG = create_frames(400, 2, has_fog=True)
ON_VARIANT = ALARM._replace(drift_scores=(0, 0))


class Fleet:
    def __init__(self, box_count):
        self.model, weights = anchor_version_1()
        self.closer = RoundCloser(self.model, SCALES_POLICY, None)
        self.base = BaseVersion(1, self.closer.create_table(weights), {STABLE: weights})
        self.learners = [
            VariantLearner(self.model, SCALES_POLICY, ComputeCosts(), seed)
            for seed in range(box_count)
        ]

    def train_box(self, index, frames=None, label_count=0, focus=None, has_wrong_labels=False):
        """The box is on the newest variant, and by default sees fog."""
        base, learner = self.base, self.learners[index]
        variant, seed = max(base.weights), [base.version, index]
        learner.start_round(base.weights[variant], base.version, variant)
        learner.set_focus(focus or (ALARM if variant == STABLE else ON_VARIANT))
        learner.add_frames(create_frames(64, seed, True).inputs if frames is None else frames)
        if label_count:
            examples = list_examples(create_frames(label_count, [*seed, 1], True))
            examples.labels[:] ^= has_wrong_labels
            learner.add_examples(examples, 1.0)
        while step := learner.plan_step(1.0):
            learner.run_step(step)
        return learner.build_update()

    def run_round(self, label_counts=None, **options):
        label_counts = label_counts or [0] * len(self.learners)
        updates = {
            str(i): self.train_box(i, label_count=n, **options) for i, n in enumerate(label_counts)
        }
        return self.close_round(updates)

    def close_round(self, updates):
        summaries = {key: inspect_update(self.model, item) for key, item in updates.items() if item}
        plan = self.closer.plan_round(self.base, summaries)
        totals = {
            number: sum_updates(self.model, [(updates[k], c) for k, c in terms.items()])
            for number, terms in plan.list_sums().items()
        }
        result = self.closer.finish_round(self.base, plan, totals)
        new = {key: self.model.deserialize(item.model_bytes) for key, item in result.models.items()}
        self.base = BaseVersion(self.base.version + 1, result.table, {**self.base.weights, **new})
        return result

    def measure_error(self, variant):
        return measure_errors(self.model, self.base.weights[variant], FOG).mean()
