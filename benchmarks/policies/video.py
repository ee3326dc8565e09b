"""Count the boxes that leave the stable model when every camera has its own view of a real video.

    pip install av
    python benchmarks/policies/video.py fashion-mnist.npz CLIP...

Clips have no labels, so a labelled image of the dataset stands in front of each view, for about a
second at a time. Version 1 and the gate get the first half of each clip, and boxes the second. As
on `ordinary_day`, class mixes move and a tenth of the labels are wrong. A few more boxes have two
nights, so that there is a variant to choose wrongly. The selector, the learner and the close are
the product's, with no serving and no network.
"""

import argparse
from collections import Counter
from pathlib import Path

import av
import numpy as np
from PIL import Image

from mirabel.coordinator.fleet.offers import create_box_pointer
from mirabel.coordinator.protocol.records import StoredVariant, StoredVersion
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.learning.aggregation.aggregation import sum_updates
from mirabel.learning.aggregation.closing import BaseVersion, RoundCloser
from mirabel.learning.exchange.updates import inspect_update
from mirabel.learning.model.examples import Examples, LabelledData
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.training.central import train_centrally
from mirabel.learning.variants.selection import VariantSelector
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts

MODEL = load_model(ModelSpec(tasks=(TaskSpec("stop_crowding", 10),)))
POLICY = get_policy("dpp")
DAY_BOX_COUNT, NIGHT_BOX_COUNT = 50, 10
NIGHTS_S = ((120, 600), (840, 1200))
DURATION_S, ROUND_S, TICK_S = 1200, 120, 2
FRAMES_PER_S = 8
LABEL_FRACTION, LABEL_NOISE = 0.05, 0.1


def read_views(path: Path) -> list[np.ndarray]:
    """Return the frames of the whole picture and of each quarter."""
    with av.open(path) as clip:
        images = [frame.to_image().convert("L") for frame in clip.decode(video=0)]
    width, height = np.array(images[0].size) // 2
    crops = [(x, y, x + width, y + height) for x in (0, width) for y in (0, height)]
    return [
        np.array([image.resize((28, 28), Image.Resampling.BOX, crop) for image in images])
        for crop in (None, *crops)
    ]


def compose_frames(objects: np.ndarray, backgrounds: np.ndarray) -> np.ndarray:
    return np.where(objects > 16, objects, backgrounds)


class Box:
    def __init__(self, index: int, view: np.ndarray, objects: LabelledData, seed: int) -> None:
        self.id, self.has_nights = str(index), index >= DAY_BOX_COUNT
        self.view, self.objects = view, objects
        self.generator = np.random.default_rng([seed, index])
        self.selector = VariantSelector(1)
        self.learner = VariantLearner(MODEL, POLICY, ComputeCosts(), index)
        self.variants: dict[int, int] = {}  # by the time of each tick
        self.wrong_counts = np.zeros(2, int)  # of the served models, and of version 1

    def play_round(self, base: BaseVersion, first_weights: dict, start_s: int) -> bytes | None:
        key, selector, generator = BlobKey(0, "", "model"), self.selector, self.generator
        variants = tuple(
            StoredVariant(model=key, variant=item.variant, created_version=item.created_version)
            for item in base.table.variants
        )
        version = StoredVersion(model=key, version=base.version, variants=variants)
        pointer = create_box_pointer(version, base.table, self.id, {}, reference_checksum=0)
        variant = pointer.resolve_variant(selector.variant, selector.version)
        shares = generator.dirichlet([0.3] * 10)[self.objects.labels[0]]
        frame_count = ROUND_S * FRAMES_PER_S
        rows = generator.choice(len(shares), frame_count + 1, p=shares / shares.sum())
        rows = rows[(generator.random(frame_count) < 1 / FRAMES_PER_S).cumsum()]
        for tick, tick_rows in enumerate(rows.reshape(-1, TICK_S * FRAMES_PER_S)):
            now_s = start_s + tick * TICK_S
            if variant is not None:
                selector.start_model(pointer, variant, now_s)
                self.learner.start_round(base.weights[variant], base.version, variant)
            self.variants[now_s] = selector.variant
            self.serve_frames(base, first_weights, tick_rows, now_s)
            if trial := selector.trial:
                step = self.learner.plan_trial(trial, {n: base.weights[n] for n in trial.variants})
                selector.record_trial(self.learner.run_step(step), now_s)
            while step := self.learner.plan_step(now_s):
                self.learner.run_step(step)
            variant = selector.requested_variant
        return self.learner.build_update()

    def serve_frames(
        self, base: BaseVersion, first_weights: dict, rows: np.ndarray, now_s: int
    ) -> None:
        selector, generator, count = self.selector, self.generator, len(rows)
        backgrounds = self.view.take(now_s * FRAMES_PER_S + np.arange(count), 0, mode="wrap")
        frames = compose_frames(self.objects.inputs[rows], backgrounds)
        if self.has_nights and any(start_s <= now_s < end_s for start_s, end_s in NIGHTS_S):
            frames = generator.normal(0.12 * frames, 5).clip(0, 255).astype(np.uint8)
        tasks, labels = np.zeros(count, int), self.objects.labels[0][rows]
        answers = [
            MODEL.predict(weights, frames, tasks).probabilities.argmax(axis=1)
            for weights in (base.weights[selector.variant], first_weights)
        ]
        self.wrong_counts += np.not_equal(answers, labels).sum(axis=1)
        offsets = generator.integers(1, 10, count) * (generator.random(count) < LABEL_NOISE)
        labels = (labels + offsets) % 10
        columns = (labels, answers[0] != labels, tasks + base.version, tasks + selector.variant)
        examples = Examples(frames, tasks, *columns)
        examples = examples.select_rows(generator.random(count) < LABEL_FRACTION)
        selector.observe_frames(0, now_s - np.arange(count)[::-1] / FRAMES_PER_S, frames)
        if len(examples):
            selector.observe_labels(examples, now_s)
        selector.review_choice(now_s)
        self.learner.set_focus(selector.get_focus())
        self.learner.add_examples(examples, now_s)


def close_round(closer: RoundCloser, base: BaseVersion, payloads: dict[str, bytes]) -> BaseVersion:
    summaries = {box_id: inspect_update(MODEL, item) for box_id, item in payloads.items()}
    plan = closer.plan_round(base, summaries)
    totals = {
        variant: sum_updates(MODEL, [(payloads[key], c) for key, c in terms.items()])
        for variant, terms in plan.list_sums().items()
    }
    result = closer.finish_round(base, plan, totals)
    weights = {key: MODEL.deserialize(item.model_bytes) for key, item in result.models.items()}
    return BaseVersion(base.version + bool(weights), result.table, {**base.weights, **weights})


def print_report(boxes: list[Box]) -> None:
    for name, group in (("day", boxes[:DAY_BOX_COUNT]), ("night", boxes[DAY_BOX_COUNT:])):
        counts = np.mean([box.wrong_counts for box in group], axis=0)
        served, frozen = 100 * counts / (DURATION_S * FRAMES_PER_S)
        left_count = sum(any(box.variants.values()) for box in group)
        print(
            f"{name} boxes: {left_count} of {len(group)} left the stable model; "
            f"{served:.2f}% wrong answers, and {frozen:.2f}% with version 1"
        )
    for box in boxes[:DAY_BOX_COUNT]:
        if reasons := [switch.reason for switch in box.selector.take_switches()]:
            served, frozen = 100 * box.wrong_counts / (DURATION_S * FRAMES_PER_S)
            print(
                f"    day box {box.id}: {served:.1f}%, and {frozen:.1f}% with version 1;", *reasons
            )
    (_, end_s), (return_s, _) = NIGHTS_S
    group = [box for box in boxes[DAY_BOX_COUNT:] if box.variants[end_s]]
    print(
        f"of {len(group)} on a variant at dawn, within 10 s",
        f"{sum(not box.variants[end_s + 10] for box in group)} followed the dawn",
        f"and {sum(box.variants[return_s + 10] > 0 for box in group)} the second night",
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("dataset", type=Path)
    parser.add_argument("clips", nargs="+", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--unseen-views", action="store_true", help="give version 1 only every second view"
    )
    arguments = parser.parse_args()
    halves = [np.array_split(view, 2) for path in arguments.clips for view in read_views(path)]
    with np.load(arguments.dataset) as dataset:
        images, labels = dataset["images"], dataset["labels_stop_crowding"]
    backgrounds = np.concatenate([first for first, _ in halves[:: 1 + arguments.unseen_views]])
    generator = np.random.default_rng(arguments.seed)
    frames = compose_frames(images, generator.choice(backgrounds, len(images)))
    training = LabelledData(frames[2000:50_000], (labels[2000:50_000],))
    objects = LabelledData(images[50_000:], (labels[50_000:],))
    weights = MODEL.initialize_weights(arguments.seed)
    weights = train_centrally(MODEL, weights, training, CentralSettings(), arguments.seed)
    closer = RoundCloser(MODEL, POLICY, LabelledData(frames[:2000], (labels[:2000],)))
    base = BaseVersion(1, closer.create_table(weights), {0: weights})
    views = [halves[index][1] for index in generator.permutation(len(halves))]
    boxes = [
        Box(index, views[index % len(views)], objects, arguments.seed)
        for index in range(DAY_BOX_COUNT + NIGHT_BOX_COUNT)
    ]
    for start_s in range(0, DURATION_S, ROUND_S):
        payloads = {
            box.id: item for box in boxes if (item := box.play_round(base, weights, start_s))
        }
        base = base._replace(serving_counts=Counter(box.selector.variant for box in boxes))
        base = close_round(closer, base, payloads)
    print_report(boxes)


if __name__ == "__main__":
    main()
