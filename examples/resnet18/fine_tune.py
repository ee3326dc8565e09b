"""Fine-tune the pretrained ResNet-18 on a dataset, and write it as a model file for `--weights`.

`mirabel fit` leaves a pretrained backbone as it is. Training all of it centrally, as here, gives a
far better version 1 where the frames differ from ImageNet's photographs. Random changes
of light, optics and sensor make it tolerate drifts before any box has learned them.
"""

import argparse
import math
import pkgutil
from pathlib import Path

import msgspec
import numpy as np
import torch
from torch import nn
from torch.nn import functional

import mirabel

BATCH_SIZE = 64
COUNT_SOFTNESS = 0.1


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


def fine_tune(backbone: nn.Module, spec: mirabel.ModelSpec, data, arguments) -> nn.Linear:
    """Train `backbone` in place with AdamW, and return the heads of all tasks as one layer."""
    images, labels = torch.from_numpy(data.inputs), torch.from_numpy(np.stack(data.labels))
    generator = np.random.default_rng(0)
    class_counts = [task.class_count for task in spec.tasks]
    heads = nn.Linear(backbone.eval()(images[:1] / 255).shape[1], sum(class_counts))
    network = nn.Sequential(backbone, heads).to(memory_format=torch.channels_last).train()
    optimizer = torch.optim.AdamW(network.parameters(), weight_decay=0.05, fused=True)
    step_count = arguments.epochs * math.ceil(len(images) / BATCH_SIZE)
    schedule = torch.optim.lr_scheduler.OneCycleLR(
        optimizer, arguments.learning_rate, step_count, pct_start=0.1, cycle_momentum=False
    )
    for epoch in range(arguments.epochs):
        losses = []
        for rows in torch.randperm(len(images)).split(BATCH_SIZE):
            batch = images[rows]
            if arguments.augmentation:
                batch = torch.from_numpy(mirabel.augment_images(batch.numpy(), generator))
            with torch.autocast("cpu", enabled=arguments.bfloat16):
                features = backbone(batch / 255)
            all_logits = heads(features.float()).split(class_counts, dim=1)
            loss = sum(
                compute_loss(task, logits[task_labels >= 0], task_labels[task_labels >= 0])
                for task, logits, task_labels in zip(
                    spec.tasks, all_logits, labels[:, rows], strict=True
                )
                if (task_labels >= 0).any()
            )
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
            schedule.step()
            losses.append(loss.item())
        print(f"Epoch {epoch + 1} of {arguments.epochs}: loss {np.mean(losses):.3f}", flush=True)
    return heads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset_file", type=Path)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--epochs", type=int, default=2)
    parser.add_argument("--learning-rate", type=float, default=0.002)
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
    spec = msgspec.structs.replace(spec, factory=arguments.model)
    backbone = pkgutil.resolve_name(arguments.module)()
    heads = fine_tune(backbone, spec, data, arguments)
    weights = {name: tensor.contiguous().numpy() for name, tensor in backbone.state_dict().items()}
    weights["heads.weight"] = heads.weight.detach().T.contiguous().numpy()
    weights["heads.bias"] = heads.bias.detach().numpy()
    arguments.output_file.write_bytes(mirabel.load_model(spec).serialize(weights))


if __name__ == "__main__":
    main()
