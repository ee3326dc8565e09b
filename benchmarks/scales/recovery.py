"""How fast a group of boxes learns a drift of photographs, for a policy and a share of the CPU.

The product's learner, codec and aggregation run without serving or variants. Each box gets the
labels of a surge, 10 s late, and is charged the CPU time that its steps take. One JSON line per
policy gives the percentage of wrong answers by task, before the drift and after each commit.
"""

import argparse
import json
import time
from pathlib import Path

import msgspec
import numpy as np

from mirabel.harness.data.photograph_drifts import apply_photograph_drift
from mirabel.harness.data.sources import DataSettings, Part, draw_part, open_source
from mirabel.learning.aggregation.aggregation import apply_step, propose_steps, sum_updates
from mirabel.learning.aggregation.weighting import weight_updates
from mirabel.learning.exchange.updates import inspect_update
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.fitting.checkpoints import import_backbone, read_checkpoint
from mirabel.learning.fitting.head_fitting import compute_all_features, fit_head
from mirabel.learning.model import scales
from mirabel.learning.model.examples import Examples, LabelledData
from mirabel.learning.model.model import HEAD_BIAS, HEAD_WEIGHT, load_model
from mirabel.learning.policy.policies import get_policy, split_policy
from mirabel.learning.training.adam import AdamW
from mirabel.learning.training.gradients import Batch
from mirabel.learning.training.learner import LocalLearner
from mirabel.learning.training.scale_gradients import ScaleGradients
from mirabel.scheduling.costs import ComputeCosts

LABEL_DELAY_S = 10
TICK_S = 2.5  # labels reach the trainer at this interval
CLEAN_FRAME_COUNT = 60  # per box, from before the drift
TEST_FRAME_COUNT = 1600
CLASS_SKEW_ALPHA = 2


def change_frames(drift, data, generator):
    """`drift` joins with "+" photograph drifts, `crowd`, `tilt`, `swap` and `none`."""
    from PIL import Image

    inputs, labels = data.inputs, data.labels
    for name in set(drift.split("+")) - {"none", "crowd"}:
        if name == "tilt":
            inputs = np.stack([Image.fromarray(row).rotate(20, Image.BILINEAR) for row in inputs])
        elif name == "swap":  # two pairs of classes exchange their meanings
            labels = (np.where(labels[0] < 4, labels[0] ^ 1, labels[0]), *labels[1:])
        else:
            inputs = apply_photograph_drift(name, 1.0, inputs, generator)
    return LabelledData(inputs, labels)


def draw_frames(source, part, box, count, drift, seed):
    """Each box has its own camera and class mix."""
    pool_size = count * (6 if "crowd" in drift else 2)
    inputs, labels = source.draw_examples(part, len(source.spec.tasks), pool_size, box)
    generator, weights = np.random.default_rng([seed, box]), np.ones(pool_size)
    for task, task_labels in zip(source.spec.tasks, labels.T, strict=True):
        if task.kind == "classification":
            weights *= generator.dirichlet([CLASS_SKEW_ALPHA] * task.class_count)[task_labels]
    if "crowd" in drift:  # on every box, high counts and the first subjects become common
        weights *= 2.0 ** (labels[:, 1] - labels[:, 0])
    rows = generator.permutation(generator.choice(pool_size, count, False, weights / weights.sum()))
    return change_frames(drift, LabelledData(inputs[rows], tuple(labels[rows].T)), generator)


def join_data(parts):
    labels = zip(*(part.labels for part in parts), strict=True)
    return LabelledData(
        np.concatenate([p.inputs for p in parts]), tuple(map(np.concatenate, labels))
    )


def list_examples(data):
    rows, tasks = np.indices((len(data), len(data.labels))).reshape(2, -1)
    ones = np.ones(len(rows), np.int64)
    labels = np.stack(data.labels)[tasks, rows]
    return Examples(data.inputs[rows], tasks, labels, ones > 0, ones, 0 * ones)


def measure_errors(model, weights, data):
    features, errors = compute_all_features(model.prepare(weights), data.inputs), []
    for index, labels in enumerate(data.labels):
        tasks = np.full(len(data), index)
        answers = model.decide_labels(model.classify_features(weights, features, tasks), tasks)
        errors.append(round(100 * model.find_wrong(answers, labels, tasks).mean(), 1))
    return errors


def load_version_1(source, arguments):
    """Fit heads if the file has none, as `mirabel init --weights` does."""
    model = load_model(msgspec.structs.replace(source.spec, factory=arguments.model))
    checkpoint = read_checkpoint(arguments.weights)
    if HEAD_WEIGHT in checkpoint.tensors:
        return model, checkpoint.tensors
    if arguments.model.startswith("architectures:"):
        from architectures import TimmBackbone

        tensors = TimmBackbone(arguments.model.rpartition("_")[2], True).state_dict()
        checkpoint.tensors.update({name: tensor.numpy() for name, tensor in tensors.items()})
    weights, _ = import_backbone(model, checkpoint)
    data = draw_part(source, Part.VERSION_1, 4000)
    features = compute_all_features(model.prepare(weights), data.inputs)
    pairs = zip(model.spec.tasks, data.labels, strict=True)
    heads = [fit_head(task, features, labels, 0) for task, labels in pairs]
    for name in (HEAD_WEIGHT, HEAD_BIAS):
        weights[name] = np.concatenate([head[name] for head in heads], axis=-1)
    return model, weights


def train_box(learner, stream, start_s, end_s, arguments):
    """Return the update. CPU time that a tick leaves unused is lost."""
    credit_s = 0.0
    for now_s in np.arange(start_s, end_s, TICK_S):
        first, last = (
            int(max(time_s - LABEL_DELAY_S, 0) * arguments.labels_per_s)
            for time_s in (now_s - TICK_S, now_s)
        )
        if last > first:
            learner.add_examples(list_examples(stream.select_rows(slice(first, last))), now_s)
            for task_index in range(len(stream.labels)):
                learner.discard_examples(task_index, 0.0)  # as at the alarm
        credit_s = min(credit_s, 0) + TICK_S * arguments.cpu_share
        while last and credit_s > 0:
            started_s = time.process_time()
            if (step := learner.plan_step(now_s)) is None:
                break
            learner.run_step(step)
            frame_count = len(step.batch.inputs)
            credit_s -= arguments.frame_s * frame_count or time.process_time() - started_s
    return learner.build_update()


def run_rounds(model, weights, policy, clean_streams, streams, arguments):
    """Yield the weights, the steps per box and the kB per box of each commit."""
    learners = [LocalLearner(model, policy, ComputeCosts(), box) for box in range(len(streams))]
    for learner, stream in zip(learners, clean_streams, strict=True):
        learner.add_examples(list_examples(stream), -10.0)
    for start_s, end_s in zip([0, *arguments.commits], arguments.commits, strict=False):
        payloads = []
        for learner, stream in zip(learners, streams, strict=True):
            learner.start_round(weights, 1)
            payloads.append(train_box(learner, stream, start_s, end_s, arguments))
        summaries = [inspect_update(model, payload) for payload in payloads]
        weighting = weight_updates(policy, summaries, np.inf)
        total = sum_updates(model, zip(payloads, weighting.coefficients, strict=True))
        step = next(propose_steps(model, policy, total, weighting.effective_count))
        weights, delta = apply_step(model, policy, weights, step)
        kilobytes = (np.mean([len(payload) for payload in payloads]) + len(delta or b"")) / 1000
        yield weights, summaries[0].record.step_count, round(kilobytes, 1)


def train_centrally(model, weights, data, rate, epoch_count=4, batch_size=32):
    """Adam on every weight and scale, with all boxes' labels and no limit on time."""
    weights = {name: tensor.copy() for name, tensor in weights.items()}
    network, generator = ScaleGradients(model, weights), np.random.default_rng(0)
    states = {name: AdamW(weights[name]) for name in model.parameter_shapes}
    step_count = epoch_count * len(data) // batch_size
    rows, tasks = np.indices((batch_size, model.task_count)).reshape(2, -1)
    for step in range(step_count):
        part = data.select_rows(generator.choice(len(data), batch_size, replace=False))
        batch = Batch(part.inputs, tasks, np.stack(part.labels)[tasks, rows], rows)
        decay = min((step + 1) / 20, 1 - step / step_count)
        for name, gradient in network.compute_gradients(batch).gradients.items():
            if name in scales.STATISTIC_LIMITS:
                weights[name] -= 0.1 * gradient
            else:
                states[name].apply_step(gradient, decay * (0.005 if "scales." in name else rate), 0)
    return weights


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", help="photographs, as for the scenario `photographs`")
    parser.add_argument("model", help="such as architectures:create_vit")
    parser.add_argument("weights", type=Path)
    parser.add_argument("drift")
    parser.add_argument("policies", nargs="+", help="NAME[,KEY=VALUE...], or central=RATE")
    parser.add_argument("--commits", type=float, nargs="+", default=[120, 240], help="in seconds")
    parser.add_argument("--boxes", type=int, default=4)
    parser.add_argument("--cpu-share", type=float, default=0.25)
    parser.add_argument("--frame-s", type=float, default=0, help="charge this, not measured time")
    parser.add_argument("--labels-per-s", type=float, default=12.5)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    seed, drift, boxes = arguments.seed, arguments.drift, range(arguments.boxes)
    source = open_source(DataSettings(source=arguments.dataset, mosaic_size=96), seed)
    version_1, gate_data = (
        load_version_1(source, arguments),
        draw_part(source, Part.VALIDATION, 256),
    )
    label_count = int((arguments.commits[-1] - LABEL_DELAY_S) * arguments.labels_per_s)
    clean_streams, streams, clean_tests, tests = (
        [draw_frames(source, part, box, count, name, seed) for box in boxes]
        for part, count, name in (
            (Part.LABELLED_REQUESTS, CLEAN_FRAME_COUNT, "none"),
            (Part.LABELLED_REQUESTS, label_count, drift),
            (Part.UNLABELLED_REQUESTS, TEST_FRAME_COUNT // len(boxes), "none"),
            (Part.UNLABELLED_REQUESTS, TEST_FRAME_COUNT // len(boxes), drift),
        )
    )
    test = join_data(tests)
    common = {"weights": arguments.weights.stem, "drift": drift, "seed": seed}
    common["clean"] = measure_errors(*version_1, join_data(clean_tests))
    common["drifted"] = measure_errors(*version_1, test)
    for text in arguments.policies:
        name, _, rate = text.partition("=")
        policy = get_policy(*split_policy("fedavg-adam" if name == "central" else text))
        model, weights, _ = anchor_model(*version_1, gate_data, policy.training)
        if name == "central":
            commits = [(train_centrally(model, weights, join_data(streams), float(rate)), 0, 0)]
        else:
            commits = run_rounds(model, weights, policy, clean_streams, streams, arguments)
        results = [(measure_errors(model, trained, test), *rest) for trained, *rest in commits]
        columns = dict(zip(("errors", "steps", "kB"), zip(*results, strict=True), strict=True))
        print(json.dumps(common | {"policy": text} | columns), flush=True)


if __name__ == "__main__":
    main()
