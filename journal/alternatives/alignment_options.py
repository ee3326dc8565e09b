"""Options for learning a drift without labels that ../alignment.md rejects. Run it from the root:

    PYTHONPATH=. python journal/alternatives/alignment_options.py photographs.npz v1.safetensors fog

One learner gets 256 frames, in bfloat16, and aims at the gate's class mix. It prints each option's
change in wrong answers, in points, on 500 other frames.
"""

import argparse
import copy
from functools import partial
from pathlib import Path

import numpy as np
import torch
from safetensors.numpy import load_file
from torch import nn

import mirabel
from benchmarks.photographs import unlabelled
from benchmarks.photographs.ordinary_fedavg import Network
from mirabel.harness.data.sources import MosaicSource, Part, draw_part

LAYER_COUNT = 15


def compute_logits(network, frames):
    with torch.autocast("cpu"):
        features = network.backbone(torch.as_tensor(frames) / 255)
    return (features.float() @ network.head_weight + network.head_bias).split([10, 1, 6], dim=1)


def measure_error(network, data):
    subject, count, companion = compute_logits(network, data.inputs)
    answers = [subject.argmax(1), count[:, 0].clamp(min=0).square().round(), companion.argmax(1)]
    return 100 * np.mean([a.numpy() != b for a, b in zip(answers, data.labels, strict=True)])


def list_norms(network):
    return [item for item in network.modules() if isinstance(item, nn.BatchNorm2d)]


def measure_moments(values):
    rows = values.float().transpose(0, 1).flatten(1)
    return rows.mean(dim=1), rows.cov() + 1e-8 * torch.eye(len(rows))


def raise_matrix(matrix, exponent):
    values, vectors = torch.linalg.eigh(
        matrix + 1e-3 * matrix.diag().mean() * torch.eye(len(matrix))
    )
    return vectors * values**exponent @ vectors.T


def create_correction(target, strength, has_covariance, is_output):
    """Return a hook that fits an affine map to the first values that it sees, and then keeps it."""
    state = []

    def correct_values(_module, inputs, output=None):
        values = output if is_output else inputs[0]
        if not state:
            with torch.autocast("cpu", enabled=False):
                (mean, covariance), (target_mean, target_covariance) = (
                    measure_moments(values),
                    target,
                )
                ratios = (target_covariance.diag() / covariance.diag()).clamp(1 / 256, 256)
                matrix = torch.diag(ratios ** (strength / 2))
                if has_covariance:
                    full = raise_matrix(target_covariance, 0.5) @ raise_matrix(covariance, -0.5)
                    matrix = torch.eye(len(mean)).lerp(full, strength)
                state.extend(
                    [matrix[..., None, None], mean.lerp(target_mean, strength) - matrix @ mean]
                )
        return nn.functional.conv2d(values, *state)

    return correct_values


def align_network(
    network, frames, strength=0.4, layer_count=LAYER_COUNT, covariance_count=0, corrects_input=False
):
    if corrects_input:
        hook = create_correction(TARGETS[-1], 1.0, True, False)
        network.backbone.conv1.register_forward_pre_hook(hook)
    for index, norm in enumerate(list_norms(network)[:layer_count]):
        hook = create_correction(TARGETS[index], strength, index < covariance_count, True)
        norm.register_forward_hook(hook)
    compute_logits(network, frames)


def train_network(network, frames, loss_name):
    """Align, and then train the norms' scales for 24 steps of 32 frames."""
    align_network(network, frames)
    teacher, generator = compute_logits(network, frames), np.random.default_rng(0)
    network.requires_grad_(False)
    parameters = [x.requires_grad_() for norm in list_norms(network) for x in norm.parameters()]
    optimizer = torch.optim.Adam(parameters, 3e-4)
    for rows in generator.integers(len(frames), size=(24, 32)):
        batch, loss = frames[rows], 0
        if loss_name == "consistency":
            batch = mirabel.augment_images(batch, generator)
        elif loss_name == "self_training":
            batch = np.roll(batch, generator.integers(-3, 4, 2), (1, 2))
        with torch.enable_grad():
            logits = compute_logits(network, batch)
            for task in (0, 2):
                shares = logits[task].softmax(1)
                if loss_name == "entropy":  # of each answer, less that of their mean
                    loss += torch.special.entr(shares).sum(1).mean()
                    loss -= torch.special.entr(shares.mean(0)).sum()
                else:
                    targets = (2 * teacher[task][rows]).softmax(1)
                    loss += nn.functional.cross_entropy(logits[task], targets)
            loss += 10 * (logits[1] - teacher[1][rows]).square().mean()
            optimizer.zero_grad()
            loss.backward()
        optimizer.step()


class LowRankChange(nn.Module):
    def __init__(self, kernel):
        super().__init__()
        filters = kernel.detach().flatten(1)
        self.norms = filters.norm(dim=1, keepdim=True)
        self.directions = 0.12 * torch.linalg.svd(filters / self.norms, False).Vh[:16]
        self.coefficients = nn.Parameter(torch.zeros(len(kernel), 16))

    def forward(self, kernel):
        return kernel + (self.coefficients * self.norms @ self.directions).reshape(kernel.shape)


def compute_moment_loss(values, target, has_covariance):
    with torch.autocast("cpu", enabled=False):
        (mean, covariance), scale = measure_moments(values), target[1].diag().sqrt()
        offset, ridge = (mean - target[0]) / scale, 0.02 * torch.eye(len(mean))
        own, expected = (item / scale / scale[:, None] + ridge for item in (covariance, target[1]))
        if not has_covariance:
            return (offset.abs() + (own.diag() / expected.diag()).log().abs() / 2).mean()
        inverse = expected.inverse()  # the symmetric Kullback-Leibler divergence of two Gaussians
        traces = (inverse * own).sum() + (own.inverse() * expected).sum()
        return (traces + offset @ inverse @ offset) / len(mean)


def descend_moments(network, frames, has_covariance):
    """Align, and then match the moments by 48 steps on the scales and low-rank coefficients."""
    align_network(network, frames)
    network.requires_grad_(False)
    norms, losses, coefficients = list_norms(network), [], []
    kernels = [item for item in network.modules() if isinstance(item, nn.Conv2d)]
    for module in kernels[1:10]:
        change = LowRankChange(module.weight)
        nn.utils.parametrize.register_parametrization(module, "weight", change)
        coefficients.append(change.coefficients)
    handles = [
        norm.register_forward_hook(
            lambda _, __, output, target=TARGETS[index]: losses.append(
                compute_moment_loss(output, target, has_covariance)
            )
        )
        for index, norm in enumerate(norms[: 10 if has_covariance else LAYER_COUNT])
    ]
    scales = [x.requires_grad_() for norm in norms for x in norm.parameters()]
    optimizer = torch.optim.Adam([{"params": scales}, {"params": coefficients, "lr": 0.012}], 3e-4)
    for rows in np.random.default_rng(0).integers(len(frames), size=(48, 32)):
        with torch.enable_grad():
            losses.clear()
            compute_logits(network, frames[rows])
            optimizer.zero_grad()
            sum(losses).backward()
        optimizer.step()
    for handle in handles:
        handle.remove()


def record_target(index, values):
    with torch.autocast("cpu", enabled=False):
        TARGETS[index] = measure_moments(values)


OPTIONS = {
    "channels": align_network,
    "all_layers": partial(align_network, layer_count=20),
    "covariances": partial(align_network, covariance_count=10),
    "input_colours": partial(align_network, corrects_input=True),
    "entropy": partial(train_network, loss_name="entropy"),
    "self_training": partial(train_network, loss_name="self_training"),
    "consistency": partial(train_network, loss_name="consistency"),
    "moment_steps": partial(descend_moments, has_covariance=False),
    "covariance_steps": partial(descend_moments, has_covariance=True),
}
TARGETS = {}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("dataset", type=Path)
    parser.add_argument("weights", type=Path)
    parser.add_argument("drifts", nargs="+")
    parser.add_argument("--seed", type=int, default=31)
    unlabelled.ARGUMENTS = arguments = parser.parse_args()
    unlabelled.SOURCE = source = MosaicSource(arguments.dataset, 96, arguments.seed)
    torch.set_grad_enabled(False)
    stable = Network(source.spec, load_file(arguments.weights)).eval()
    probe = copy.deepcopy(stable)
    probe.backbone.conv1.register_forward_pre_hook(lambda _, inputs: record_target(-1, inputs[0]))
    for index, norm in enumerate(list_norms(probe)):
        norm.register_forward_hook(lambda _, __, output, index=index: record_target(index, output))
    compute_logits(probe, draw_part(source, Part.VALIDATION, 500).inputs)
    print("drift", "frozen", *OPTIONS)
    for drift in arguments.drifts:
        frames = unlabelled.draw_fleet_frames(drift, Part.LABELLED_REQUESTS, 256).inputs
        test_data = unlabelled.draw_fleet_frames(drift, Part.UNLABELLED_REQUESTS, 500)
        frozen_error, changes = measure_error(stable, test_data), []
        for adapt_network in OPTIONS.values():
            adapt_network(network := copy.deepcopy(stable), frames)
            changes.append(f"{measure_error(network, test_data) - frozen_error:+.1f}")
        print(drift, f"{frozen_error:.1f}", *changes, flush=True)
