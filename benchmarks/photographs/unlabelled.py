"""Two rounds of a drift with few labels or none: the product's learners and close, in one process.

    python -m benchmarks.photographs.unlabelled photographs.npz v1.safetensors snow none:crowd0

A case is DRIFT or DRIFT:CONDITION. Every box is told that its inputs have drifted, also with the
drift `none`, so this measures what a false alarm costs. Errors are in INT8, over all tasks.
"""

import argparse
import json
import multiprocessing
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "examples" / "resnet18"))

import msgspec
import numpy as np

import mirabel
from benchmarks.photographs.blind_drifts import BLIND_FRAME_DRIFTS
from benchmarks.photographs.further_drifts import FURTHER_DRIFTS, SIDE, X, Y
from benchmarks.photographs.ordinary_fedavg import Network
from mirabel.harness.data.drawing import quantize_images
from mirabel.harness.data.mosaics import create_camera
from mirabel.harness.data.photograph_drifts import PHOTOGRAPH_DRIFTS
from mirabel.harness.data.sources import MosaicSource, Part, draw_part
from mirabel.learning.aggregation.aggregation import sum_updates
from mirabel.learning.aggregation.closing import BaseVersion, RoundCloser
from mirabel.learning.exchange.updates import inspect_update
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.fitting.certification import certify_model
from mirabel.learning.fitting.precision import choose_precision
from mirabel.learning.model.examples import Examples, LabelledData
from mirabel.learning.model.quality import assess_model
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.detection import CERTAIN_SCORE

DRIFTS = {"none": lambda frame, _: frame} | PHOTOGRAPH_DRIFTS | FURTHER_DRIFTS | BLIND_FRAME_DRIFTS
# Nine frames in ten have these labels, on every box.
CROWDS = {"crowd0": (1, 4, 2), "crowd1": (6, 0, 4), "crowd2": (8, 2, 0), "crowd3": (3, 3, 5)}
CLASS_COUNTS = (10, 5, 6)
POLICY = get_policy("dpp")
BOX_COUNT, TEST_FRAME_COUNT, REFERENCE_LABEL_COUNT = 4, 1000, 6000
ROUND_FRAME_COUNTS = (64, 96)  # of each box


class MixGenerator:
    """A generator from which `compose_frame` draws its labels in a given mix."""

    def __init__(self, seed, mixes):
        self.generator, self.mixes = np.random.default_rng(seed), mixes

    def integers(self, high, *arguments, **options):
        if isinstance(high, list):
            return np.array([self.generator.choice(len(mix), p=mix) for mix in self.mixes])
        return self.generator.integers(high, *arguments, **options)

    def __getattr__(self, name):
        return getattr(self.generator, name)


def draw_frames(case, box_index, part, count, seed):
    """`view` fixes 44% of each frame, and `parked` all of it. `covered` blanks half the boxes."""
    drift, _, condition = case.partition(":")
    box_generator = np.random.default_rng([ARGUMENTS.seed, box_index])
    mixes = [box_generator.dirichlet([2] * 10), np.ones(5) / 5, np.ones(6) / 6]
    if condition in CROWDS:
        pairs = zip(CLASS_COUNTS, CROWDS[condition], strict=True)
        mixes = [0.9 * np.eye(size)[label] + 0.1 / size for size, label in pairs]
    camera, composer = create_camera(box_generator), SOURCE._composers[part]
    generator = MixGenerator([ARGUMENTS.seed, box_index, part, seed], mixes)
    rows = [composer.compose_frame(camera, generator) for _ in range(count)]
    frames, labels = (np.array(column) for column in zip(*rows, strict=True))
    if part == Part.LABELLED_REQUESTS:
        fixed_frame = composer.compose_frame(camera, box_generator)[0]
        if condition in ("view", "parked"):
            is_fixed = (np.maximum(X, Y) >= 0.75 * SIDE) | (condition == "parked")
            frames[:, is_fixed] = fixed_frame[is_fixed]
        elif condition == "covered" and box_index % 2:
            frames[:] = generator.normal(20, 3, frames.shape).clip(0, 255)
    drifted = [DRIFTS[drift](frame / np.float32(255), generator).clip(0, 1) for frame in frames]
    return LabelledData(quantize_images(np.array(drifted)), tuple(labels.T))


def draw_fleet_frames(case, part, count):
    parts = [draw_frames(case, index, part, count // BOX_COUNT, 99) for index in range(BOX_COUNT)]
    labels = np.concatenate([item.labels for item in parts], axis=1)
    return LabelledData(np.concatenate([item.inputs for item in parts]), tuple(labels))


def measure_error(model, weights, data):
    accuracies = assess_model(model.prepare(weights, 1), data).accuracies
    return round(100 * (1 - np.mean(list(accuracies.values()))), 1)


def train_box(learner, data, label_count):
    """Give `learner` the frames of `data` as they arrive, and the labels of the first few."""
    for rows in np.array_split(np.arange(len(data)), len(data) // 32):
        learner.add_frames(data.inputs[rows])
        if rows[0] == 0 and label_count:
            tasks, frames = np.indices((len(data.labels), label_count)).reshape(2, -1)
            labels, ones = np.stack(data.labels)[tasks, frames], np.ones_like(tasks)
            learner.add_examples(
                Examples(data.inputs[frames], tasks, labels, ones > 0, ones, ones), 1
            )
        while step := learner.plan_step(1.0):
            learner.run_step(step)
    return learner.build_update()


def run_rounds(case):
    """Yield the newest variant after each round, or the stable model, and its update count."""
    closer = RoundCloser(MODEL, POLICY, None, 1)
    base = BaseVersion(1, closer.create_table(WEIGHTS), {STABLE: WEIGHTS})
    learners = [VariantLearner(MODEL, POLICY, ComputeCosts(), i) for i in range(BOX_COUNT)]
    for version, frame_count in enumerate(ROUND_FRAME_COUNTS, 1):
        variant, updates = max(base.weights), {}
        scores = (int(CERTAIN_SCORE) * (variant == STABLE),) * MODEL.task_count
        focus = TrainingFocus(scores, (0.0,) * len(scores), drifted_cameras=((0, 0.0),))
        label_count = ARGUMENTS.labels // (BOX_COUNT * len(ROUND_FRAME_COUNTS))
        for index, learner in enumerate(learners):
            learner.start_round(base.weights[variant], version, variant)
            learner.set_focus(focus)
            count = max(frame_count, label_count)
            data = draw_frames(case, index, Part.LABELLED_REQUESTS, count, version)
            if update := train_box(learner, data, label_count):
                updates[str(index)] = update
        plan = closer.plan_round(
            base, {key: inspect_update(MODEL, updates[key]) for key in updates}
        )
        totals = {
            number: sum_updates(MODEL, [(updates[k], c) for k, c in terms.items()])
            for number, terms in plan.list_sums().items()
        }
        result = closer.finish_round(base, plan, totals)
        weights = {key: MODEL.deserialize(item.model_bytes) for key, item in result.models.items()}
        base = BaseVersion(version + 1, result.table, {**base.weights, **weights})
        yield base.weights[max(base.weights)], len(result.counted)


def train_reference(case):
    """Return all weights after one epoch of central training on the drift's labels."""
    data = draw_fleet_frames(case, Part.LABELLED_REQUESTS, REFERENCE_LABEL_COUNT)
    folded, labels = MODEL.fold_weights(WEIGHTS), np.stack(data.labels, axis=1)
    network = Network(MODEL.spec, folded)
    batches = np.array_split(np.random.default_rng(0).permutation(len(data)), len(data) // 32)
    for index, rows in enumerate(batches):
        network.run_step(data.inputs[rows], labels[rows], 5e-4 * (1 - index / len(batches)))
    return folded | network.get_weights()


def run_case(case):
    test_data = draw_fleet_frames(case, Part.UNLABELLED_REQUESTS, TEST_FRAME_COUNT)
    figures = {"case": case, "frozen": measure_error(MODEL, WEIGHTS, test_data)}
    if ARGUMENTS.mode == "rounds":
        models, figures["counted"] = zip(*run_rounds(case), strict=True)
        figures["rounds"] = [measure_error(MODEL, weights, test_data) for weights in models]
        drift, _, condition = case.partition(":")
        if condition in CROWDS:  # the variant also serves buses that have no crowd
            data = draw_fleet_frames(drift, Part.UNLABELLED_REQUESTS, TEST_FRAME_COUNT)
            figures["no_crowd"] = [measure_error(MODEL, x, data) for x in (WEIGHTS, models[-1])]
    elif ARGUMENTS.mode == "reference":
        model = MODEL.replace_anchoring(None)
        figures["reference"] = measure_error(model, train_reference(case), test_data)
    print(json.dumps(figures), flush=True)


def write_anchored_model(model, path):
    gate = draw_part(SOURCE, Part.VALIDATION, 1000)
    weights, _ = certify_model(model, model.deserialize(ARGUMENTS.weights.read_bytes()))
    weights, _ = choose_precision(model, weights, gate, "int8")
    anchored, weights, _ = anchor_model(model, weights, gate, POLICY.training)
    path.write_bytes(anchored.serialize(weights))


def load_anchored_model():
    """The result is kept beside the weights, since INT8 and the anchors take a minute."""
    model = mirabel.load_model(
        msgspec.structs.replace(SOURCE.spec, factory="resnet18:create_backbone")
    )
    if not (path := ARGUMENTS.weights.with_suffix(".anchored")).exists():
        # Workers deadlock if they are forked from a process that has started OpenMP's threads.
        context = multiprocessing.get_context("fork")
        process = context.Process(target=write_anchored_model, args=(model, path))
        process.start()
        process.join()
    model = model.read_architecture(content := path.read_bytes())
    return model, model.deserialize(content)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("dataset", type=Path)
    parser.add_argument("weights", type=Path)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--mode", choices=["rounds", "frozen", "reference"], default="rounds")
    parser.add_argument("--labels", type=int, default=0, help="frames, over all boxes and rounds")
    parser.add_argument("--seed", type=int, default=31)
    parser.add_argument("--processes", type=int, default=4)
    ARGUMENTS = parser.parse_args()
    SOURCE = MosaicSource(ARGUMENTS.dataset, SIDE, ARGUMENTS.seed)
    MODEL, WEIGHTS = load_anchored_model()
    with multiprocessing.get_context("fork").Pool(ARGUMENTS.processes) as pool:
        pool.map(run_case, ARGUMENTS.cases, 1)
