"""Which variant a box serves, and for which cameras: inputs choose, and labels check.

The selector has no clock and runs no model. Its caller passes in frames, labels and the results of
trials, and acts on `requested_variant`, `trial` and `stable_routes`. A camera is a task's
index, or `ALL_TASKS_CAMERA`. docs/variants.md lists the rules.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import Literal, NamedTuple, get_args

import numpy as np

from mirabel.learning.exchange.variants import STABLE, ModelPointer
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples
from mirabel.learning.variants.alarms import TaskAlarms
from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA
from mirabel.learning.variants.signatures import (
    SignatureMemory,
    list_sample_indices,
)
from mirabel.learning.variants.trials import TRIAL_ROW_COUNT, Trial, TrialResult
from mirabel.scheduling.detection import ALARM_SCORE, CERTAIN_SCORE, SUSPECTED_SCORE

_Z_SCORE_MIN = 1.7  # a model wins a trial with this paired statistic
_JOINING_Z_SCORE_MIN = 1.0  # against the stable model, whose alarm is evidence too
_TRIAL_SCORE_MIN = 9.0  # above an alarm's, since any model may win on the rows of a false one
_TRIAL_TIMEOUT_S = 6.0
_TRIAL_INTERVAL_S = 30.0
# A variant's signature follows a slow end of its drift, so it cannot rule out a trial for good.
_STABLE_TRIAL_INTERVAL_MAX_S = 900.0
_STABLE_EXCESS_MAX = 0.03  # over its error before the drift, in a trial
_TASK_TRIAL_LABEL_COUNT = 16  # for each trial of a task that moved with no evidence of its own

Reason = Literal["assigned", "inputs", "labels", "untested", "withdrawn"]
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

    @property
    def is_alarmed(self) -> bool:
        return max(self.drift_scores, default=0) >= ALARM_SCORE


class VariantSelector:
    def __init__(self, task_count: int) -> None:
        """`task_count` is the least that any version has."""
        self.alarms = TaskAlarms()
        self.version, self.variant = 0, STABLE  # of the served model
        self.task_indices = frozenset[int]()  # the tasks that need that variant
        self.restored_clean_tasks = frozenset[int]()  # that did not need it before this boot
        self.trial: Trial | None = None  # until `record_trial`
        self._switches: list[Switch] = []
        self._task_count = task_count
        self._models = ModelPointer(0, "").models
        self._requested: Switch | None = None
        self._cameras = defaultdict[int, SignatureMemory](SignatureMemory)
        self._onsets_s: dict[int, float] = {}
        # For each of `task_indices` that has shown no drift: its labels since its last trial.
        self._assumed_label_counts: dict[int, int] = {}
        self._reset_trials(-math.inf)

    def _reset_trials(self, now_s: float) -> None:
        self._tied_variants = set[int]()  # with the served one, in the last routine trial
        self._beaten_variants = set[int]()  # those that lost any trial to it
        self._stable_lost_at_s = now_s  # at a switch, or in a trial
        self._tried_tasks: tuple[int, ...] = ()  # whose present alarm has had a trial
        self._tried_at_s, self._untried_label_count = now_s, 0  # of drifted tasks, since then
        self._switched_at_s = now_s
        self._task_trial: Trial | None = None  # of one assumed task, if running or undecided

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
        if (served := self._models[self.variant]).is_harmless:
            routes &= {*served.task_indices}  # which the gate did not measure
        return () if self.variant == STABLE else tuple(sorted(routes))

    @property
    def stable_task_indices(self) -> tuple[int, ...]:
        """Those of `stable_routes` that have had a frame."""
        return tuple(task for task in self.stable_routes if task in self._cameras)

    @property
    def has_drift(self) -> bool:
        return self.variant != STABLE or bool(self.alarms.list_tasks())

    def take_switches(self) -> list[Switch]:
        """Return the switches since the last call."""
        switches, self._switches = self._switches, []
        return switches

    def get_focus(self) -> TrainingFocus:
        detectors = self.alarms.detectors
        tasks, drifted = range(len(detectors)), self.task_indices.union(self.alarms.list_tasks())
        has_clean_cameras = drifted and ALL_TASKS_CAMERA not in self._cameras
        return TrainingFocus(
            tuple(int(item.score) for item in detectors),
            tuple(self._onsets_s.get(task, -math.inf) for task in tasks),
            tuple(task for task in tasks if has_clean_cameras and task not in drifted),
            tuple(sorted(self.task_indices)),
        )

    def start_model(self, pointer: ModelPointer, variant: int, now_s: float) -> None:
        """Record that the box serves `variant` of `pointer`. It is harmless to repeat this."""
        switch, kept = self._requested, pointer.list_kept_variants(self.version)
        is_other_model = variant != self.variant or variant not in kept
        is_booting = self.version == 0
        # A tag for a canary changes the models within a version.
        if pointer.version != self.version or pointer.models.keys() != self._models.keys():
            self._requested, self.trial, self._tried_tasks = None, None, ()
            for memory in self._cameras.values():
                memory.retain_models(kept)
        self.version, self.variant, self._models = pointer.version, variant, pointer.models
        self._task_count = max(self._task_count, len(pointer.error_rates))
        self.alarms.accept_pointer(pointer, variant, self._task_count)
        if is_other_model:
            if switch is None or switch.variant != variant:
                reason: Reason = "withdrawn" if variant == STABLE else "assigned"
                onsets_s = [item.onset_s for item in self.alarms.detectors if item.is_alarmed]
                since_s = math.inf if is_booting else min(onsets_s, default=-math.inf)
                tasks = self._select_tasks(variant, since_s)
                if is_booting:
                    tasks -= self.restored_clean_tasks
                switch = Switch(variant, tasks or self._list_variant_tasks(variant), reason)
            self._apply_switch(switch, switch.task_indices | self.task_indices, now_s)

    def observe_frames(self, camera: int, samples: Array, now_s: float) -> None:
        """`samples` is as in `SignatureMemory.add_frames`."""
        memory, tasks = self._cameras[camera], self._list_camera_tasks(camera)
        memory.add_frames(samples)
        if self._requested is not None:
            return
        current = self._get_camera_model(camera)
        match = memory.find_match(current)
        if match == current:
            detectors = self.alarms.detectors
            if all(item.score < SUSPECTED_SCORE for i, item in enumerate(detectors) if i in tasks):
                memory.record_signature(current, now_s)
        elif match == STABLE:
            kept = self._list_confirmed_tasks() - tasks
            self._request_switch(Switch(self.variant if kept else STABLE, kept, "inputs"), now_s)
        elif match == self.variant or self.task_indices <= tasks:
            self._request_switch(Switch(match, self.task_indices | tasks, "inputs"), now_s)

    def observe_labels(self, examples: Examples, now_s: float) -> None:
        self.alarms.observe_labels(examples, self.task_indices, self.stable_task_indices, now_s)
        drifted = self.task_indices.union(self.alarms.list_tasks())
        self._untried_label_count += sum(task in drifted for task in examples.task_indices.tolist())
        for task in self._assumed_label_counts:
            is_counted = (examples.task_indices == task) & (examples.variants == self.variant)
            self._assumed_label_counts[task] += int(is_counted.sum())
        detectors = self.alarms.detectors
        suspected = {task for task, item in enumerate(detectors) if item.score >= SUSPECTED_SCORE}
        for camera, memory in self._cameras.items():
            tasks = suspected & self._list_camera_tasks(camera) - self.task_indices
            if not tasks:
                memory.clear_labelled_frames()
            elif len(inputs := examples.inputs[np.isin(examples.task_indices, [*tasks])]):
                indices = list_sample_indices(inputs.shape[1:])
                memory.add_labelled_frames(inputs.reshape(len(inputs), -1)[:, indices])
                for task in tasks if memory.has_model_for_ended_drift() else ():
                    detectors[task].reset_scores()

    def review_choice(self, now_s: float) -> None:
        """Act on the alarms. Call this after new labels, and regularly."""
        for detector in self.alarms.detectors:
            detector.expire_scores(now_s)
        alarmed = self.alarms.list_tasks()
        for task in alarmed:
            self._onsets_s[task] = self.alarms.detectors[task].onset_s
        if self._requested is not None:
            return
        # A move without a trial needs a certain alarm, since no trial may follow to undo it.
        certain = {task for task in alarmed if self.alarms.detectors[task].score >= CERTAIN_SCORE}
        if self.variant != STABLE and not certain <= self.task_indices:
            self._request_switch(Switch(self.variant, self.task_indices | certain, "labels"), now_s)
        else:
            self._plan_trial(bool(certain), now_s)

    def record_trial(self, result: TrialResult, now_s: float) -> None:
        trial = result.trial
        if trial != self.trial:
            return
        self.trial = None
        error_rate_max = self.alarms.predict_stable_error(trial.task_indices) + _STABLE_EXCESS_MAX
        # Matching a young variant is not enough: the stable model would be trained on the drift.
        scores = [s for s in result.scores if s.variant != STABLE or s.error_rate <= error_rate_max]
        if trial == self._task_trial:
            (task,) = trial.task_indices
            if any(score.z_score >= 0 for score in scores):
                switch = Switch(self.variant, self.task_indices - {task}, "labels")
                self._request_switch(switch, now_s)
            elif any(score.z_score <= -_Z_SCORE_MIN for score in result.scores):
                del self._assumed_label_counts[task]
                self._task_trial = None
            return
        self._beaten_variants |= {item.variant for item in scores if item.z_score <= -_Z_SCORE_MIN}
        tied = {item.variant for item in scores if item.z_score >= 0 and not self._tried_tasks}
        tied_twice, self._tied_variants = tied & self._tied_variants, tied
        if STABLE in trial.variants and STABLE not in tied:
            self._stable_lost_at_s = now_s
        z_score_min = _JOINING_Z_SCORE_MIN if self.variant == STABLE else _Z_SCORE_MIN
        if winners := [s for s in scores if s.z_score >= z_score_min or s.variant in tied_twice]:
            best = min(winners, key=lambda score: score.error_rate)
            self._request_variant(best.variant, trial, "labels", now_s)

    def _plan_trial(self, is_certain: bool, now_s: float) -> None:
        detectors, is_stable = self.alarms.detectors, self.variant == STABLE
        served_tasks = range(len(detectors)) if is_stable else sorted(self.task_indices)
        tasks = tuple(task for task in served_tasks if detectors[task].score >= _TRIAL_SCORE_MIN)
        is_due = now_s >= self._tried_at_s + _TRIAL_INTERVAL_S and self.trial is None
        is_due &= self._untried_label_count >= TRIAL_ROW_COUNT
        if tasks != self._tried_tasks:
            self._tried_tasks, self.trial, is_due = tasks, None, bool(tasks)
        if self.trial and is_stable and is_certain and now_s >= self._tried_at_s + _TRIAL_TIMEOUT_S:
            self._request_variant(self.trial.variants[0], self.trial, "untested", now_s)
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
            variants = [] if is_stable or (has_lost and self._list_confirmed_tasks()) else [STABLE]
            variants += [variant for variant in larger if variant not in self._beaten_variants]
        if variants:
            self.trial = Trial(self.version, tuple(variants), tasks, since_s, now_s)
        self._tried_at_s, self._untried_label_count = now_s, 0

    def _plan_task_trial(self, now_s: float) -> None:
        """Try the stable model on one assumed task. A drifted task hides it in a joint trial."""
        if self._task_trial and now_s < self._task_trial.created_at_s + _TRIAL_INTERVAL_S:
            return
        counts = self._assumed_label_counts
        task = max(filter(self._cameras.__contains__, counts), key=counts.__getitem__, default=None)
        if task is None or counts[task] < _TASK_TRIAL_LABEL_COUNT or len(self.task_indices) < 2:
            return
        counts[task] = 0
        self.trial = Trial(self.version, (STABLE,), (task,), self._switched_at_s, now_s)
        self._task_trial = self.trial

    def _request_variant(self, variant: int, trial: Trial, reason: Reason, now_s: float) -> None:
        tasks = self._select_tasks(variant, trial.since_s)
        self._request_switch(Switch(variant, tasks, reason), now_s)

    def _select_tasks(self, variant: int, since_s: float) -> frozenset[int]:
        """Return the variant's tasks, except a camera whose labels `since_s` show no drift."""
        detectors = self.alarms.detectors
        return frozenset(
            task
            for task in self._list_variant_tasks(variant)
            if task in self.task_indices
            or task not in self._cameras
            or detectors[task].labelled_at_s < since_s
            or detectors[task].score >= SUSPECTED_SCORE
        )

    def _request_switch(self, switch: Switch, now_s: float) -> None:
        self._requested, self.trial = switch, None
        if switch.variant == self.variant:
            self._apply_switch(switch, switch.task_indices ^ self.task_indices, now_s)

    def _apply_switch(self, switch: Switch, moved_tasks: Iterable[int], now_s: float) -> None:
        added = set() if switch.reason == "inputs" else switch.task_indices - self.task_indices
        assumed = {task for task in added if self.alarms.detectors[task].score < SUSPECTED_SCORE}
        assumed |= self._assumed_label_counts.keys() & switch.task_indices
        self._assumed_label_counts = dict.fromkeys(sorted(assumed), 0)
        self.task_indices, self._requested, self.trial = switch.task_indices, None, None
        for task in moved_tasks:
            if switch.reason == "inputs" or task not in switch.task_indices:
                self._onsets_s[task] = now_s
            # On a variant that was not trained for the task, its alarm stands, and founds another.
            if task not in switch.task_indices or task in self._models[self.variant].task_indices:
                self.alarms.detectors[task].reset_scores()
        # Labels of the present conditions overrule a signature, which would undo the switch.
        follows_labels = switch.reason not in ("inputs", "withdrawn")
        for camera, memory in self._cameras.items():
            model = self._get_camera_model(camera)
            if not follows_labels or (model != STABLE and memory.record_ended_drift(model)):
                continue
            if memory.find_match(model) != model:
                memory.retain_models(())
        self._reset_trials(now_s)
        self._switches.append(switch)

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
        tasks = self._models[variant].task_indices + self.alarms.list_tasks()
        return frozenset(task for task in tasks if variant != STABLE and task < self._task_count)

    def _list_confirmed_tasks(self) -> frozenset[int]:
        """Return the tasks whose inputs are clearly still those of the served variant."""
        return self.task_indices.intersection(
            task
            for camera, memory in self._cameras.items()
            if memory.prefers_model(self.variant, STABLE)
            for task in self._list_camera_tasks(camera)
        )

    def _list_camera_tasks(self, camera: int) -> frozenset[int]:
        tasks = range(self._task_count)
        return frozenset(task for task in tasks if camera in (task, ALL_TASKS_CAMERA))

    def _get_camera_model(self, camera: int) -> int:
        is_clean = self.task_indices.isdisjoint(self._list_camera_tasks(camera))
        return STABLE if is_clean else self.variant
