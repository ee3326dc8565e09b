"""Small PyTorch models on images whose labels are known, for the tests of scales."""

import functools

import numpy as np
import torch
from torch import nn

from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model.examples import Examples, LabelledData
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from mirabel.learning.training.central import train_centrally
from mirabel.learning.training.learner import LocalLearner
from mirabel.scheduling.costs import ComputeCosts

SIDE = 8
TASKS = (
    TaskSpec("kind", 3),
    TaskSpec("count", kind="count"),
    TaskSpec("flags", 2, kind="multi_label"),
)
SCALES_POLICY = get_policy("dpp", {"training.parameters": "scales"})


class NormalizedActivation(nn.BatchNorm2d):
    """As timm's `BatchNormAct2d`, which applies the activation inside the module."""

    def forward(self, values):
        return super().forward(values).relu_()


class MixedNetwork(nn.Module):
    """Has a batch norm, a dense layer on positions, a biased convolution and a pooled layer."""

    def __init__(self):
        super().__init__()
        self.stem = nn.Conv2d(5, 16, 3, padding=1)
        self.norm = NormalizedActivation(16)
        self.mixer = nn.Linear(16, 16)
        self.block = nn.Conv2d(16, 16, 1)
        self.pooled = nn.Linear(16, 24)

    def forward(self, images):
        values = self.norm(self.stem(images.permute(0, 3, 1, 2)))
        values = values + self.mixer(values.permute(0, 2, 3, 1)).relu().permute(0, 3, 1, 2)
        return torch.relu(self.pooled(self.block(values).relu().mean((2, 3))))


def create_backbone(spec):
    return TorchBackbone(MixedNetwork, spec)


def create_spec(factory=f"{__name__}:create_backbone"):
    return ModelSpec(TASKS, factory, input_shape=(SIDE, SIDE, 5))


def create_frames(row_count, seed, is_dark=False, kind_shares=None):
    """Channels 0 and 1 show the kind, 2 the count, and 3 and 4 the flags."""
    generator = np.random.default_rng(seed)
    kinds = generator.choice(3, row_count, p=kind_shares)
    counts = generator.integers(51, size=row_count)
    flags = generator.integers(4, size=row_count)
    values = generator.normal(80, 8, (row_count, SIDE * SIDE, 5))
    values[..., :2] += 40 * np.eye(3)[kinds][:, None, :2]
    values[..., 2] += 20 * np.sqrt(counts)[:, None]
    values[..., 3:] += 40 * (flags[:, None] >> np.arange(2) & 1)[:, None]
    if is_dark:
        values *= np.array([0.3, 0.5, 0.4, 0.6, 0.3])
    inputs = values.reshape(row_count, SIDE, SIDE, 5).clip(0, 255).round().astype(np.uint8)
    return LabelledData(inputs, (kinds, counts, flags))


@functools.cache
def train_version_1():
    model, settings = load_model(create_spec()), CentralSettings(400, 64, learning_rate=0.02)
    weights = model.initialize_weights(0)
    return model, train_centrally(model, weights, create_frames(2000, 0), settings, 0, True)


def anchor_version_1(policy=SCALES_POLICY):
    return anchor_model(*train_version_1(), create_frames(256, 1), policy.training)[:2]


def measure_errors(model, weights, data):
    features, errors = model.compute_features(weights, data.inputs), []
    for index, labels in enumerate(data.labels):
        tasks = np.full(len(data), index)
        answers = model.decide_labels(model.classify_features(weights, features, tasks), tasks)
        errors.append(model.find_wrong(answers, labels, tasks).mean())
    return np.array(errors)


def list_examples(data):
    """Return a row for each label of each frame, as `_all` requests give."""
    rows, tasks = np.nonzero(np.stack(data.labels, axis=1) >= 0)
    ones = np.ones(len(rows), np.int64)
    return Examples(
        data.inputs[rows], tasks, np.stack(data.labels)[tasks, rows], ones > 0, ones, 0 * ones
    )


def create_learner(model, weights, data, policy=SCALES_POLICY, seed=0):
    learner = LocalLearner(model, policy, ComputeCosts(), seed)
    learner.start_round(weights, 1)
    learner.add_examples(list_examples(data), 0.0)
    return learner


def run_steps(learner, step_count_max=1000):
    for _ in range(step_count_max):
        if (step := learner.plan_step(0.0)) is None:
            break
        learner.run_step(step)
    return learner.build_update()
