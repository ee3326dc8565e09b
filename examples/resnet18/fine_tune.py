"""Fine-tune the pretrained ResNet-18 on a dataset, and write it as a model file for `--weights`.

`mirabel fit` leaves a pretrained backbone as it is. Training all of it centrally, as here, gives a
far better version 1 where the frames differ from ImageNet's photographs. Random changes
of light, optics and sensor make it tolerate drifts before any box has learned them. Most groups of
frames share one change, so the model also learns to work with statistics that a box has aligned.
"""

import argparse
import copy
import functools
import itertools
import pkgutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import torch
from torch import nn
from torch.nn import functional

import mirabel

# With augmentation, a step has several groups of frames, each with its own batch statistics.
GROUP_SIZE, AUGMENTED_GROUP_COUNT = 64, 4
PATCH_SIDE_MAX = 6
COUNT_SOFTNESS = 0.1
PROGRESS_STEP_COUNT = 50


def compute_loss(
    task: mirabel.TaskSpec, logits: torch.Tensor, labels: torch.Tensor
) -> torch.Tensor:
    if task.kind == "classification":
        return functional.cross_entropy(logits, labels, label_smoothing=0.05)
    if task.kind == "multi_label":
        flags = labels[:, None] >> torch.arange(task.class_count) & 1
        return functional.binary_cross_entropy_with_logits(logits, flags.float())
    # The output is the root of the count, and is penalised outside the interval that rounds to it.
    below = functional.softplus(
        ((labels - 0.5).clamp(min=0).sqrt() - logits[:, 0]) / COUNT_SOFTNESS
    )
    above = functional.softplus((logits[:, 0] - (labels + 0.5).sqrt()) / COUNT_SOFTNESS)
    return (below * (labels > 0) + above).mean()


class PatchConvolution(nn.Conv2d):
    """A 3x3 convolution. On a small map, one matrix product trains faster in bfloat16."""

    def forward(self, values: torch.Tensor) -> torch.Tensor:
        (height, width), stride = values.shape[2:], self.stride[0]
        if max(height, width) > PATCH_SIDE_MAX * stride:
            return super().forward(values)
        padded = functional.pad(values.permute(0, 2, 3, 1), (0, 0, 1, 1, 1, 1))
        offsets = itertools.product(range(3), repeat=2)
        patches = [padded[:, y : y + height : stride, x : x + width : stride] for y, x in offsets]
        weight = self.weight.permute(0, 2, 3, 1).flatten(1)
        return functional.linear(torch.cat(patches, 3), weight, self.bias).permute(0, 3, 1, 2)


def fine_tune(backbone: nn.Module, spec: mirabel.ModelSpec, data, arguments) -> nn.Linear:
    """Train `backbone` in place with AdamW, and return the heads of all tasks as one layer."""
    labels = torch.from_numpy(np.stack(data.labels))
    class_counts = [task.class_count for task in spec.tasks]
    feature_count = backbone.eval()(torch.from_numpy(data.inputs[:1]) / 255).shape[1]
    heads = nn.Linear(feature_count, sum(class_counts))
    network = nn.Sequential(backbone, heads).to(memory_format=torch.channels_last).train()
    parameters = list(network.parameters())
    for module in backbone.modules() if arguments.bfloat16 else ():
        is_dense = type(module) is nn.Conv2d and (module.groups, module.dilation) == (1, (1, 1))
        if is_dense and (module.kernel_size, module.padding) == ((3, 3), (1, 1)):
            module.__class__ = PatchConvolution
    group_count = AUGMENTED_GROUP_COUNT if arguments.augmentation else 1
    # The copies share the parameters. Only the first one's running statistics are kept.
    backbones = [backbone] + [
        copy.deepcopy(backbone, {id(item): item for item in parameters})
        for _ in range(group_count - 1)
    ]
    for parameter in parameters:
        parameter.grad = torch.zeros_like(parameter)
    optimizer = torch.optim.AdamW(parameters, weight_decay=0.05, fused=True)
    batch_count = max(len(data.inputs) // (group_count * GROUP_SIZE), 1)
    schedule = torch.optim.lr_scheduler.OneCycleLR(
        optimizer,
        arguments.learning_rate or (0.003 if arguments.augmentation else 0.002),
        arguments.epochs * batch_count,
        pct_start=0.1,
        cycle_momentum=False,
    )

    def compute_gradients(group: int, rows: torch.Tensor) -> tuple[float, tuple[torch.Tensor, ...]]:
        images, step = data.inputs[rows.numpy()], schedule.last_epoch
        if arguments.augmentation:
            generator = np.random.default_rng([step, group])
            images = mirabel.augment_images(images, generator, same_change=group > step % 2)
        with torch.autocast("cpu", enabled=arguments.bfloat16):
            features = backbones[group](torch.from_numpy(images) / 255)
        all_logits = heads(features.float()).split(class_counts, dim=1)
        loss = sum(
            compute_loss(task, logits[task_labels >= 0], task_labels[task_labels >= 0])
            for task, logits, task_labels in zip(
                spec.tasks, all_logits, labels[:, rows], strict=True
            )
            if (task_labels >= 0).any()
        )
        return loss.item(), torch.autograd.grad(loss, parameters, materialize_grads=True)

    # Groups in parallel use the cores better than threads within each operation do.
    worker_count = min(torch.get_num_threads(), group_count)
    thread_counts = (torch.get_num_threads() // worker_count,)
    with ThreadPoolExecutor(worker_count, "group", torch.set_num_threads, thread_counts) as pool:
        for epoch in range(arguments.epochs):
            losses = []
            batches = torch.randperm(len(data.inputs)).tensor_split(batch_count)
            for step_count, rows in enumerate(batches, start=1):
                results = pool.map(
                    compute_gradients, range(group_count), rows.tensor_split(group_count)
                )
                group_losses, all_gradients = zip(*results, strict=True)
                for parameter, first, *others in zip(parameters, *all_gradients, strict=True):
                    functools.reduce(torch.Tensor.add_, others, parameter.grad.copy_(first))
                optimizer.step()
                schedule.step()
                losses += group_losses
                if step_count % PROGRESS_STEP_COUNT == 0:
                    print(f"  step {step_count} of {batch_count}", flush=True)
            mean_loss = np.mean(losses)
            print(f"Epoch {epoch + 1} of {arguments.epochs}: loss {mean_loss:.3f}", flush=True)
    return heads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset_file", type=Path)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--epochs", type=int, default=6)
    parser.add_argument("--learning-rate", type=float, help="0.003, or 0.002 without augmentation")
    parser.add_argument("--bfloat16", action="store_true", help="faster on a CPU that has it")
    parser.add_argument(
        "--no-augmentation",
        dest="augmentation",
        action="store_false",
        help="if a label names a colour, the light or the sharpness",
    )
    parser.add_argument("--module", default="resnet18:create_pretrained_module")
    parser.add_argument("--model", default="resnet18:create_backbone", help="the fleet's factory")
    arguments = parser.parse_args()
    torch.manual_seed(0)
    spec, data = mirabel.read_dataset(arguments.dataset_file)
    if any(task.kind == "detection" for task in spec.tasks):
        parser.error("omit the detection task here, and add it afterwards with `mirabel fit`")
    spec = msgspec.structs.replace(spec, factory=arguments.model)
    backbone = pkgutil.resolve_name(arguments.module)()
    heads = fine_tune(backbone, spec, data, arguments)
    weights = {name: tensor.contiguous().numpy() for name, tensor in backbone.state_dict().items()}
    weights["heads.weight"] = heads.weight.detach().T.contiguous().numpy()
    weights["heads.bias"] = heads.bias.detach().numpy()
    arguments.output_file.write_bytes(mirabel.load_model(spec).serialize(weights))


if __name__ == "__main__":
    main()
