"""Augmentation of version 1: what it changes, and when `fit` keeps its result."""

import numpy as np
import pytest
from torch import nn

import mirabel
from mirabel.learning.fitting.initial_model import ModelSources, create_weights, read_model_inputs
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.quality import assess_model

SIDE = 16


class StripeNetwork(nn.Module):
    def __init__(self):
        super().__init__()
        self.convolution = nn.Conv2d(3, 8, 4, stride=4)
        self.norm = nn.BatchNorm2d(8)

    def forward(self, images):
        return self.norm(self.convolution(images.permute(0, 3, 1, 2))).relu().mean((2, 3))


def create_backbone(spec):
    return mirabel.TorchBackbone(StripeNetwork, spec)


def create_stripes(row_count):
    """The label is the direction of the stripes."""
    generator = np.random.default_rng(row_count)
    labels, stripes = generator.integers(2, size=row_count), np.arange(SIDE) // 2 % 2
    patterns = np.stack(np.meshgrid(stripes, stripes))[labels, ..., None]
    return 100 + 60 * patterns + generator.normal(0, 10, (row_count, SIDE, SIDE, 3)), labels


def create_exposures(row_count):
    """The label is a slight change of the light, which augmentation hides."""
    images, _ = create_stripes(row_count)
    labels = np.arange(row_count) % 2
    return images + 3 * labels[:, None, None, None], labels


def fit_model(tmp_path, create_images, gate_row_count=200):
    for name, row_count in (("training", 600), ("gate", gate_row_count)):
        images, labels = create_images(row_count)
        np.savez(tmp_path / name, images=images.astype(np.uint8), labels_kind=labels)
    sources = ModelSources(
        dataset=tmp_path / "training.npz",
        validation=tmp_path / "gate.npz",
        factory=f"{__name__}:create_backbone",
        training_step_count=150,
        precision="fp32",
    )
    inputs, lines = read_model_inputs(sources), []
    prepared = inputs.model.prepare(create_weights(sources, inputs, lines.append))
    return prepared, "\n".join(lines)


def measure_accuracy(prepared, images, labels):
    data = LabelledData(images.clip(0, 255).astype(np.uint8), (labels,))
    return assess_model(prepared, data).accuracies["kind"]


@pytest.mark.parametrize("shape", [(20, 30), (20, 30, 1), (30, 20, 3), (1, 1, 3), (20, 20, 4)])
def test_augmentation_changes_most_images_and_no_fourth_channel(shape):
    images = np.random.default_rng(0).integers(256, size=(200, *shape), dtype=np.uint8)
    original = images.copy()
    augmented = mirabel.augment_images(images, np.random.default_rng(1))
    assert (augmented.shape, augmented.dtype) == (images.shape, np.uint8)
    assert np.array_equal(images, original)
    assert 0.5 < (augmented != images).reshape(200, -1).any(axis=1).mean() < 0.85
    if shape[2:] == (4,):
        assert np.array_equal(augmented[..., 3], images[..., 3])


def test_augmentation_keeps_an_object_on_its_side():
    images = np.full((300, 32, 32, 3), 60, np.uint8)
    images[:, 8:24, 2:10] = 200
    mean = mirabel.augment_images(images, np.random.default_rng(0)).mean(axis=(0, 3))
    assert np.array_equal(mean > (mean.max() + mean.min()) / 2, images[0, ..., 0] == 200)


def test_same_change_is_shared_by_the_rows_and_differs_between_calls():
    generator = np.random.default_rng(0)
    images = generator.integers(256, size=(1, 16, 16, 3), dtype=np.uint8).repeat(3, axis=0)
    groups = [mirabel.augment_images(images, generator, same_change=True) for _ in range(20)]
    assert all((group == group[0]).all() for group in groups)
    assert len({group.tobytes() for group in groups}) > 10


def test_augmentation_refuses_other_inputs():
    with pytest.raises(ValueError, match=r"float64 \[2, 4, 4\], expected uint8"):
        mirabel.augment_images(np.zeros((2, 4, 4)), np.random.default_rng(0))


def test_fitted_model_tolerates_a_change_of_light(tmp_path):
    images, labels = create_stripes(300)
    augmented, output = fit_model(tmp_path, create_stripes)
    assert "also trained on random changes" in output
    plain, output = fit_model(tmp_path, create_stripes, gate_row_count=50)
    assert "random changes" not in output
    accuracies = [measure_accuracy(item, 0.35 * images, labels) for item in (plain, augmented)]
    assert accuracies[0] < 0.8 < 0.95 < accuracies[1]


def test_fit_discards_augmentation_that_hides_a_label(tmp_path):
    prepared, output = fit_model(tmp_path, create_exposures)
    assert "without augmentation, which lowered the accuracy of kind" in output
    assert measure_accuracy(prepared, *create_exposures(300)) > 0.95
