"""Options for a detection task's rounds that ../detection.md rejects. Run it from the root:

    PYTHONPATH=. python journal/alternatives/detection_rounds.py photographs.npz next.safetensors \\
        snow --seed 1 --option gradient

Three learners and the close run in one process. It prints the mAP and the other tasks' accuracies.
"""

import argparse
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.photographs import detection, few_labels, unlabelled
from mirabel.harness.data.photograph_drifts import PHOTOGRAPH_DRIFTS
from mirabel.harness.data.sources import MosaicSource, Part
from mirabel.learning.aggregation.closing import BaseVersion, RoundCloser
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model.detection_head import DetectionHead
from mirabel.learning.model.detections import decode_boxes, encode_boxes
from mirabel.learning.model.examples import Examples
from mirabel.learning.training.store import ExampleStore
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.detection import CERTAIN_SCORE

SIDE, POOLED_FEATURE_COUNT, DETECTION_INDEX = 96, 512, 3
BOX_COUNT, LABELS_PER_S, STEPS_PER_S, UPLOAD_MARGIN_S = 3, 5, 2, 4
COMMIT_TIMES_S = (20, 60, 120)


def scale_gradient(factor, pooled_factor):
    compute_gradients = DetectionHead.compute_gradients

    def compute_scaled_gradients(*arguments):
        output, features = compute_gradients(*arguments)
        features[:, :POOLED_FEATURE_COUNT] *= pooled_factor
        return output, features * np.float32(factor)

    DetectionHead.compute_gradients = compute_scaled_gradients


def augment_batches(shift_max, mirror_probability):
    draw_frames, generator = ExampleStore.draw_frames, np.random.default_rng(5)

    def draw_augmented_frames(*arguments):
        if (batch := draw_frames(*arguments)) is None:
            return None
        padded = np.pad(batch.inputs, [(0, 0), *[(shift_max,) * 2] * 2, (0, 0)], "edge")
        shifts = generator.integers(-shift_max, shift_max + 1, (len(padded), 2))
        is_mirrored = generator.random(len(padded)) < mirror_probability
        for row, (x, y) in enumerate(shift_max - shifts):
            frame = padded[row, y : y + SIDE, x : x + SIDE]
            batch.inputs[row] = frame[:, ::-1] if is_mirrored[row] else frame
        for index in np.flatnonzero(batch.task_indices == DETECTION_INDEX):
            (corners, *others), row = decode_boxes(batch.labels[index]), batch.rows[index]
            corners = corners + np.tile(shifts[row], 2) / SIDE
            if is_mirrored[row]:
                corners[:, [0, 2]] = 1 - corners[:, [2, 0]]
            batch.labels[index] = encode_boxes(corners, *others)
        return batch

    ExampleStore.draw_frames = draw_augmented_frames


OPTIONS = {
    "default": lambda: None,
    "no-labels": lambda: None,
    "gradient": lambda: scale_gradient(2.5, 1),
    "gradient-without-pooled": lambda: scale_gradient(2.5, 0),
    "shift": lambda: augment_batches(4, 0),
    "mirror": lambda: augment_batches(0, 0.5),
}


def draw_inputs(part, count):
    files, labels = detection.draw_frames(SOURCE, MODEL.spec.tasks, part, count, ARGUMENTS.drift)
    inputs = np.stack([detection.decode_image(file, MODEL.spec.input_shape) for file in files])
    return inputs, np.array(labels, object)


def run_rounds(weights):
    frame_count, task_count = LABELS_PER_S * COMMIT_TIMES_S[-1], MODEL.task_count
    inputs, labels = draw_inputs(Part.LABELLED_REQUESTS, BOX_COUNT * frame_count)
    labelled_count = task_count - (ARGUMENTS.option == "no-labels")
    few_labels.MODEL, few_labels.CLOSER = MODEL, RoundCloser(MODEL, POLICY, None, 1)
    base = BaseVersion(1, few_labels.CLOSER.create_table(weights), {STABLE: weights})
    seeds = 10 * ARGUMENTS.seed + np.arange(BOX_COUNT)
    learners = [VariantLearner(MODEL, POLICY, ComputeCosts(), seed) for seed in seeds.tolist()]
    for start_s, end_s in zip((0, *COMMIT_TIMES_S), COMMIT_TIMES_S, strict=False):
        variant = max(base.weights)
        scores = (int(CERTAIN_SCORE) * (variant == STABLE),) * task_count
        for index, learner in enumerate(learners):
            learner.start_round(base.weights[variant], base.version, variant)
            onsets_s = (0.0,) * task_count
            learner.set_focus(TrainingFocus(scores, onsets_s, drifted_cameras=((0, 0.0),)))
            for time_s in range(start_s, end_s - UPLOAD_MARGIN_S):
                first_s = max(time_s - UPLOAD_MARGIN_S * (time_s == start_s), 0)
                shape = (LABELS_PER_S * (time_s + 1 - first_s), labelled_count)
                rows, tasks = np.indices(shape).reshape(2, -1)
                rows, ones = rows + index * frame_count + LABELS_PER_S * first_s, tasks * 0 + 1
                examples = Examples(inputs[rows], tasks, labels[tasks, rows], ones > 0, ones, ones)
                learner.add_examples(examples, time_s + 1.0)
                for _ in range(STEPS_PER_S):
                    if step := learner.plan_step(time_s + 1.0):
                        learner.run_step(step)
        base = few_labels.close_round(base, [learner.build_update() for learner in learners])
    return base.weights[max(base.weights)]


def score_weights(weights, inputs, labels):
    prepared, tasks = MODEL.prepare(weights, 1), MODEL.spec.tasks
    indices, answers = np.tile(np.arange(len(tasks)), 50), []
    for rows in np.split(inputs, len(inputs) // 50):
        answers.append(MODEL.decide_labels(prepared.predict_all(rows).reshape(200, -1), indices))
    answers = np.concatenate(answers).reshape(len(inputs), -1).T
    boxes = map(decode_boxes, answers[-1, :1500])
    detections = [(item.corners * (detection.CAMERA_SIZE * 2), *item[1:]) for item in boxes]
    accuracies = (100 * (answers[:-1] == labels[:-1]).mean(axis=1)).round(2).tolist()
    return detection.compute_map(tasks[-1], labels[-1, :1500], detections), accuracies


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("photographs", type=Path)
    parser.add_argument("model_file", type=Path)
    parser.add_argument("drift")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--option", choices=OPTIONS, default="default")
    ARGUMENTS, POLICY = parser.parse_args(), unlabelled.POLICY
    PHOTOGRAPH_DRIFTS.update(unlabelled.DRIFTS)
    content = ARGUMENTS.model_file.read_bytes()
    spec = detection.create_spec(detection.decode_description(content))
    model = detection.load_model(replace(spec, factory=detection.FACTORY))
    gate_source = MosaicSource(ARGUMENTS.photographs, SIDE, 1, True)
    gate = detection.draw_data(gate_source, spec.tasks, Part.VALIDATION, 1000)
    MODEL, first_weights, _ = anchor_model(model, model.deserialize(content), gate, POLICY.training)
    SOURCE = MosaicSource(ARGUMENTS.photographs, SIDE, ARGUMENTS.seed, True)
    test_data = draw_inputs(Part.UNLABELLED_REQUESTS, 5000)
    print("frozen:", *score_weights(first_weights, *test_data), flush=True)
    OPTIONS[ARGUMENTS.option]()
    print("after:", *score_weights(run_rounds(first_weights), *test_data))
