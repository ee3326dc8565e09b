"""A box with two cameras of one task, whose conditions change. A model is its rates of error."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from mirabel.learning.exchange.variants import ModelPointer, VariantPointer
from mirabel.learning.model.examples import CameraExamples
from mirabel.learning.variants.cameras import NAMED_CAMERAS
from mirabel.learning.variants.selection import VariantSelector
from mirabel.learning.variants.signatures import (
    create_input_reference,
    describe_frames,
    encode_signature,
)
from mirabel.learning.variants.trials import TrialResult, TrialRows, TrialScore, compute_z_score

FRONT, REAR = NAMED_CAMERAS[:2]
NIGHT_VARIANT, GLARE_VARIANT, TILT_VARIANT = 1, 2, 3
TICK_S, TICK_FRAME_COUNT = 2.5, 20


class Lighting(NamedTuple):
    gain: float
    offset: float
    error_rates: tuple[float, ...]  # by model


LIGHTINGS = {
    "day": Lighting(1.0, 0, (0.05, 0.6, 0.4, 0.3)),
    "one_class": Lighting(1.1, -8, (0.05, 0.6, 0.4, 0.3)),
    "tilt": Lighting(1.0, 0, (0.6, 0.8, 0.7, 0.05)),
    "night": Lighting(0.26, 0, (0.6, 0.1, 0.8, 0.7)),
    "glare": Lighting(1.6, 20, (0.4, 0.8, 0.1, 0.6)),
    "fog": Lighting(0.25, 58, (0.3, 0.65, 0.7, 0.5)),
    "bright_fog": Lighting(0.25, 100, (0.3, 0.65, 0.7, 0.5)),
    "haze": Lighting(0.7, 70, (0.05, 0.5, 0.3, 0.3)),
}
_NAMES = list(LIGHTINGS)
_GAINS, _OFFSETS, _ERROR_RATES = map(np.array, zip(*LIGHTINGS.values(), strict=True))
# The share of frames that are dark. The others are daylight.
MIXES = {"shadows": 0.2, "lamps": 0.35, "few_lamps": 0.92}


def draw_frames(generator, condition, count):
    """Return the frames, and the index of each one's lighting."""
    is_dark = generator.random(count) < MIXES.get(condition, 0)
    base = _NAMES.index("day" if condition in MIXES else condition)
    indices = np.where(is_dark, _NAMES.index("night"), base)
    means, contrasts = generator.normal([120, 30], [6, 2], (count, 1, 1, 2)).transpose(3, 0, 1, 2)
    frames = generator.normal(means, contrasts, (count, 16, 16))
    frames = frames * _GAINS[indices, None, None] + _OFFSETS[indices, None, None]
    return frames.clip(0, 255).astype(np.uint8), indices


def create_reference(*conditions):
    generator, count = np.random.default_rng(0), 512 // len(conditions)
    frames = [draw_frames(generator, item, count)[0] for item in conditions]
    return create_input_reference(np.concatenate(frames))


def create_offer(variant, condition):
    frames, _ = draw_frames(np.random.default_rng(variant), condition, 48)
    signature = encode_signature(describe_frames(frames).statistics.mean(axis=0))
    return VariantPointer(variant, 2, "", None, False, (0,), 10, (0.1,), signature=signature)


DAY_REFERENCE, MIXED_REFERENCE = create_reference("day"), create_reference("day", "day", "night")
OFFERS = tuple(map(create_offer, (1, 2, 3), ("night", "glare", "tilt")))


class Bus:
    def __init__(self, seed=0, trains_scales=True, offers=OFFERS):
        self.pointer = ModelPointer(5, "", None, offers, None, (0.05,), 0, DAY_REFERENCE)
        self.pointer = replace(self.pointer, trains_scales=trains_scales)
        self.generator, self.now_s = np.random.default_rng(seed), 0.0
        self.selector, self.has_coverage, self.has_compute = VariantSelector(1), True, True
        self.reboot()

    def reboot(self):
        """Only the stored selection remains."""
        old, self.selector, self._rows = self.selector, VariantSelector(1), TrialRows()
        self.request_count = 0
        self.selector.restored_clean_cameras = frozenset(old.stable_cameras)
        self.selector.start_model(self.pointer, old.variant, self.now_s)

    def start_version(self, variant=None, **changes):
        self.pointer = replace(self.pointer, version=self.pointer.version + 1, **changes)
        variant = self.selector.variant if variant is None else variant
        self.selector.start_model(self.pointer, variant, self.now_s)

    def get_models(self):
        """Return the models that the server would use for the front and the rear camera."""
        stable_cameras = self.selector.stable_cameras
        return tuple(0 if x in stable_cameras else self.selector.variant for x in (FRONT, REAR))

    def run(self, duration_s, front, rear=None, labelled=(), only_mistakes=False):
        """Return `[ticks, cameras]`: the expected error of the answers over the stable model's."""
        conditions, losses = {FRONT: front, REAR: rear or front}, []
        for _ in range(round(duration_s / TICK_S)):
            self.now_s += TICK_S
            times_s = self.now_s - TICK_S * np.arange(TICK_FRAME_COUNT)[::-1] / TICK_FRAME_COUNT
            for (camera, condition), model in zip(conditions.items(), self.get_models()):  # noqa: B905
                frames, indices = draw_frames(self.generator, condition, TICK_FRAME_COUNT)
                losses.append((_ERROR_RATES[indices, model] - _ERROR_RATES[indices, 0]).mean())
                self.selector.inputs.open_camera(camera, str(camera)).monitor.task_mask = 1
                self.selector.observe_frames(camera, times_s, frames)
                self.request_count += len(frames)
                if camera in labelled:
                    self.post_labels(camera, frames[::2], indices[::2], model, only_mistakes)
            self._act_on_selector()
        return np.reshape(losses, (-1, 2))

    def post_labels(self, camera, frames, indices, model=0, only_mistakes=False):
        """The label of a frame is the index of its lighting."""
        is_wrong = self.generator.random(len(frames)) < _ERROR_RATES[indices, model]
        zeros = np.zeros(len(frames), np.int64)
        columns = (zeros + self.pointer.version, zeros + model, zeros + camera)
        examples = CameraExamples(frames, zeros, indices, is_wrong, *columns)
        if examples := examples.select_rows(is_wrong | (not only_mistakes)):
            self.selector.request_counts = [self.request_count]
            self.selector.observe_labels(examples, self.now_s)
            self._rows.add_examples(examples, self.now_s)

    def _act_on_selector(self):
        selector = self.selector
        selector.review_choice(self.now_s)
        if (trial := selector.trial) and self.has_compute:
            rows, scores = self._rows.select_rows(trial, selector.variant), []
            was_wrong = np.array([row.is_wrong for row in rows])
            for variant in trial.variants if rows else ():
                rates = _ERROR_RATES[[row.label for row in rows], variant]
                is_wrong = self.generator.random(len(rows)) < rates
                z_score = compute_z_score(was_wrong, is_wrong)
                scores.append(TrialScore(variant, z_score, is_wrong.mean()))
            selector.record_trial(TrialResult(trial, tuple(scores)), self.now_s)
        if selector.requested_variant is not None and self.has_coverage:
            selector.start_model(self.pointer, selector.requested_variant, self.now_s)
            selector.review_choice(self.now_s)
