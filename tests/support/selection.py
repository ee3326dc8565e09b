"""A box that only chooses variants. A model here is its error rate on the box's labels."""

import numpy as np
from msgspec.structs import replace

from mirabel.learning.exchange.variants import ModelPointer, VariantPointer
from mirabel.learning.model.examples import Examples
from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA
from mirabel.learning.variants.selection import VariantSelector
from mirabel.learning.variants.signatures import (
    create_input_reference,
    describe_frames,
    encode_signature,
)
from mirabel.learning.variants.trials import TrialResult, TrialRows, TrialScore, compute_z_score

DAY, NIGHT, FOG = 120, 60, 180  # mean brightness; that of a scene varies by 3


def draw_frames(generator, brightness, count):
    """The first value of each is free for a label's difficulty."""
    frames = generator.normal(generator.normal(brightness, 3, (count, 1, 1)), 30, (count, 16, 16))
    frames[:, 0, 0] = 0
    return frames


def draw_statistics(brightness, count, seed=0):
    return describe_frames(draw_frames(np.random.default_rng(seed), brightness, count)).statistics


def create_signature(brightness, seed=0, count=16):
    return encode_signature(draw_statistics(brightness, count, seed).mean(axis=0))


REFERENCE = create_input_reference(draw_frames(np.random.default_rng(0), DAY, 512))


def create_offer(variant, contributor_count=10, task_indices=(0,), brightness=None):
    offer = VariantPointer(variant, 3, "", None, False, task_indices, contributor_count, (0.2, 0.2))
    return replace(offer, signature=create_signature(brightness)) if brightness else offer


class Box:
    """Gets one label a second for each of `tasks`, and acts on the selector as an agent would."""

    def __init__(self, *variants, start_variant=0, tasks=(0,), error_rate=0.1, seed=0):
        self.offer = ModelPointer(5, "", None, variants, None, (error_rate,) * 2, 0, REFERENCE)
        self.selector, self.rows = VariantSelector(2), TrialRows()
        self.selector.start_model(self.offer, start_variant, 0.0)
        self.selector.take_switches()
        self.generator = np.random.default_rng(seed)
        self.tasks, self.cameras = tasks, tasks
        self.now_s = 0.0
        self.trials = []
        self.brightnesses, self.input_generator = {}, np.random.default_rng([seed, 1])

    def run(self, duration_s, error_rates, brightness=DAY, has_compute=True):
        """`error_rates` is by variant. It and `brightness` may be a dict by task."""
        selector = self.selector
        for _ in range(duration_s):
            self.now_s += 1
            for camera in self.cameras:
                mean = brightness[camera] if isinstance(brightness, dict) else brightness
                self.brightnesses[camera] = mean
                self.add_frames(camera, mean)
            rates = error_rates if isinstance(error_rates, dict) else [error_rates] * 2
            for task in self.tasks:
                variant = 0 if task in selector.stable_task_indices else selector.variant
                # One draw per input, so that a better model is right wherever a worse one is.
                difficulty = self.generator.random()
                is_wrong = difficulty < rates[task][variant]
                self.add_label(task, is_wrong, self.offer.version, variant, difficulty)
            selector.review_choice(self.now_s)
            if has_compute and selector.trial:
                self._run_trial(selector.trial, rates)
            if selector.requested_variant is not None:
                selector.start_model(self.offer, selector.requested_variant, self.now_s)
        return selector.variant

    def wait_for_trial(self, error_rates):
        end_s = self.now_s + 100
        while not self.selector.trial:
            assert self.now_s < end_s
            self.run(1, error_rates, has_compute=False)

    def add_frames(self, camera, brightness, count=8):
        times_s = self.now_s - np.arange(count)[::-1] / count
        frames = draw_frames(self.input_generator, brightness, count)
        self.selector.observe_frames(camera, times_s, frames)

    def add_label(self, task, is_wrong, version, variant=0, difficulty=0.0):
        mean = self.brightnesses.get(task, self.brightnesses.get(ALL_TASKS_CAMERA, DAY))
        (frame,) = draw_frames(self.input_generator, mean, 1)
        frame[0, 0] = difficulty
        values = (frame, task, 0, is_wrong, version, variant)
        examples = Examples(*(np.array([value]) for value in values))
        self.selector.observe_labels(examples, self.now_s)
        self.rows.add_examples(examples, self.now_s)

    def start_version(self, variant, **changes):
        self.offer = replace(self.offer, version=self.offer.version + 1, **changes)
        self.selector.start_model(self.offer, variant, self.now_s)

    def take_reasons(self):
        return [switch.reason for switch in self.selector.take_switches()]

    def _run_trial(self, trial, rates):
        self.trials.append(trial)
        rows = self.rows.select_rows(trial, self.selector.variant)
        was_wrong, scores = np.array([row.is_wrong for row in rows]), []
        for variant in trial.variants if rows else ():
            is_wrong = np.array([row.input[0, 0] < rates[row.task_index][variant] for row in rows])
            scores.append(
                TrialScore(variant, compute_z_score(was_wrong, is_wrong), is_wrong.mean())
            )
        self.selector.record_trial(TrialResult(trial, tuple(scores)), self.now_s)
