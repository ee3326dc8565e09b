"""Which variant a box serves, and for which cameras: inputs choose, and labels check.

The selector has no clock and runs no model. Its caller passes in frames, labels and the results of
trials, and acts on `requested_variant`, `trial` and `stable_task_indices`. A camera is a task's
index, or `ALL_TASKS_CAMERA`. docs/variants.md lists the rules.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Iterable
from typing import Literal, NamedTuple, get_args

from mirabel.learning.exchange.variants import STABLE, VariantOffer, VersionOffer
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples
from mirabel.learning.variants.alarms import TaskAlarms
from mirabel.learning.variants.signatures import ALL_TASKS_CAMERA, SignatureMemory
from mirabel.learning.variants.trials import TRIAL_ROW_COUNT, Trial, TrialResult
from mirabel.scheduling.detection import ALARM_SCORE, CERTAIN_SCORE, SUSPECTED_SCORE

_Z_SCORE_MIN = 1.7  # a model wins a trial with this paired statistic
_TRIAL_TIMEOUT_S = 6.0
_ROUTINE_TRIAL_INTERVAL_S = 30.0
_TIE_COUNT_MIN = 2
_STABLE_EXCESS_MAX = 0.03  # over its error before the drift, in a trial
_LEARNING_DURATION_S = 300.0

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

    @property
    def is_alarmed(self) -> bool:
        return max(self.drift_scores, default=0) >= ALARM_SCORE


class VariantSelector:
    def __init__(self, task_count: int) -> None:
        """`task_count` is the least that any version has."""
        self.alarms = TaskAlarms()
        self.task_indices = frozenset[int]()  # the tasks that need the served variant
        self.trial: Trial | None = None  # until `record_trial`
        self._switches: list[Switch] = []
        self._task_count = task_count
        self._offer = VersionOffer(0)
        self._served: VariantOffer | None = None  # `None` is the stable model
        # The variant's own tasks at the last switch. The gate finds it harmless only on the others.
        self._unmeasured_tasks = frozenset[int]()
        self._requested: Switch | None = None
        self._cameras = defaultdict[int, SignatureMemory](SignatureMemory)
        self._onsets_s: dict[int, float] = {}
        self._alarmed_at_s = -math.inf
        self._tried_row_count = 0  # in the last trial of this alarm and version
        self._tie_counts = Counter[int]()  # by variant, in consecutive routine trials
        self._beaten_variants: set[int] = set()  # those that lost a trial to the served one
        self._tried_at_s = -math.inf
        self._untried_label_count = 0  # of `task_indices`, since then

    @property
    def variant(self) -> int:
        return STABLE if self._served is None else self._served.variant

    @property
    def version(self) -> int:
        return self._offer.version

    @property
    def requested_variant(self) -> int | None:
        """It stands until `start_model` gets that variant, or another version."""
        return None if self._requested is None else self._requested.variant

    @property
    def stable_task_indices(self) -> tuple[int, ...]:
        """The cameras that the stable model should answer while the box has a variant."""
        if self._served is None:
            return ()
        cameras = self._cameras.keys() - self.task_indices - {ALL_TASKS_CAMERA}
        if self._served.is_harmless:
            cameras &= self._unmeasured_tasks
        return tuple(sorted(cameras))

    def has_drift(self, now_s: float) -> bool:
        """Return whether there is a drift to learn: an alarm, or a variant for a recent one."""
        is_recent = now_s < self._alarmed_at_s + _LEARNING_DURATION_S
        return bool(self.alarms.list_tasks() or (self._served and is_recent))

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
        )

    def start_model(self, offer: VersionOffer, variant: int, now_s: float) -> None:
        """Record that the box serves `variant` of `offer`. It is harmless to repeat this."""
        served, previous = offer.find_variant(variant), _get_identity(self._served)
        switch, alarmed = self._requested, self.alarms.list_tasks()
        if offer.version != self._offer.version:
            self._requested = self.trial = None
            self._tried_row_count = 0
        self._offer, self._served = offer, served
        self._task_count = max(self._task_count, len(offer.error_rates))
        self.alarms.accept_offer(offer, served, self._task_count)
        if _get_identity(served) == previous:
            return
        if switch is None or switch.variant != variant:
            reason: Reason = "assigned" if served else "withdrawn"
            switch = Switch(variant, self._list_variant_tasks(served, alarmed), reason)
        self._apply_switch(switch, previous, now_s)

    def observe_frames(self, camera: int, samples: Array, now_s: float) -> None:
        """`samples` is as in `SignatureMemory.add_frames`."""
        memory, tasks = self._cameras[camera], self._list_camera_tasks(camera)
        offers = {_get_identity(item): item.variant for item in self._offer.variants}
        memory.retain_models({None, *offers})
        memory.add_frames(samples)
        if self._requested is not None:
            return
        current = self._get_camera_model(camera)
        match = memory.find_match(current)
        if match == current:
            detectors = self.alarms.detectors
            if all(item.score < SUSPECTED_SCORE for i, item in enumerate(detectors) if i in tasks):
                memory.record_signature(current, now_s)
        elif match is None:
            kept = self._list_confirmed_tasks() - tasks
            self._request_switch(Switch(self.variant if kept else STABLE, kept, "inputs"), now_s)
        elif offers[match] == self.variant or self.task_indices <= tasks:
            self._request_switch(Switch(offers[match], self.task_indices | tasks, "inputs"), now_s)

    def observe_labels(self, examples: Examples, now_s: float) -> None:
        self.alarms.observe_labels(examples, self.stable_task_indices, now_s)
        self._untried_label_count += sum(
            task in self.task_indices for task in examples.task_indices.tolist()
        )

    def review_choice(self, now_s: float) -> None:
        """Act on the alarms. Call this after new labels, and regularly."""
        for detector in self.alarms.detectors:
            detector.expire_scores(now_s)
        alarmed = self.alarms.list_tasks()
        for task in alarmed:
            self._onsets_s[task], self._alarmed_at_s = self.alarms.detectors[task].onset_s, now_s
        if self._requested is not None:
            return
        certain = {task for task in alarmed if self.alarms.detectors[task].score >= CERTAIN_SCORE}
        if self._served:
            alarmed = tuple(task for task in alarmed if task in self.task_indices)
        if self._served and not certain <= self.task_indices:
            self._request_switch(Switch(self.variant, self.task_indices | certain, "labels"), now_s)
        elif alarmed:
            self._plan_alarm_trial(alarmed, bool(certain), now_s)
        else:
            self._plan_routine_trial(now_s)

    def record_trial(self, result: TrialResult, now_s: float) -> None:
        trial = result.trial
        if trial != self.trial:
            return
        self.trial = None
        error_rate_max = self.alarms.predict_stable_error(trial.task_indices) + _STABLE_EXCESS_MAX
        # Matching a young variant is not enough: the stable model would be trained on the drift.
        scores = [s for s in result.scores if s.variant != STABLE or s.error_rate <= error_rate_max]
        self._tie_counts = Counter(
            {
                score.variant: self._tie_counts[score.variant] + 1
                for score in scores
                if score.z_score >= 0 and not self._tried_row_count
            }
        )
        self._beaten_variants |= {item.variant for item in scores if item.z_score <= -_Z_SCORE_MIN}
        winners = [
            score
            for score in scores
            if score.z_score >= _Z_SCORE_MIN or self._tie_counts[score.variant] >= _TIE_COUNT_MIN
        ]
        # A few rows show that a model is better, but not which of several is the best.
        if len(winners) == 1 or (winners and not 0 < self._tried_row_count < TRIAL_ROW_COUNT / 2):
            best = min(winners, key=lambda score: score.error_rate)
            self._request_variant(best.variant, trial, "labels", now_s)

    def _plan_alarm_trial(self, alarmed: tuple[int, ...], is_certain: bool, now_s: float) -> None:
        """Try every model that may fit, again whenever the alarm's labels have doubled."""
        if self.trial and self._tried_row_count:
            is_overdue = now_s >= self.trial.created_at_s + _TRIAL_TIMEOUT_S
            if is_overdue and is_certain and not self._served:
                self._request_variant(self.trial.variants[0], self.trial, "untested", now_s)
            return
        detectors = [self.alarms.detectors[task] for task in alarmed]
        row_count = sum(detector.onset_label_count for detector in detectors)
        if self._tried_row_count < TRIAL_ROW_COUNT and row_count >= 2 * self._tried_row_count:
            self._tried_row_count = row_count
            variants = self._list_other_variants(alarmed) + [STABLE] * bool(self._served)
            since_s = min(detector.onset_s for detector in detectors)
            self._start_trial(variants, alarmed, since_s, now_s)

    def _plan_routine_trial(self, now_s: float) -> None:
        """Notice the end of a drift that has no signature, and join a variant of more boxes."""
        if self._tried_row_count:
            self._tried_row_count, self.trial = 0, None  # the alarm has ended
        is_due = now_s >= self._tried_at_s + _ROUTINE_TRIAL_INTERVAL_S and self.trial is None
        if self._served and is_due and self._untried_label_count >= TRIAL_ROW_COUNT:
            variants = [] if self._list_confirmed_tasks() else [STABLE]
            count_min = self._served.contributor_count + 1
            larger = self._list_other_variants(self.task_indices, count_min)
            variants += [variant for variant in larger if variant not in self._beaten_variants]
            self._start_trial(variants, self.task_indices, self._tried_at_s, now_s)

    def _start_trial(
        self, variants: list[int], tasks: Iterable[int], since_s: float, now_s: float
    ) -> None:
        trial = Trial(self._offer.version, tuple(variants), tuple(sorted(tasks)), since_s, now_s)
        self.trial = trial if variants else None
        self._tried_at_s, self._untried_label_count = now_s, 0

    def _request_variant(self, variant: int, trial: Trial, reason: Reason, now_s: float) -> None:
        """Move the variant's tasks to it, except a camera whose recent labels show no drift."""
        offer, detectors = self._offer.find_variant(variant), self.alarms.detectors
        tasks = frozenset(
            task
            for task in self._list_variant_tasks(offer, self.alarms.list_tasks())
            if task in self.task_indices
            or task not in self._cameras
            or detectors[task].labelled_at_s < trial.since_s
            or detectors[task].score >= SUSPECTED_SCORE
        )
        self._request_switch(Switch(variant, tasks, reason), now_s)

    def _request_switch(self, switch: Switch, now_s: float) -> None:
        self._requested, self.trial = switch, None
        if switch.variant == self.variant:
            self._apply_switch(switch, _get_identity(self._served), now_s)

    def _apply_switch(self, switch: Switch, previous: Hashable, now_s: float) -> None:
        """`previous` is the identity of the variant that the box served until now."""
        identity, detectors = _get_identity(self._served), self.alarms.detectors
        moved = switch.task_indices ^ self.task_indices
        if identity != previous:
            moved |= switch.task_indices
        self.task_indices = switch.task_indices
        self._unmeasured_tasks = self._list_variant_tasks(self._served, ())
        for task in moved:
            is_labelled_onset = task in switch.task_indices and switch.reason != "inputs"
            if not is_labelled_onset:
                self._onsets_s[task] = now_s
            elif detectors[task].score >= SUSPECTED_SCORE:
                self._onsets_s[task] = detectors[task].onset_s
            self.alarms.restart_task(task, task in switch.task_indices)
        # The labels overrule a signature, which would otherwise undo the switch.
        for camera, memory in self._cameras.items():
            model = self._get_camera_model(camera)
            if switch.reason != "inputs" and memory.find_match(model) != model:
                memory.retain_models(())
        self._requested = self.trial = None
        self._tie_counts, self._beaten_variants = Counter(), set()
        self._tried_at_s, self._tried_row_count, self._untried_label_count = now_s, 0, 0
        self._switches.append(switch)

    def _list_other_variants(self, tasks: Collection[int], count_min: int = 0) -> list[int]:
        offers = sorted(self._offer.variants, key=lambda item: -item.contributor_count)
        return [
            item.variant
            for item in offers
            if item.variant != self.variant
            and item.contributor_count >= count_min
            and not set(item.task_indices).isdisjoint(tasks)
        ]

    def _list_variant_tasks(
        self, offer: VariantOffer | None, alarmed: Iterable[int]
    ) -> frozenset[int]:
        tasks = () if offer is None else (*offer.task_indices, *alarmed)
        return frozenset(task for task in tasks if task < self._task_count)

    def _list_confirmed_tasks(self) -> frozenset[int]:
        """Return the tasks whose inputs are clearly still those of the served variant."""
        return self.task_indices.intersection(
            task
            for camera, memory in self._cameras.items()
            if memory.prefers_model(_get_identity(self._served), None)
            for task in self._list_camera_tasks(camera)
        )

    def _list_camera_tasks(self, camera: int) -> frozenset[int]:
        tasks = range(self._task_count)
        return frozenset(task for task in tasks if camera in (task, ALL_TASKS_CAMERA))

    def _get_camera_model(self, camera: int) -> Hashable:
        is_clean = self.task_indices.isdisjoint(self._list_camera_tasks(camera))
        return None if is_clean else _get_identity(self._served)


def _get_identity(offer: VariantOffer | None) -> Hashable:
    """A number is reused after an eviction. `None` stands for the stable model."""
    return None if offer is None else (offer.variant, offer.created_version)
