"""Which variant a box serves, and for which cameras: inputs choose, and labels check.

The selector has no clock and runs no model. Its caller passes in frames, labels and the results of
trials, and acts on `requested_variant`, `trial` and `stable_cameras`. The stable model answers a
camera unless that camera's own frames or labels favour the variant. README.md lists the rules.
"""

import functools
import math
from collections.abc import Collection, Iterable, Sequence
from typing import Literal, NamedTuple, get_args

import numpy as np

from mirabel.learning.exchange.variants import STABLE, VARIANT_COUNT_MAX, ModelPointer
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import CameraExamples, Examples
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.alarms import TaskAlarms
from mirabel.learning.variants.cameras import (
    ALL_TASKS_CAMERA,
    NAMED_CAMERAS,
    UNKNOWN_CAMERA,
    get_task_mask,
)
from mirabel.learning.variants.corrections import CorrectionDetector
from mirabel.learning.variants.evidence import Camera, describe_condition
from mirabel.learning.variants.input_matching import InputMatcher, select_one_drift
from mirabel.learning.variants.late_labels import (
    LabelFilter,
    LabelRows,
    LateLabels,
    encode_distance_function,
)
from mirabel.learning.variants.signatures import (
    SignatureSpace,
    describe_frames,
    encode_signature,
    is_separable,
)
from mirabel.learning.variants.trials import TRIAL_ROW_COUNT, Trial, TrialResult
from mirabel.scheduling.detection import ALARM_SCORE, CERTAIN_SCORE, SCORE_MAX, SUSPECTED_SCORE

_Z_SCORE_MIN = 1.7  # a model wins a trial with this paired statistic
_JOINING_Z_SCORE_MIN = 1.0  # against the stable model, whose alarm is evidence too
# For a stable model that still errs as in the drift. Hundreds of boxes try it on a young variant.
# A variant whose signature is of other frames needs as much.
_REVOKING_Z_SCORE_MIN = 2.6
# Two consecutive ties move a box. In a longer series of trials than this, two occur by chance.
_SHORT_SERIES_TRIAL_COUNT = 6
_EARLY_Z_SCORE_MIN = 2.0  # of a trial that is repeated as labels arrive
_TRIAL_SCORE_MIN = 9.0  # above an alarm's, since any model may win on the rows of a false one
_TRIAL_TIMEOUT_S = 6.0
_TRIAL_INTERVAL_S = 30.0
# Labels check a variant whose inputs are present this rarely, once the stable model has lost.
_STABLE_TRIAL_INTERVAL_MAX_S = 900.0
# An input drift that has made no variant by then is harmless or cannot be learned without labels.
_INPUT_ALARM_TIMEOUT_S = 600.0
_FILTERED_CAMERA_COUNT_MAX = 40  # bounds the size of a `TrainingFocus`
_CORRECT_LABEL_COUNT_MIN, _CORRECT_ERROR_RATE_MAX = 6, 0.2
_STABLE_EXCESS_MAX = 0.03  # over its error before the drift, in a trial
_BOOT_TIMEOUT_S = (
    120.0  # a camera whose first request comes later is new, and has no earlier choice
)
# For each trial of a task that moved with no labels of its own, or whose inputs give no evidence.
_TASK_TRIAL_LABEL_COUNT = 16
# Where labels are that scarce, the stable model is also tried on those so far, from this many on.
_EARLY_TRIAL_LABEL_COUNT = 4

Reason = Literal["assigned", "inputs", "labels", "untested", "withdrawn", "late_labels"]
SWITCH_REASONS: tuple[Reason, ...] = get_args(Reason)


class Switch(NamedTuple):
    variant: int
    task_indices: frozenset[int]  # the tasks that need it; none for the stable model
    reason: Reason


class TrainingFocus(NamedTuple):
    """What the selector tells the learner. The first two have one element per task."""

    drift_scores: tuple[int, ...] = ()
    onsets_s: tuple[float, ...] = ()  # earlier labels describe conditions that have ended
    clean_task_indices: tuple[int, ...] = ()  # on cameras without the drift that it is learning
    variant_task_indices: tuple[int, ...] = ()  # as `VariantSelector.task_indices`
    drifted_cameras: tuple[tuple[int, float], ...] = ()  # by their inputs, each with its onset
    signature: bytes = b""  # these two are as in `TrainingRecord`
    is_late: bool = False
    label_filter: LabelFilter = LabelFilter()
    # A label from before the onset is trained on if one of these answered, and the filter keeps it.
    earlier_variants: tuple[int, ...] = ()
    revoked_variant: int = STABLE  # as in `TrainingRecord`
    preserved_task_indices: tuple[int, ...] = ()  # they must keep the stable model's answers

    @property
    def is_alarmed(self) -> bool:
        return max(self.drift_scores, default=0) >= ALARM_SCORE


@functools.lru_cache(256)
def _list_masked_tasks(mask: int, task_count: int) -> frozenset[int]:
    return frozenset(task for task in range(task_count) if mask >> task & 1)


class VariantSelector:
    def __init__(self, task_count: int) -> None:
        """`task_count` is the least that any version has."""
        self.alarms = TaskAlarms()
        self.version, self.variant = 0, STABLE  # of the served model
        self.task_indices = frozenset[int]()  # the tasks that need that variant
        self.restored_clean_cameras = frozenset[int]()  # that did not need it before this boot
        self.waiting_cameras = frozenset[int]()  # their inputs match a variant that they lack
        self.drift_label_count = 0  # of all labels so far that were of its own drifts
        self.request_counts: Sequence[int] = ()  # by task, since the boot; set it before new labels
        self.trial: Trial | None = None  # until `record_trial`
        self._switches: list[Switch] = []
        self._task_count = task_count
        self._models = ModelPointer(0, "").models
        self._started: tuple[ModelPointer, int] | None = None  # the last `start_model`
        self._requested: Switch | None = None
        self.inputs = InputMatcher()
        self._cameras = self.inputs.cameras
        self._clean_cameras = frozenset[int]()  # no evidence favours the served variant for these
        self._alarmed_cameras: list[int] = []  # of the one drift that the box is to learn
        self._has_new_input_alarm = False
        self._late, self._has_unknown_labels = LateLabels(), False
        self._corrections, self._is_untested = CorrectionDetector(), False
        self._revoked_variant, self._revoked_at_s = STABLE, -math.inf
        self._late_switch_count = 0
        self._distance_functions: dict[tuple[SignatureSpace, bytes], bytes] = {}  # by position
        self._late_variant: int | None = None  # set while the box trains on late labels
        self._onsets_s: dict[int, float] = {}
        # For each of `task_indices` whose labels have shown no drift: those since its last trial.
        self._assumed_label_counts: dict[int, int] = {}
        # Those that the variant answered before this boot, until their first review.
        self._restored_cameras, self._booted_at_s = frozenset[int](), -math.inf
        self._reset_trials(-math.inf)

    def _reset_trials(self, now_s: float) -> None:
        self._tie_counts: dict[int, int] = {}  # consecutive, with the served one in routine trials
        self._beaten_variants = set[int]()  # those that lost any trial to it
        self._series_trial_count = 0  # since a trial last moved the box
        self._stable_lost_at_s = now_s  # at a switch, or in a trial
        self._tried_tasks: tuple[int, ...] = ()  # whose present alarm has had a trial
        self._tried_at_s, self._untried_label_count = now_s, 0  # of drifted tasks, since then
        self._switched_at_s = now_s
        self._task_trial: Trial | None = None  # of one assumed task, if running or undecided
        self._early_trial: Trial | None = None  # the last
        self._early_label_count = 0  # its `_untried_label_count`

    @property
    def requested_variant(self) -> int | None:
        """It stands until `start_model` gets that variant, or another version."""
        return None if self._requested is None else self._requested.variant

    @property
    def stable_routes(self) -> tuple[int, ...]:
        """The tasks whose own routes the stable model should answer while the box has a variant.

        A route with no frame yet is included, since its first frame may come during an outage.
        """
        routes = {*range(self._task_count)} - self.task_indices
        if (served := self._models[self.variant]).is_harmless and self.task_indices:
            routes &= {*served.task_indices}  # which the gate did not measure
        return () if self.variant == STABLE else tuple(sorted(routes))

    @property
    def stable_task_indices(self) -> tuple[int, ...]:
        """The tasks that have had a frame, and that the stable model answers beside a variant."""
        stable_cameras = self._cameras.keys() & self.stable_cameras
        return tuple(sorted(self._collect_tasks(stable_cameras) - self.task_indices))

    @property
    def stable_cameras(self) -> tuple[int, ...]:
        """`stable_routes`, and the other cameras that the variant must not answer."""
        if self.variant == STABLE:
            return ()
        others = {key for key in self._cameras if self.get_camera_model(key) == STABLE}
        others |= self._clean_cameras  # after a boot, some have sent no frame yet
        others = {key for key in others if key >= ALL_TASKS_CAMERA or key in self.task_indices}
        others |= self._list_new_cameras(range(ALL_TASKS_CAMERA, NAMED_CAMERAS.stop))
        if not self.task_indices:
            others.update((ALL_TASKS_CAMERA, *NAMED_CAMERAS))
        return tuple(sorted(others.union(self.stable_routes)))

    @property
    def new_routes(self) -> tuple[int, ...]:
        """The stable model answers these too, but a boot must not take their tasks for clean."""
        return tuple(sorted(self._list_new_cameras(self.task_indices)))

    def _list_new_cameras(self, cameras: Iterable[int]) -> set[int]:
        """Return those with no frame yet, and so with no evidence.

        A box of routes alone does not load a second whole model for a camera that may never come.
        """
        if self.inputs.follows_drifts and max(self._cameras, default=0) < NAMED_CAMERAS.start:
            return set()
        return {*cameras} - self._cameras.keys() - self._restored_cameras

    @property
    def has_drift(self) -> bool:
        has_alarm = self._has_new_input_alarm or bool(self.alarms.list_labelled_tasks())
        return self.variant != STABLE or self._late_variant is not None or has_alarm

    @property
    def has_own_drift(self) -> bool:
        """Unlike `has_drift`, it is False for a box that only trains on late labels."""
        is_needed = self._requested is not None and bool(self._requested.task_indices)
        return bool(self.task_indices or self._list_alarmed_tasks() or is_needed)

    def count_variant_peers(self) -> int:
        """Return how many boxes last trained the variant, if this box's cameras need it."""
        return self._models[self.variant].contributor_count if self.task_indices else 0

    def get_camera_model(self, camera: int) -> int:
        is_clean = self.task_indices.isdisjoint(self._list_camera_tasks(camera))
        return STABLE if is_clean or camera in self._clean_cameras else self.variant

    def list_divided_tasks(self) -> frozenset[int]:
        """Return the tasks that the stable model answers on named cameras that have the variant."""
        named = [x for x in self._cameras if x in NAMED_CAMERAS] if self.task_indices else []
        if not (users := [key for key in named if self.get_camera_model(key) != STABLE]):
            return frozenset()
        changed = self._collect_tasks(x for x in users if self._cameras[x].has_changed_frames)
        return self._collect_tasks(users).intersection(self.stable_routes) - changed

    def take_switches(self) -> list[Switch]:
        """Return the switches since the last call."""
        switches, self._switches = self._switches, []
        return switches

    @property
    def is_alarmed(self) -> bool:
        """As `get_focus().is_alarmed`."""
        return max(self._list_drift_scores(), default=0) >= ALARM_SCORE

    def list_drifted_cameras(self) -> list[int]:
        """Return the cameras of `get_focus().drifted_cameras`."""
        return self._alarmed_cameras or self._list_confirmed_cameras()

    def _list_drift_scores(self) -> tuple[int, ...]:
        certain, late_variant = self.alarms.input_tasks, self._late_variant
        if late_variant is not None and (self.variant == STABLE or self.variant != late_variant):
            late = self._late.current
            certain = certain.union(late.task_indices if late else self.task_indices)
        detectors = enumerate(self.alarms.detectors)
        return tuple([int(SCORE_MAX if task in certain else x.score) for task, x in detectors])

    def get_focus(self) -> TrainingFocus:
        is_late = self._late_variant is not None
        late = self._late.current if is_late else None
        needed = late.task_indices if late else self.task_indices
        tasks, drifted = range(len(self.alarms.detectors)), needed.union(self._list_alarmed_tasks())
        has_clean_cameras = drifted and all(
            len(self._list_camera_tasks(x)) < 2 for x in self._cameras
        )
        cameras = self.list_drifted_cameras()
        statistics = late.statistics if late else self._compute_drift_statistics(drifted)
        is_overruled = statistics is not None and any(
            map(self.inputs.is_overruled, self._select_cameras(drifted).values())
        )
        return TrainingFocus(
            self._list_drift_scores(),
            tuple(self._onsets_s.get(task, -math.inf) for task in tasks),
            tuple(task for task in tasks if has_clean_cameras and task not in drifted),
            tuple(sorted(needed)),
            tuple((key, self._cameras[key].onset_s) for key in cameras),
            b"" if statistics is None or is_overruled else encode_signature(statistics),
            is_late,
            self._create_label_filter(),
            self._list_earlier_variants(),
            self._revoked_variant,
            () if is_late or has_clean_cameras else self._list_preserved_tasks(drifted),
        )

    def _list_preserved_tasks(self, drifted: frozenset[int]) -> tuple[int, ...]:
        """Return the other tasks of the cameras with a drift that only labels show."""
        cameras = self._select_cameras(drifted) if drifted else {}
        if not cameras or any(camera.has_changed_frames for camera in cameras.values()):
            return ()
        learned = drifted.union(self._models[self.variant].task_indices)
        return tuple(sorted(self._collect_tasks(cameras) - learned))

    def keeps_camera_models(self, pointer: ModelPointer, variant: int) -> bool:
        """Return True only if `start_model` would not change `stable_cameras` or the tasks."""
        if variant != self.variant or variant not in pointer.list_kept_variants(self.version):
            return False
        old, new = self._models[variant], pointer.models[variant]
        return (
            (old.is_harmless, old.task_indices) == (new.is_harmless, new.task_indices)
            and self.inputs.follows_drifts != pointer.trains_scales
            and len(pointer.error_rates) <= self._task_count
        )

    def start_model(self, pointer: ModelPointer, variant: int, now_s: float) -> None:
        """Record that the box serves `variant` of `pointer`. It is harmless to repeat this."""
        if (pointer, variant) == self._started:
            return
        self._started = (pointer, variant)
        switch, kept = self._requested, pointer.list_kept_variants(self.version)
        is_other_model = variant != self.variant or variant not in kept
        is_booting = self.version == 0
        labelled = self._list_chosen_cameras() if is_other_model else []
        if self._revoked_variant not in kept or self._revoked_variant == variant != self.variant:
            self._revoked_variant = STABLE
        # A tag for a canary changes the models within a version.
        if pointer.version != self.version or pointer.models.keys() != self._models.keys():
            self._requested, self.trial, self._tried_tasks = None, None, ()
            self.inputs.accept_offers(tuple(pointer.models.values()), kept)
        self.inputs.accept_reference(pointer.input_reference)
        self.inputs.follows_drifts = not pointer.trains_scales
        self.version, self.variant, self._models = pointer.version, variant, pointer.models
        self._task_count = max(self._task_count, len(pointer.error_rates))
        self.alarms.accept_pointer(pointer, variant, self._task_count)
        if not is_other_model:
            return
        clean = self.restored_clean_cameras if is_booting else frozenset()
        if switch is None or switch.variant != variant:
            tasks = self._list_variant_tasks(variant)
            is_late = self._late_variant is not None or tasks | {ALL_TASKS_CAMERA} <= clean
            tasks = frozenset() if is_late else tasks - clean or tasks
            switch = Switch(variant, tasks, "withdrawn" if variant == STABLE else "assigned")
            if tasks:
                self._accept_untested_variant(variant, labelled, is_founder=True)
        is_restored = is_booting and bool(switch.task_indices)
        self._has_unknown_labels |= is_restored
        self._restored_cameras = frozenset(range(NAMED_CAMERAS.stop * is_restored)) - clean
        self._booted_at_s = now_s
        self._apply_switch(switch, now_s, is_other_model)
        self._clean_cameras |= clean

    def observe_frames(self, camera: int, times_s: Array, frames: Array) -> None:
        """Open a named camera with `inputs.open_camera` first."""
        entry = self._cameras.get(camera) or self.inputs.open_camera(camera)
        tasks = self.task_indices.union(self.alarms.list_labelled_tasks())
        is_suspected = bool(tasks and tasks & self._list_camera_tasks(camera))
        self.inputs.add_frames(entry, times_s, frames, is_suspected)

    def observe_labels(self, examples: Examples, now_s: float) -> None:
        # Many labels that show few errors are of no drift, ended or not.
        is_correct = (
            len(examples) >= _CORRECT_LABEL_COUNT_MIN
            and np.count_nonzero(examples.is_wrong) / len(examples) < _CORRECT_ERROR_RATE_MAX
        )
        new_cameras = [key for key, x in self._cameras.items() if x.view and x.history is None]
        is_quiet, statistics = not (self._late.drifts or new_cameras), None
        if is_quiet and (is_correct or self.inputs.are_ordinary(examples.inputs)):
            self._late.count_labels(0, len(examples), now_s)
        elif space := self.inputs.label_space:
            statistics, tasks = describe_frames(examples.inputs).statistics, examples.task_indices
            labels = LabelRows(statistics, tasks)
            present, known = self._list_conditions()
            is_late = self._late.add_labels(space, labels, present, known, now_s)
            if self.has_own_drift and any(x.is_drifted for x in self._cameras.values()):
                self._late.add_other_conditions(space, labels, is_late, present + known)
            for key in new_cameras if self.version else ():  # no model has an error rate before
                own = self._list_camera_tasks(key)
                rows = np.isin(tasks, [*own]) & (examples.variants == STABLE) & ~is_late
                if rows.any():
                    rate = self.alarms.predict_stable_error(own) + _STABLE_EXCESS_MAX
                    outcomes = (statistics[rows], examples.is_wrong[rows])
                    self.inputs.judge_first_view(self._cameras[key], *outcomes, rate)
            examples, statistics = examples.remove_rows(is_late), statistics[~is_late]
        examples = self._remove_corrections(examples)
        if statistics is not None and len(statistics) != len(examples):
            statistics = None
        attributed = self._attribute_labels(examples, statistics, now_s)
        stable = self.stable_task_indices
        self.alarms.observe_labels(
            attributed, self.task_indices, stable, now_s, self.list_divided_tasks()
        )
        drifted = self.task_indices.union(self._list_alarmed_tasks())
        count = sum(task in drifted for task in examples.task_indices.tolist())
        self._untried_label_count += count
        self.drift_label_count += count
        for task in self._assumed_label_counts:
            is_counted = (examples.task_indices == task) & (examples.variants == self.variant)
            self._assumed_label_counts[task] += int(np.count_nonzero(is_counted))

    def _remove_corrections(self, examples: Examples) -> Examples:
        """Labels of mistakes alone still train, but what they chose is void."""
        if doubtful := self._corrections.list_doubtful_tasks(examples, self._predict_error_count):
            examples = examples.select_rows(~np.isin(examples.task_indices, doubtful))
        for task in self._corrections.observe_labels(examples, self._is_untested):
            for detector in self.alarms.detectors[task : task + 1]:
                detector.reset_scores()
            self.alarms.forget_cameras(cameras := self._select_cameras({task}))
            for camera in cameras.values():
                camera.label_evidence.clear()
            self.trial, self._untried_label_count, self._revoked_variant = None, 0, STABLE
        if tasks := self._corrections.task_indices:
            return examples.select_rows(~np.isin(examples.task_indices, [*tasks]))
        return examples

    def _predict_error_count(self, task: int) -> float:
        if task >= min(len(self.request_counts), len(self.alarms.detectors)):
            return 0.0
        return self.request_counts[task] * self.alarms.predict_stable_error([task])

    def _attribute_labels(
        self, examples: Examples, statistics: Array | None, now_s: float
    ) -> Examples:
        """Score the cameras that share a task. Return the labels that may move a camera."""
        tasks = {key: self._list_camera_tasks(key) for key in self._cameras}
        is_shared = sum(map(len, tasks.values())) > len(frozenset[int]().union(*tasks.values()))
        # Scales fit one condition, so their variant cannot take a camera that sees another.
        is_exclusive = bool(self.task_indices) and not self.inputs.follows_drifts
        wrong_count = int(np.count_nonzero(examples.is_wrong))
        # Frames may be present for the box, and yet late for the camera that sent them.
        has_drift = any(x.is_drifted or x.was_mixed for x in self._cameras.values())
        may_be_late = (has_drift and len(self._cameras) > 1) or self.inputs.label_space is None
        # Otherwise that is worth the statistics only for labels that may lead to a move.
        may_be_late |= not self.task_indices and any(
            x.score + wrong_count >= ALARM_SCORE for x in self.alarms.detectors
        )
        if not (is_shared or is_exclusive or may_be_late):
            return examples
        cameras = np.full(len(examples), UNKNOWN_CAMERA)
        if isinstance(examples, CameraExamples):
            cameras[:] = examples.cameras
        for task in set(examples.task_indices[cameras == UNKNOWN_CAMERA].tolist()):
            own = self._select_cameras({task}).items()
            active = [key for key, x in own if x.monitor.find_fault(now_s) != "absent"]
            if len(active) < 2:
                rows = (cameras == UNKNOWN_CAMERA) & (examples.task_indices == task)
                cameras[rows] = active[0] if active else task
        is_usable = (cameras != UNKNOWN_CAMERA) | (examples.variants != STABLE)
        for key in self._cameras.keys() & cameras.tolist():
            model, camera, rows = self.get_camera_model(key), self._cameras[key], cameras == key
            if model == STABLE and is_exclusive:
                is_usable[rows] = self.inputs.is_plausible(camera, self.variant)
            if model == STABLE and may_be_late and np.count_nonzero(examples.is_wrong[rows]):
                frames = (examples.inputs[rows], None if statistics is None else statistics[rows])
                is_usable[rows] &= self.inputs.find_present_rows(camera, *frames)
            if is_shared and (rows := rows & is_usable & (examples.variants == model)).any():
                self.alarms.observe_camera_labels(key, examples.select_rows(rows), now_s)
        return examples.remove_rows(~is_usable)

    @property
    def awaits_unused_labels(self) -> bool:
        """Whether the box has started on a variant, and its filter lacks the log's conditions."""
        has_filter = self._has_unknown_labels and self.inputs.label_space is not None
        return has_filter and self.has_own_drift

    def needs_unused_labels(self, round_number: int, used: UsedLabels, now_s: float) -> bool:
        """Return whether to read the log, and pass the result to `observe_unused_labels`."""
        if self.awaits_unused_labels:
            return True
        is_free = not self.has_own_drift and self.inputs.label_space is not None
        return is_free and self._late.begin_review(round_number, used.has_waiting_labels, now_s)

    def observe_unused_labels(self, rows: LabelRows, round_number: int, now_s: float) -> None:
        is_awaited, self._has_unknown_labels = self.awaits_unused_labels, False
        if space := self.inputs.label_space:
            present, known = self._list_conditions()
            if not is_awaited:
                self._late.finish_review(space, rows, present, known, round_number, now_s)
            elif row_count := len(rows.task_indices):
                is_late = np.zeros(row_count, np.bool)
                self._late.add_other_conditions(space, rows, is_late, present + known)

    def review_choice(self, now_s: float) -> None:
        """Act on the inputs and the alarms. Call this after new frames or labels, and regularly."""
        self.alarms.expire_scores(now_s)
        if now_s > self._revoked_at_s + _STABLE_TRIAL_INTERVAL_MAX_S:
            self._revoked_variant = STABLE
        self._review_camera_labels()
        self._review_inputs(now_s)
        self._end_outdated_alarms(now_s)
        self._review_late_labels(now_s)
        alarmed = self.alarms.list_labelled_tasks()
        for task in {*alarmed} - self.alarms.input_tasks:
            self._onsets_s[task] = self.alarms.detectors[task].onset_s
        if self._requested is not None:
            return
        # A move without a trial needs a certain alarm, since no trial may follow to undo it.
        certain = self._list_certain_tasks()
        if self.variant != STABLE and not certain <= self.task_indices:
            for camera in self._list_labelled_cameras(certain - self.task_indices):
                self.inputs.overrule_camera(camera, self.variant)
            self._request_switch(Switch(self.variant, self.task_indices | certain, "labels"), now_s)
        elif self.variant == STABLE or self.task_indices:
            self._plan_trial(bool(certain), now_s)

    def record_trial(self, result: TrialResult, now_s: float) -> None:
        trial = result.trial
        if trial != self.trial:
            return
        self.trial = None
        error_rate_max = self.alarms.predict_stable_error(trial.task_indices) + _STABLE_EXCESS_MAX
        # Matching a young variant is not enough: the stable model would be trained on the drift.
        scores = [
            item
            for item in result.scores
            if item.variant != STABLE
            or item.error_rate <= error_rate_max
            or item.z_score >= _REVOKING_Z_SCORE_MIN
        ]
        if trial == self._early_trial:
            if any(
                x.z_score >= _EARLY_Z_SCORE_MIN and x.error_rate <= error_rate_max for x in scores
            ):
                self._request_variant(STABLE, trial, now_s)
            return
        if trial == self._task_trial:
            (task,) = trial.task_indices
            if any(score.z_score >= 0 for score in scores):
                self._reject_variant({task})
                switch = Switch(self.variant, self.task_indices - {task}, "labels")
                self._request_switch(switch, now_s)
            elif any(score.z_score <= -_Z_SCORE_MIN for score in result.scores):
                del self._assumed_label_counts[task]
                self._task_trial = None
            return
        self._beaten_variants |= {item.variant for item in scores if item.z_score <= -_Z_SCORE_MIN}
        tied = {item.variant for item in scores if item.z_score >= 0 and not self._tried_tasks}
        self._tie_counts = {variant: self._tie_counts.get(variant, 0) + 1 for variant in tied}
        self._series_trial_count += 1
        tie_count_min = 2 if self._series_trial_count <= _SHORT_SERIES_TRIAL_COUNT else 3
        equal = {variant for variant, count in self._tie_counts.items() if count >= tie_count_min}
        if STABLE in trial.variants and STABLE not in tied:
            self._stable_lost_at_s = now_s
        z_score_min = _JOINING_Z_SCORE_MIN if self.variant == STABLE else _Z_SCORE_MIN
        winners = [
            item
            for item in scores
            if item.z_score >= z_score_min or item.variant in equal
            if item.z_score >= _REVOKING_Z_SCORE_MIN or self._is_plausible(item.variant, trial)
        ]
        if winners:
            best = min(winners, key=lambda score: score.error_rate)
            self._series_trial_count = 0
            is_clear_win = best.variant == STABLE and best.z_score >= _Z_SCORE_MIN
            if is_clear_win and self._list_confirmed_cameras():
                self._revoked_variant, self._revoked_at_s = self.variant, now_s
            self._request_variant(best.variant, trial, now_s)

    def _review_inputs(self, now_s: float) -> None:
        """Move each camera to the model that its inputs match. A box serves one variant."""
        is_idle = not (self._alarmed_cameras or self.waiting_cameras or self._has_new_input_alarm)
        is_normal = all(
            item.view is item.normal_view and not item.is_view_outdated
            for item in self._cameras.values()
        )
        if is_idle and is_normal and self.variant == STABLE:
            return
        self._restore_cameras(now_s)
        models = {key: self.get_camera_model(key) for key in self._cameras}
        matches = {
            key: self.inputs.match_camera(x, models[key]) for key, x in self._cameras.items()
        }
        users = [key for key, item in matches.items() if item == self.variant != STABLE]
        if (switch := self._requested) and switch.reason != "inputs" and switch.variant != STABLE:
            users += [x for x in matches if matches[x] == switch.variant and models[x] != STABLE]
        # A camera leaves the variant at once, also while the box downloads its next model.
        self._clean_cameras = self._clean_cameras.union(matches).difference(users)
        unused_tasks = self._collect_tasks(matches) - self._collect_tasks(users)
        if self._requested is None and (models != matches or self.task_indices & unused_tasks):
            self._follow_matches(matches, now_s)
        self.alarms.forget_cameras([x for x in models if models[x] != self.get_camera_model(x)])
        self.waiting_cameras = frozenset(
            key for key, item in matches.items() if item not in (STABLE, self.get_camera_model(key))
        )
        # Only the drift of the model that the box trains can be learned.
        unmatched = [
            camera
            for key, camera in self._cameras.items()
            if camera.is_unmatched and camera.monitor.find_fault(now_s) is None
            if not self.task_indices or self.get_camera_model(key) != STABLE
        ]
        alarmed = {id(camera) for camera in select_one_drift(unmatched)}
        self._alarmed_cameras = [key for key, item in self._cameras.items() if id(item) in alarmed]
        self.alarms.input_tasks = self._collect_tasks(self._alarmed_cameras)
        onset_s = min((self._cameras[x].onset_s for x in self._alarmed_cameras), default=-math.inf)
        self._onsets_s |= dict.fromkeys(self.alarms.input_tasks, onset_s)
        self._has_new_input_alarm = now_s < onset_s + _INPUT_ALARM_TIMEOUT_S

    def _follow_matches(self, matches: dict[int, int], now_s: float) -> None:
        is_needed = any(
            item == self.variant != STABLE and self._cameras[key].monitor.find_fault(now_s) is None
            for key, item in matches.items()
        )
        others = [item for item in matches.values() if item not in (STABLE, self.variant)]
        variant = self.variant if is_needed else next(iter(others), STABLE)
        users = [key for key, item in matches.items() if item == variant != STABLE]
        tasks = self._collect_tasks(users)
        needed = self._collect_tasks(key for key in users if self._cameras[key].has_changed_frames)
        needed |= (
            self.task_indices if variant == self.variant else self._list_variant_tasks(variant)
        )
        tasks = tasks & needed or tasks
        if variant == self.variant:
            tasks |= self.task_indices - self._collect_tasks(matches)
        if (variant, tasks) != (self.variant, self.task_indices):
            self._request_switch(Switch(variant, tasks, "inputs"), now_s)

    def _restore_cameras(self, now_s: float) -> None:
        if not self._restored_cameras:
            return
        for key in self._restored_cameras.intersection(self._select_cameras(self.task_indices)):
            tasks = self._list_camera_tasks(key)
            has_labels = any(self.alarms.detectors[x].labelled_at_s > -math.inf for x in tasks)
            self.inputs.restore_camera(self._cameras[key], self.variant, has_labels)
        is_expired = now_s > self._booted_at_s + _BOOT_TIMEOUT_S
        self._restored_cameras -= self._restored_cameras if is_expired else self._cameras.keys()

    def _review_camera_labels(self) -> None:
        """Among the cameras of a drifted task, a certain alarm moves only the one that has it."""
        for (key, task), detector in list(self.alarms.camera_detectors.items()):
            if detector.score < CERTAIN_SCORE or task not in self.task_indices:
                continue
            camera, own = self._cameras[key], self._select_cameras({task})
            users = {x for x in own if self.get_camera_model(x) != STABLE}
            if key not in users and self.inputs.is_plausible(camera, self.variant):
                self.inputs.overrule_camera(camera, self.variant)
            elif key in users and len(users) > 1 and not camera.is_confirmed:
                self.inputs.reject_variant(camera, self.variant)

    def _end_outdated_alarms(self, now_s: float) -> None:
        """An alarm by labels is evidence only about frames like those that raised it."""
        tasks = [x for x in self.alarms.list_labelled_tasks() if x not in self.task_indices]
        alarmed = {id(camera) for camera in self._list_labelled_cameras(tasks)}
        for key, camera in self._cameras.items():
            if id(camera) not in alarmed:
                camera.alarm_condition = None
            elif camera.alarm_condition is None:
                if camera.was_mixed or not camera.is_view_outdated:
                    camera.alarm_condition = describe_condition(camera, self.inputs.space)
            elif not self.inputs.is_present(camera, camera.alarm_condition):
                camera.alarm_condition = None
                self.alarms.forget_cameras([key])
                for task in self._list_camera_tasks(key).intersection(tasks):
                    self.alarms.detectors[task].reset_scores()
                    if task not in self.alarms.input_tasks:
                        self._onsets_s[task] = now_s

    def _review_late_labels(self, now_s: float) -> None:
        """A box with no drift of its own trains the model that its late labels are for."""
        late, space = self._late, self.inputs.space
        if self.has_own_drift:
            late.clear_drifts()
        else:
            late.other_conditions.clear()
        self._late_variant = None
        if late.current is not None and space is not None:
            self._late_variant = late.find_variant(space, self.inputs.positions)
        if late.switch_count != self._late_switch_count:  # the trainer sorts its labels again
            self._late_switch_count = late.switch_count
            tasks = {*range(self._task_count)} - self._list_alarmed_tasks() - self.task_indices
            self._onsets_s |= dict.fromkeys(tasks, now_s)
        variant = self._late_variant or STABLE
        if self._requested is None and not self.task_indices and variant != self.variant:
            self._request_switch(Switch(variant, frozenset(), "late_labels"), now_s)

    def _list_conditions(self) -> tuple[list[Array], list[Array]]:
        """Return the positions of the cameras, and those of the variants."""
        present = [item.view.position for item in self._cameras.values() if item.view]
        return present, list(self.inputs.positions.values())

    def _list_earlier_variants(self) -> tuple[int, ...]:
        """A new drift takes no earlier label, which would slow its recovery."""
        if self.has_own_drift:
            return () if self._list_alarmed_tasks() or self.variant == STABLE else (self.variant,)
        if self.inputs.label_space is not None and not self._late.is_reviewed:
            return ()
        if self._late_variant is None and self.variant != STABLE:  # it is about to leave
            return ()
        # Without a signature, only the model that answered shows which drift a label is of.
        positions = self.inputs.positions.items() if self.inputs.label_space else ()
        unsigned = self._models.keys() - {STABLE, *(x for x, y in positions if is_separable(y))}
        excluded = unsigned if self._late_variant is None else ()
        return tuple(key for key in range(VARIANT_COUNT_MAX + 1) if key not in excluded)

    def _plan_trial(self, is_certain: bool, now_s: float) -> None:
        detectors, is_stable = self.alarms.detectors, self.variant == STABLE
        served_tasks = range(len(detectors)) if is_stable else sorted(self.task_indices)
        tasks = tuple(task for task in served_tasks if detectors[task].score >= _TRIAL_SCORE_MIN)
        is_due = now_s >= self._tried_at_s + _TRIAL_INTERVAL_S and self.trial is None
        is_confirmed = bool(self._list_confirmed_cameras())
        label_count_min = TRIAL_ROW_COUNT if is_confirmed or tasks else _TASK_TRIAL_LABEL_COUNT
        label_count = self._untried_label_count
        if is_due and not (is_stable or is_confirmed or tasks or self._tried_tasks):
            is_new = max(self._early_label_count + 1, _EARLY_TRIAL_LABEL_COUNT) <= label_count
            if is_new and label_count < label_count_min:
                self.trial = Trial(
                    self.version, (STABLE,), tuple(served_tasks), self._tried_at_s, now_s
                )
                self._early_trial, self._early_label_count = self.trial, label_count
        is_due &= label_count >= label_count_min
        if tasks != self._tried_tasks:
            self._tried_tasks, self.trial, is_due = tasks, None, bool(tasks)
        if self.trial and is_stable and is_certain and now_s >= self._tried_at_s + _TRIAL_TIMEOUT_S:
            self._request_untested_variant(self.trial, now_s)
        if not is_due:
            if self.trial is None and not tasks:
                self._plan_task_trial(now_s)
            return
        if tasks:
            since_s = min(detectors[task].onset_s for task in tasks)
            variants = self._list_other_variants(tasks) + [STABLE] * (not is_stable)
        else:  # notice the end of a drift that has no signature, and join a variant of more boxes
            tasks, since_s = tuple(sorted(self.task_indices)), self._tried_at_s
            larger = self._list_other_variants(tasks, self._models[self.variant].contributor_count)
            has_lost = now_s < self._stable_lost_at_s + _STABLE_TRIAL_INTERVAL_MAX_S
            variants = [] if is_stable or (has_lost and is_confirmed) else [STABLE]
            variants += [variant for variant in larger if variant not in self._beaten_variants]
        if variants:
            self.trial = Trial(self.version, tuple(variants), tasks, since_s, now_s)
        self._tried_at_s, self._untried_label_count, self._early_label_count = now_s, 0, 0

    def _plan_task_trial(self, now_s: float) -> None:
        """Try the stable model on one assumed task. A drifted task hides it in a joint trial."""
        if self._task_trial and now_s < self._task_trial.created_at_s + _TRIAL_INTERVAL_S:
            return
        counts = self._assumed_label_counts
        task = max(
            sorted(self._list_single_tasks() & counts.keys()), key=counts.__getitem__, default=None
        )
        if task is None or counts[task] < _TASK_TRIAL_LABEL_COUNT or len(self.task_indices) < 2:
            return
        counts[task] = 0
        self.trial = Trial(self.version, (STABLE,), (task,), self._switched_at_s, now_s)
        self._task_trial = self.trial

    def _request_variant(self, variant: int, trial: Trial, now_s: float) -> None:
        """`variant` has won `trial`."""
        if variant == STABLE:
            self._reject_variant(self.task_indices)
        else:
            detectors = self.alarms.detectors
            tasks = [x for x in trial.task_indices if detectors[x].labelled_at_s >= trial.since_s]
            cameras = self._list_labelled_cameras(tasks)
            # A trial does not tell apart the cameras of its rows, but a signature may.
            cameras = [x for x in cameras if self.inputs.is_plausible(x, variant)] or cameras
            self._accept_untested_variant(variant)
            for camera in cameras:
                self.inputs.overrule_camera(camera, variant)
        self._request_switch(Switch(variant, self._list_variant_tasks(variant), "labels"), now_s)

    def _reject_variant(self, tasks: Collection[int]) -> None:
        """A trial's rows are only of the cameras that the variant answered."""
        for key, camera in self._select_cameras(tasks).items():
            if self.get_camera_model(key) != STABLE:
                self.inputs.reject_variant(camera, self.variant)

    def _request_untested_variant(self, trial: Trial, now_s: float) -> None:
        if variant := next((x for x in trial.variants if self._is_plausible(x, trial)), None):
            self._accept_untested_variant(variant)
            switch = Switch(variant, self._list_variant_tasks(variant), "untested")
            self._request_switch(switch, now_s)

    def _is_plausible(self, variant: int, trial: Trial) -> bool:
        cameras = self._list_labelled_cameras(trial.task_indices)
        return not cameras or any(self.inputs.is_plausible(x, variant) for x in cameras)

    def _accept_untested_variant(
        self, variant: int, cameras: Iterable[Camera] = (), is_founder: bool = False
    ) -> None:
        """Give it `cameras` and those whose labels show a drift, unless its signature differs."""
        detectors, tasks = self.alarms.detectors, self._list_variant_tasks(variant)
        suspected = [task for task in tasks if detectors[task].score >= SUSPECTED_SCORE]
        for camera in (*cameras, *self._list_labelled_cameras(suspected)):
            if self.inputs.is_plausible(camera, variant, is_founder):
                self.inputs.overrule_camera(camera, variant)

    def _list_chosen_cameras(self) -> list[Camera]:
        """Return the cameras for whose present frames labels chose the served variant."""
        users = (x for key, x in self._cameras.items() if self.get_camera_model(key) != STABLE)
        return [camera for camera in users if self.inputs.has_label_evidence(camera, self.variant)]

    def _list_labelled_cameras(self, tasks: Iterable[int]) -> list[Camera]:
        """Return the cameras that the alarms and trials of `tasks` are about."""
        keys = set[int]()
        for task in tasks:
            own, detectors = self._select_cameras({task}), self.alarms.camera_detectors
            scores = {key: detectors[key, task].score for key in own if (key, task) in detectors}
            if len(own) == 1:
                keys.update(own)
            elif task in self.task_indices:
                keys.update(key for key in scores if self.get_camera_model(key) != STABLE)
            elif score_min := min(max(scores.values(), default=0), ALARM_SCORE):
                keys.update(key for key, score in scores.items() if score >= score_min)
        return [self._cameras[key] for key in sorted(keys)]

    def _request_switch(self, switch: Switch, now_s: float) -> None:
        self._requested, self.trial = switch, None
        if switch.variant == self.variant:
            self._apply_switch(switch, now_s)

    def _apply_switch(self, switch: Switch, now_s: float, is_other_model: bool = False) -> None:
        old_tasks, detectors = self.task_indices, self.alarms.detectors
        models = {key: self.get_camera_model(key) for key in self._cameras}
        self.task_indices, self._requested, self.trial = switch.task_indices, None, None
        self._restore_cameras(now_s)
        self._assign_cameras()
        for task in switch.task_indices - self.task_indices:
            detectors[task].reset_scores()
        tasks = self.task_indices
        added = frozenset() if switch.reason == "inputs" else tasks - old_tasks
        assumed = {task for task in added if detectors[task].score < SUSPECTED_SCORE}
        assumed |= self._assumed_label_counts.keys() & tasks
        self._assumed_label_counts = dict.fromkeys(sorted(assumed), 0)
        for task in tasks | old_tasks if is_other_model else tasks ^ old_tasks:
            if switch.reason == "inputs" or task not in tasks:
                cameras = self._select_cameras({task} & tasks).values()
                onsets_s = (camera.onset_s for camera in cameras if camera.is_drifted)
                self._onsets_s[task] = max(onsets_s, default=now_s)
            # On a variant that was not trained for the task, its alarm stands, and founds another.
            if task not in tasks or task in self._models[self.variant].task_indices:
                detectors[task].reset_scores()
        moved = [x for x in models if is_other_model or models[x] != self.get_camera_model(x)]
        self.alarms.forget_cameras(moved)
        self._reset_trials(now_s)
        self._is_untested = switch.reason == "untested"
        if switch.reason in ("inputs", "assigned"):  # no label has compared the two models yet
            self._stable_lost_at_s = -math.inf
        self._switches.append(switch._replace(task_indices=tasks))

    def _assign_cameras(self) -> None:
        """Keep the tasks that have a camera with evidence for the variant, or no camera yet."""
        cameras, variant = self._select_cameras(self.task_indices), self.variant
        users = {
            key for key, x in cameras.items() if self.inputs.match_camera(x, variant) == variant
        }
        self._clean_cameras = frozenset(cameras.keys() - users)
        unused_tasks = self._collect_tasks(cameras) - self._collect_tasks(users)
        # If none is left, the next review chooses another model.
        self.task_indices = self.task_indices - unused_tasks or self.task_indices
        if variant != STABLE:
            self._alarmed_cameras, self.alarms.input_tasks = [], frozenset()

    def _list_other_variants(self, tasks: Collection[int], above_count: int = -1) -> list[int]:
        offers = sorted(self._models.values(), key=lambda item: -item.contributor_count)
        return [
            item.variant
            for item in offers
            if item.variant != self.variant
            and item.contributor_count > above_count
            and not set(item.task_indices).isdisjoint(tasks)
        ]

    def _list_variant_tasks(self, variant: int) -> frozenset[int]:
        tasks = self._list_alarmed_tasks().union(self._models[variant].task_indices)
        return frozenset(task for task in tasks if variant != STABLE and task < self._task_count)

    def _list_alarmed_tasks(self) -> frozenset[int]:
        return self.alarms.input_tasks.union(self.alarms.list_labelled_tasks())

    def _list_certain_tasks(self) -> set[int]:
        alarmed = self.alarms.list_labelled_tasks()
        return {task for task in alarmed if self.alarms.detectors[task].score >= CERTAIN_SCORE}

    def _list_confirmed_cameras(self) -> list[int]:
        """Return the cameras whose inputs are clearly still those of the served variant."""
        confirmed = (key for key, camera in self._cameras.items() if camera.is_confirmed)
        return [key for key in confirmed if self.get_camera_model(key) != STABLE]

    def _compute_drift_statistics(self, tasks: Collection[int]) -> Array | None:
        """Return the mean statistics of the cameras that the box learns from, if it has a drift."""
        keys = (
            self._alarmed_cameras or self._list_confirmed_cameras() or self._select_cameras(tasks)
        )
        cameras = [self._cameras[key] for key in keys]
        # Another camera's frames do not describe a drift that only labels show.
        certain = self._list_certain_tasks()
        labelled = self._list_labelled_cameras(certain) if self._alarmed_cameras else []
        if labelled and not any(camera.has_changed_frames for camera in labelled):
            cameras = labelled
        # A normal view that is unlike the gate's would draw other boxes' clean cameras.
        rows = [
            x.view.statistics for x in cameras if x.view and not self.inputs.is_unusual_normal(x)
        ]
        return np.mean(rows, axis=0) if len(rows) > 1 else next(iter(rows), None)

    def _create_label_filter(self) -> LabelFilter:
        """A task learns what its drifted cameras see, or else what any of its cameras does."""
        views = {key: item.view for key, item in self._cameras.items() if item.view}
        space, late = self.inputs.label_space, self._late.current
        has_conditions = self.inputs.positions or self._alarmed_cameras or self._late.drifts
        if space is None or not has_conditions or len(views) > _FILTERED_CAMERA_COUNT_MAX:
            return LabelFilter()
        normal = np.zeros(len(space.mean))
        target = normal if late is None else space.locate_statistics(late.statistics)
        target = self.inputs.positions.get(self._late_variant or STABLE, target)
        positions = [target, *(view.position for view in views.values())]
        drifted = {key for key in views if self.get_camera_model(key) != STABLE}
        drifted.update(self._alarmed_cameras)
        indices_by_task = []
        for task in range(self._task_count):
            own = {i: key for i, key in enumerate(views, 1) if task in self._list_camera_tasks(key)}
            indices = tuple(i for i, key in own.items() if key in drifted) or (0, *own)
            if not own and task in self.task_indices:  # no frame shows what it sees
                indices = tuple(range(len(positions) + 1 + len(self.inputs.positions)))
            indices_by_task.append(indices)
        positions += [normal, *self.inputs.positions.values()]
        for drift in self._late.drifts:
            if drift is late:
                indices_by_task = [(0, len(positions))] * self._task_count
            positions.append(space.locate_statistics(drift.statistics))
        positions += map(space.locate_statistics, self._late.other_conditions)
        # Few of the positions change between two calls.
        known, keys = self._distance_functions, [(space, x.tobytes()) for x in positions]
        self._distance_functions = {
            key: known.get(key) or encode_distance_function(space, position)
            for key, position in zip(keys, positions, strict=True)
        }
        functions = tuple(map(self._distance_functions.__getitem__, keys))
        return LabelFilter(functions, tuple(indices_by_task))

    def _list_camera_tasks(self, camera: int) -> frozenset[int]:
        named_mask = self._cameras[camera].monitor.task_mask if camera > ALL_TASKS_CAMERA else 0
        return _list_masked_tasks(get_task_mask(camera, named_mask), self._task_count)

    def _collect_tasks(self, cameras: Iterable[int]) -> frozenset[int]:
        return frozenset[int]().union(*map(self._list_camera_tasks, cameras))

    def _select_cameras(self, tasks: Collection[int]) -> dict[int, Camera]:
        items = self._cameras.items()
        return {key: x for key, x in items if not self._list_camera_tasks(key).isdisjoint(tasks)}

    def _list_single_tasks(self) -> frozenset[int]:
        """Return the tasks that have a camera of their own."""
        return self._collect_tasks(x for x in self._cameras if len(self._list_camera_tasks(x)) == 1)
