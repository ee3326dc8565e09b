"""The same few labels, spread in several ways: the product's learners and close, in one process.

    python -m benchmarks.photographs.few_labels photographs.npz v1.safetensors snow frost

Four boxes found the drift's variant with no label. A spread BOXESxFRAMESxROUNDS then gives that
many other boxes that many labelled frames in each round. Errors are in INT8, on further boxes.
"""

import argparse
import itertools
import json
import multiprocessing
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.photographs import unlabelled
from benchmarks.photographs.further_drifts import SIDE
from benchmarks.photographs.ordinary_fedavg import BATCH_SIZE, Network
from benchmarks.photographs.unlabelled import POLICY, draw_fleet_frames, draw_frames, measure_error
from mirabel.harness.data.sources import MosaicSource, Part
from mirabel.learning.aggregation.aggregation import sum_updates
from mirabel.learning.aggregation.closing import BaseVersion, RoundCloser
from mirabel.learning.exchange.updates import inspect_update
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.examples import Examples
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.detection import CERTAIN_SCORE


def train_box(base, seed, frames=None, examples=None):
    variant, learner = max(base.weights), VariantLearner(MODEL, POLICY, ComputeCosts(), seed)
    scores = (int(CERTAIN_SCORE) * (variant == STABLE),) * MODEL.task_count
    learner.start_round(base.weights[variant], base.version, variant)
    learner.set_focus(TrainingFocus(scores, (0.0,) * len(scores), drifted_cameras=((0, 0.0),)))
    if examples is None:
        learner.add_frames(frames)
    else:
        learner.add_examples(examples, 1.0)
        # With no variant, a box's first labels wait for the next round.
        learner.start_round(base.weights[variant], base.version, variant)
    while step := learner.plan_step(1.0):
        learner.run_step(step)
    return learner.build_update()


def close_round(base, payloads):
    updates = {str(index): payload for index, payload in enumerate(payloads) if payload}
    plan = CLOSER.plan_round(base, {key: inspect_update(MODEL, updates[key]) for key in updates})
    totals = {
        number: sum_updates(MODEL, [(updates[key], value) for key, value in terms.items()])
        for number, terms in plan.list_sums().items()
    }
    result = CLOSER.finish_round(base, plan, totals)
    weights = {key: MODEL.deserialize(item.model_bytes) for key, item in result.models.items()}
    return BaseVersion(base.version + 1, result.table, {**base.weights, **weights})


def draw_examples(drift, box_index, frame_count, round_index):
    data = draw_frames(drift, 100 + box_index, Part.LABELLED_REQUESTS, frame_count, round_index)
    frames, tasks = np.indices((frame_count, MODEL.task_count)).reshape(2, -1)
    if ARGUMENTS.one_task:
        rows = tasks == (frames + box_index + round_index) % MODEL.task_count
        frames, tasks = frames[rows], tasks[rows]
    labels, ones = np.stack(data.labels)[tasks, frames], np.ones_like(tasks)
    return Examples(data.inputs[frames], tasks, labels, ones > 0, ones, ones)


def run_fedavg(drift, spread, learning_rate, step_count):
    """The ordinary stack's training, on the same labels. A batch needs two frames."""
    (box_count, frame_count, round_count), weights = spread, MODEL.fold_weights(WEIGHTS)
    for round_index in range(round_count if frame_count > 1 else 0):
        results = []
        for index in range(round_index * box_count, (round_index + 1) * box_count):
            data = draw_frames(drift, 100 + index, Part.LABELLED_REQUESTS, frame_count, round_index)
            network, labels = Network(MODEL.spec, weights), np.stack(data.labels, axis=1)
            generator = np.random.default_rng(index)
            for step in range(step_count):
                rows = generator.permutation(frame_count)[:BATCH_SIZE]
                rate = learning_rate * (1 - step / step_count)
                network.run_step(data.inputs[rows], labels[rows], rate)
            results.append(network.get_weights())
        names = [name for name, tensor in results[0].items() if tensor.dtype == np.float32]
        weights = weights | {key: np.mean([item[key] for item in results], 0) for key in names}
    return weights


def measure_fedavg(drift):
    test_data = draw_fleet_frames(drift, Part.UNLABELLED_REQUESTS, ARGUMENTS.test_frames)
    errors = {}
    for spread, setting in itertools.product(ARGUMENTS.spreads, ARGUMENTS.fedavg):
        rate, step_count = setting.split(",")
        weights = run_fedavg(drift, map(int, spread.split("x")), float(rate), int(step_count))
        errors[f"{spread} {setting}"] = measure_error(
            MODEL.replace_anchoring(None), weights, test_data
        )
    print(json.dumps({"drift": drift, **errors}), flush=True)
    return errors


def run_drift(drift):
    test_data = draw_fleet_frames(drift, Part.UNLABELLED_REQUESTS, ARGUMENTS.test_frames)
    first = BaseVersion(1, CLOSER.create_table(WEIGHTS), {STABLE: WEIGHTS})
    parts = (draw_frames(drift, index, Part.LABELLED_REQUESTS, 64, 1) for index in range(4))
    aligned = close_round(first, [train_box(first, 0, data.inputs) for data in parts])
    # In a fleet of this size, enough boxes would align for a public variant.
    variants = tuple(replace(item, private_box_ids=None) for item in aligned.table.variants)
    aligned = aligned._replace(table=replace(aligned.table, variants=variants))
    models = {"frozen": first, "no_label": aligned}
    for spread in ARGUMENTS.spreads:
        box_count, frame_count, round_count = map(int, spread.split("x"))
        base, indices = aligned, itertools.count()
        if box_count < 3:  # so few can only train a private variant
            box_ids = frozenset(map(str, range(box_count)))
            private = tuple(replace(item, private_box_ids=box_ids) for item in variants)
            base = base._replace(table=replace(base.table, variants=private))
        for round_index in range(round_count):
            boxes = itertools.islice(indices, box_count)
            labels = (draw_examples(drift, index, frame_count, round_index) for index in boxes)
            base = close_round(base, [train_box(base, i, None, x) for i, x in enumerate(labels)])
        models[spread] = base
    errors = {
        k: measure_error(MODEL, x.weights[max(x.weights)], test_data) for k, x in models.items()
    }
    print(json.dumps({"drift": drift, **errors}), flush=True)
    return errors


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("dataset", type=Path)
    parser.add_argument("weights", type=Path)
    parser.add_argument("drifts", nargs="+")
    parser.add_argument("--spreads", nargs="+", default=["3x67x1", "200x1x1", "10x1x20"])
    parser.add_argument("--one-task", action="store_true", help="a frame has one task's label")
    parser.add_argument("--fedavg", nargs="+", metavar="RATE,STEPS", help="run that instead")
    parser.add_argument("--test-frames", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=31)
    parser.add_argument("--processes", type=int, default=4)
    unlabelled.ARGUMENTS = ARGUMENTS = parser.parse_args()
    unlabelled.SOURCE = MosaicSource(ARGUMENTS.dataset, SIDE, ARGUMENTS.seed)
    MODEL, WEIGHTS = unlabelled.load_anchored_model()
    CLOSER = RoundCloser(MODEL, POLICY, None, 1)
    with multiprocessing.get_context("fork").Pool(ARGUMENTS.processes) as pool:
        rows = pool.map(measure_fedavg if ARGUMENTS.fedavg else run_drift, ARGUMENTS.drifts, 1)
    print(json.dumps({key: round(np.mean([row[key] for row in rows]), 2) for key in rows[0]}))
