"""ordinary_fedavg.py [BOX_INDEX]: a box's trainer, or without an index the aggregator.

FedAvg with local Adam on all weights, batch statistics and averaged running statistics. Updates
and models travel through shared memory, so the network costs this stack nothing.
"""

import itertools
import os
import sys
import time
from pathlib import Path

import numpy as np
import torch
from fine_tune import compute_loss
from resnet18 import ResNet18
from torch import nn

import mirabel
from benchmarks.photographs.ordinary_settings import read_settings
from mirabel.common.files import open_replacement, write_atomically
from mirabel.learning.fitting.precision import choose_precision
from mirabel.learning.runtime.torch_scales import has_fast_bfloat16

BATCH_SIZE = 16
RECENT_EXAMPLE_COUNT = 3000
UPLOAD_S = 1.5  # before the end of the round


class Network(nn.Module):
    def __init__(self, spec, weights):
        super().__init__()
        self.spec, self.backbone = spec, ResNet18()
        self.backbone.load_state_dict(
            {name: torch.tensor(weights[name]) for name in self.backbone.state_dict()}
        )
        self.backbone.to(memory_format=torch.channels_last)
        self.head_weight = nn.Parameter(torch.tensor(weights["heads.weight"]))
        self.head_bias = nn.Parameter(torch.tensor(weights["heads.bias"]))
        self.optimizer = torch.optim.Adam(self.parameters(), betas=(0.9, 0.99), fused=True)
        self.step_count = 0

    def run_step(self, frames, labels, learning_rate):
        self.step_count += 1
        for module in self.modules():
            if isinstance(module, nn.BatchNorm2d):
                module.momentum = max(0.1, 1 / self.step_count)
        with torch.autocast("cpu", enabled=has_fast_bfloat16()):
            features = self.backbone(torch.from_numpy(frames) / 255)
        logits = features.float() @ self.head_weight + self.head_bias
        all_logits = logits.split([task.class_count for task in self.spec.tasks], dim=1)
        self.optimizer.zero_grad()
        sum(map(compute_loss, self.spec.tasks, all_logits, torch.from_numpy(labels).T)).backward()
        self.optimizer.param_groups[0]["lr"] = learning_rate
        self.optimizer.step()

    def get_weights(self):
        heads = {"heads.weight": self.head_weight, "heads.bias": self.head_bias}
        tensors = self.backbone.state_dict() | heads
        return {name: tensor.detach().contiguous().numpy() for name, tensor in tensors.items()}


def wait_for_file(path):
    while not path.exists():
        time.sleep(0.2)
    return path.read_bytes()


def iterate_rounds(settings):
    """Yield each round's base version and the Unix time of its end."""
    start_time = float(wait_for_file(settings.get_start_file()))
    for version in itertools.count(1):
        yield version, start_time + version * settings.round_period_s


def run_trainer(settings, model, box_index):
    tuning, dtype = settings.tuning, settings.get_example_dtype()
    generator, counted_example_count = np.random.default_rng(box_index), 0
    example_file = settings.get_example_file(box_index)
    weights = model.deserialize(wait_for_file(settings.get_model_file(1)))
    examples = np.zeros(BATCH_SIZE, dtype)
    Network(model.spec, weights).run_step(examples["frame"].copy(), examples["labels"].copy(), 0)
    if tuning.trainer_niceness > 19:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    else:
        os.nice(tuning.trainer_niceness)
    print("ready", flush=True)
    for version, end_time in iterate_rounds(settings):
        weights = model.deserialize(wait_for_file(settings.get_model_file(version)))
        network, cpu_start_s = Network(model.spec, weights), time.process_time()
        time.sleep(max(end_time - UPLOAD_S - tuning.training_s - time.time(), 0))
        while (remaining_s := end_time - UPLOAD_S - time.time()) > 0:
            count = example_file.stat().st_size // dtype.itemsize
            recent_count = min(count, RECENT_EXAMPLE_COUNT)
            drawn_count = network.step_count * BATCH_SIZE
            if count < BATCH_SIZE or drawn_count > tuning.epoch_count_max * recent_count:
                time.sleep(0.2)
                continue
            rows = count - 1 - generator.choice(recent_count, BATCH_SIZE, replace=False)
            examples = np.memmap(example_file, dtype, "r", shape=count)
            learning_rate = tuning.learning_rate * remaining_s / tuning.training_s
            network.run_step(examples["frame"][rows], examples["labels"][rows], learning_rate)
        count = example_file.stat().st_size // dtype.itemsize
        with open_replacement(settings.get_update_file(version, box_index)) as file:
            np.savez(file, example_count=count - counted_example_count, **network.get_weights())
        counted_example_count, cpu_s = count, time.process_time() - cpu_start_s
        print(f"round {version}: {network.step_count} steps in {cpu_s:.1f} s of CPU", flush=True)


def run_aggregator(settings, model):
    gate = mirabel.read_dataset(Path(settings.gate_file))[1]
    weights = model.deserialize(settings.get_model_file(0).read_bytes())
    weights = dict(choose_precision(model, weights, gate, settings.tuning.precision).weights)
    write_atomically(settings.get_model_file(1), model.serialize(weights))
    for version, end_time in iterate_rounds(settings):
        paths = [settings.get_update_file(version, index) for index in range(settings.box_count)]
        while not all(path.exists() for path in paths) and time.time() < end_time + 5:
            time.sleep(0.1)
        updates = [np.load(path) for path in paths if path.exists()]
        counts = np.array([update["example_count"] for update in updates], np.float32)
        for name in model.tensor_types:
            if weights[name].dtype == np.float32:
                shares = zip(counts / counts.sum(), updates, strict=True)
                weights[name] = sum(share * update[name] for share, update in shares)
        write_atomically(settings.get_model_file(version + 1), model.serialize(weights))
        print(f"round {version}: examples {counts}, {time.time() - end_time:.1f} s", flush=True)


if __name__ == "__main__":
    stack_settings = read_settings()
    fleet_model = mirabel.load_model(stack_settings.spec)
    if len(sys.argv) > 1:
        run_trainer(stack_settings, fleet_model, int(sys.argv[1]))
    else:
        run_aggregator(stack_settings, fleet_model)
