"""Which model each camera's inputs belong to, and whether they show a drift that has none."""

import dataclasses
import math
import operator
from collections.abc import Collection, Iterable

import numpy as np

from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN, STABLE, VariantPointer
from mirabel.learning.model.backbone import Array
from mirabel.learning.variants.camera_monitor import CameraMonitor, View, has_levels
from mirabel.learning.variants.evidence import (
    Camera,
    Condition,
    LabelTotals,
    describe_condition,
    is_condition_present,
    is_distinct,
    is_in_range,
)
from mirabel.learning.variants.late_labels import find_late_rows
from mirabel.learning.variants.signatures import (
    DRIFT_DISTANCE,
    ENERGY_CHANGE_MIN,
    REFERENCE_FRAME_COUNT,
    SignatureSpace,
    create_reference,
    decode_signature,
    describe_frames,
    has_same_exposure,
    is_same_drift,
    is_separable,
    measure_distance,
    measure_energy_change,
)

# A drift lasts, and a variant that fits is used, down to this fraction of the alarm's distance.
_HOLDING_FRACTION = 0.7
_SINGLE_VIEW_FACTOR = 1.1  # below this multiple of it, an alarm needs a second view
_HISTORY_VIEW_COUNT_MAX = 2000
_NORMAL_LABEL_COUNT_MIN, _NORMAL_FRAME_COUNT_MIN = 16, 8  # one frame can have many labels
# A whole model's camera is analysed this often while its levels are steady.
_QUIET_INTERVAL_S, _SUSPECTED_INTERVAL_S = 600.0, 9.0
_REFERENCE_TIMEOUT_S = 12.0  # a new box waits this long for the gate's, before any analysis
# A fixed view that has kept its layout for this long has drifted if its energies double or halve.
_LAYOUT_CORRELATION_MIN, _BASELINE_AGE_MIN_S = 0.8, 5.0


_get_camera_fields = operator.attrgetter(
    *(field.name for field in dataclasses.fields(Camera) if field.name != "settled_match")
)


def _are_identical(first: tuple[object, ...], second: tuple[object, ...]) -> bool:
    return len(first) == len(second) and all(map(operator.is_, first, second))


class InputMatcher:
    def __init__(self) -> None:
        self.cameras: dict[int, Camera] = {}
        self.space: SignatureSpace | None = None
        # Without it, the box's first scenes are the reference, which is too narrow for an alarm.
        self.has_gate_reference = False
        # A variant of scales fits one condition. A whole model's follows its drift, by labels.
        self.follows_drifts = True
        self.positions: dict[int, Array] = {}  # of the variants' signatures
        self._signatures: dict[int, Condition] = {}  # of the same variants
        self._offers: tuple[VariantPointer, ...] = ()
        self._first_scenes: list[Array] = []

    @property
    def label_space(self) -> SignatureSpace | None:
        """`space`, unless a mixed camera makes it unknown which labels are of the present."""
        return None if any(item.was_mixed for item in self.cameras.values()) else self.space

    def open_camera(self, index: int, name: str = "") -> Camera:
        """Return the camera at `index`. It starts anew if that has another name now."""
        if index not in self.cameras or self.cameras[index].monitor.name != name:
            self.cameras[index] = Camera(CameraMonitor(name))
        return self.cameras[index]

    def accept_reference(self, reference: bytes) -> None:
        if reference and (self.space is None or reference != self.space.reference):
            self.has_gate_reference = True
            self._set_space(reference)

    def accept_offers(self, offers: tuple[VariantPointer, ...], kept: Collection[int]) -> None:
        """`kept` has the numbers that still mean the same variant."""
        for camera in self.cameras.values():
            for key in camera.label_evidence.keys() - kept:
                del camera.label_evidence[key]
            if camera.rejected_variants:
                camera.rejected_variants = camera.rejected_variants.intersection(kept)
            if not camera.rejected_variants:
                camera.label_evidence.pop(STABLE, None)
        if offers != self._offers:
            known_signatures = {item.signature for item in self._offers} | {b""}
            known_positions, self._offers = self.positions, offers
            self._locate_offers()
            # Levels may miss a drift that a new variant is for. A known variant's signature
            # changes a little in every version.
            for key in (x.variant for x in offers if x.signature not in known_signatures):
                position, known = self.positions.get(key), known_positions.get(key)
                if position is None or known is None or not is_same_drift(position, known):
                    for camera in self.cameras.values():
                        camera.is_due = True

    def add_frames(
        self, camera: Camera, times_s: Array, frames: Array, is_suspected: bool = False
    ) -> None:
        """`is_suspected` means that a variant or the labels suggest a drift."""
        # A whole model waits for labels anyway, and is small beside the cost of the statistics.
        camera.waiting_frames = None
        if self.follows_drifts and self._skip_frames(camera, times_s, frames, is_suspected):
            return
        camera.is_due = False
        scenes = camera.monitor.add_frames(times_s, frames)
        if self.space is None:
            self._first_scenes += list(scenes)
            if len(self._first_scenes) >= REFERENCE_FRAME_COUNT // 4:
                self._set_space(create_reference(np.array(self._first_scenes)))
        elif len(scenes):
            view = camera.monitor.compute_view(self.space)
            camera.is_view_outdated = view is None
            camera.view = view = view or camera.view
            if camera.monitor.is_mixed:  # it raises no alarm
                camera.view, camera.was_mixed = None, True
                camera.is_unmatched = camera.is_confirmed = False
            elif view:
                _update_baseline(camera, view)
                if not camera.is_drifted:
                    _extend_history(camera, view, self.space)

    def match_camera(self, camera: Camera, current: int) -> int:
        """Return the model for `camera`, which `current` answers now, and update its flags.

        That is the stable model, unless the camera's labels or its frames favour a variant.
        """
        view = None if camera.is_view_outdated else camera.view
        if view and view is camera.normal_view and current == STABLE and not camera.label_evidence:
            return STABLE
        if (space := self.space) is None:
            return next(reversed(camera.label_evidence), STABLE)
        # Reviews are more frequent than views. A match that changed nothing would only repeat.
        state = self._list_state(camera, current)
        if camera.settled_match and _are_identical(state, camera.settled_match[0]):
            return camera.settled_match[1]
        match = self._compute_match(camera, view, space, current)
        is_settled = _are_identical(state, self._list_state(camera, current))
        camera.settled_match = (state, match) if is_settled else None
        return match

    def _list_state(self, camera: Camera, current: int) -> tuple[object, ...]:
        """Return all that `_compute_match` reads or writes. None of it is changed in place."""
        return (
            *_get_camera_fields(camera),
            camera.monitor.recent_scenes,
            *camera.label_evidence,
            *camera.label_evidence.values(),
            *(current, self.space, self.positions, self._offers),
            *(self.follows_drifts, self.has_gate_reference),
        )

    def _compute_match(
        self, camera: Camera, view: View | None, space: SignatureSpace, current: int
    ) -> int:
        change = 0.0 if view is None else _measure_baseline_change(camera, view)
        drift = math.inf if view is None else self._measure_camera(camera, view, space, change)
        may_join = camera.was_mixed if view is None else drift > _HOLDING_FRACTION
        labelled = self._review_label_evidence(camera, space, current)
        is_overruled = labelled.pop(STABLE, None) is not None
        # Each variant that evidence favours, with the position of that evidence.
        favoured = {
            key: position
            for key, position in self.positions.items()
            if camera.monitor.recent_scenes
            and not (is_overruled and key in camera.rejected_variants)
            and (key == current or may_join)
            and is_distinct(camera, space, position)
            and is_condition_present(camera, space, self._signatures[key], key != current)
        } | labelled
        if labelled:
            match = current if current in labelled else next(reversed(labelled))
        else:
            match = self._choose_signature(view, favoured, current)
        camera.is_confirmed &= match == current != STABLE
        if view is None:
            return match
        is_normal = current == STABLE and drift <= _HOLDING_FRACTION and not camera.label_evidence
        camera.normal_view = view if is_normal else None
        # A drift that has deepened keeps its variant, and with scales it also needs a new one.
        is_matched = match != STABLE and (
            self.follows_drifts
            or not is_distinct(camera, space, favoured[match])
            or is_in_range(view.position, favoured[match], view.noise)
        )
        camera.is_confirmed = (
            is_matched and match == current and is_distinct(camera, space, favoured[match])
        )
        # One scene may be far from the gate's by its content, as where a bus has parked.
        is_comparable = not view.is_fixed or camera.fixed_share > 0.5 or change > 1
        is_alarming = self.has_gate_reference and view.has_motion
        is_alarming &= is_comparable or (camera.is_unmatched and camera.history is not None)
        camera.is_unmatched = camera.is_drifted and is_alarming and not (is_matched or is_overruled)
        camera.is_parked = view.is_fixed and not camera.is_unmatched and match == STABLE
        return match

    def are_ordinary(self, frames: Array) -> bool:
        """Return whether `frames` have the gate's levels, in a fleet that knows of no drift."""
        is_quiet = self.follows_drifts and not self.positions
        return is_quiet and self.space is not None and has_levels(frames, self.space)

    def judge_first_view(
        self, camera: Camera, statistics: Array, is_wrong: Array, error_rate_max: float
    ) -> None:
        """Make the view of a camera with no history normal, if the stable model answers it well.

        Compression or another lens also sets frames apart from the gate's.
        """
        if (view := camera.view) is None or self.space is None:
            return
        projections = self.space.locate_statistics(statistics) @ view.position
        is_of_view = 2 * projections > view.position @ view.position
        frames, old = np.unique(statistics[is_of_view], axis=0), camera.first_labels
        camera.first_labels = labels = LabelTotals(
            old.label_count + int(is_of_view.sum()),
            old.wrong_count + int(is_wrong[is_of_view].sum()),
            old.frame_count + len(frames),
            old.statistics_sum + frames.sum(axis=0),
        )
        if (
            labels.label_count < _NORMAL_LABEL_COUNT_MIN
            or labels.frame_count < _NORMAL_FRAME_COUNT_MIN
        ):
            return
        # Labels lag behind the view, and frames from before a drift share its offset from the gate.
        position = self.space.locate_statistics(labels.statistics_sum / labels.frame_count)
        if _measure_drift(view, view.position - position) > 1:
            camera.first_labels = LabelTotals()
        elif labels.wrong_count <= error_rate_max * labels.label_count:
            camera.history, camera.history_count = view.statistics, 1

    def overrule_camera(self, camera: Camera, variant: int) -> None:
        """Record that labels chose `variant` for the camera's present inputs, and no other."""
        camera.label_evidence = {
            key: item
            for key, item in camera.label_evidence.items()
            if key != variant and item and not self.is_present(camera, item)
        }
        camera.label_evidence[variant] = describe_condition(camera, self.space)

    def reject_variant(self, camera: Camera, variant: int) -> None:
        """Record that the stable model has beaten `variant`, which says nothing about others."""
        camera.label_evidence.pop(variant, None)
        if self.match_camera(camera, variant) == variant:  # its signature would keep the camera
            earlier = camera.rejected_variants if self.has_label_evidence(camera, STABLE) else ()
            camera.rejected_variants = frozenset((variant, *earlier))
            camera.label_evidence[STABLE] = describe_condition(camera, self.space)

    def restore_camera(self, camera: Camera, variant: int, has_labels: bool) -> None:
        """`variant` answered it before a boot. That choice stands where the signature fits.

        With no signature, only labels could show that the drift has ended since.
        """
        if variant in self._signatures or has_labels:
            camera.label_evidence.setdefault(variant, self._signatures.get(variant))

    def is_present(self, camera: Camera, condition: Condition) -> bool:
        return self.space is None or is_condition_present(camera, self.space, condition)

    def is_plausible(self, camera: Camera, variant: int, is_founder: bool = False) -> bool:
        """Return False if the signature of `variant` is of other frames than the camera's.

        A founder's variant was trained on its mix, so any share of the signature's drift suffices.
        """
        if (signature := self._signatures.get(variant)) is None or self.space is None:
            return True
        is_any_share = is_founder and is_distinct(camera, self.space, self.positions[variant])
        return self.is_present(camera, signature._replace(share=float(not is_any_share)))

    def find_present_rows(self, camera: Camera, frames: Array, statistics: Array | None) -> Array:
        """Mark the `frames` of `camera` that are not of a drift that it no longer sees.

        `statistics` are theirs, if the caller has computed them.
        """
        condition = describe_condition(camera, self.space)
        if self.space is None or condition is None:
            return np.ones(len(frames), np.bool)
        if statistics is None:
            statistics = describe_frames(frames).statistics
        # Gate data of several conditions hides their distance. Single frames vary more than a view.
        mean = statistics.mean(axis=0)
        is_same = has_same_exposure(mean, condition.statistics, len(frames), is_joining=False)
        if condition.share == 1 and not is_same and np.isfinite(mean).all():
            return np.zeros(len(frames), np.bool)
        positions = np.nan_to_num(self.space.locate_statistics(statistics))
        present = [self.space.locate_statistics(condition.statistics)]
        return ~find_late_rows(positions, present, list(self.positions.values()))

    def has_label_evidence(self, camera: Camera, model: int) -> bool:
        if model not in camera.label_evidence:
            return False
        condition = camera.label_evidence[model]
        return condition is None or self.is_present(camera, condition)

    def is_unusual_normal(self, camera: Camera) -> bool:
        """Return whether its view can be told from the gate's frames, but not from its history."""
        if (view := camera.view) is None or self.space is None or camera.is_drifted:
            return False
        return is_separable(view.position) and not is_distinct(camera, self.space, view.position)

    def is_overruled(self, camera: Camera) -> bool:
        """Return whether its model was chosen against the signatures."""
        return any(
            self.has_label_evidence(camera, key)
            and (key == STABLE or not self.is_plausible(camera, key, is_founder=True))
            for key in camera.label_evidence
        )

    def _measure_camera(
        self, camera: Camera, view: View, space: SignatureSpace, change: float
    ) -> float:
        """Track the drift of `view`, and return its `_measure_drift`."""
        camera.was_mixed = False
        history = 0.0 if camera.history is None else space.locate_statistics(camera.history)
        drift = min(_measure_drift(view, view.position - normal) for normal in (0.0, history))
        drift = max(drift, change)
        if camera.is_parked and not view.is_fixed:  # its scene's distance was no evidence
            camera.is_drifted, camera.first_far_view = False, None
        camera.first_far_view = (camera.first_far_view or view) if drift > 1 else None
        drift_min = _SINGLE_VIEW_FACTOR if camera.first_far_view is view else 1
        drift_min = _HOLDING_FRACTION if camera.is_drifted else drift_min
        self._track_drift(camera, view, drift > drift_min)
        camera.is_due |= 1 < drift <= drift_min
        return drift

    def _review_label_evidence(
        self, camera: Camera, space: SignatureSpace, current: int
    ) -> dict[int, Array]:
        """Return the models that labels chose for the present frames, with those positions."""
        positions = {}
        for key, recorded in list(camera.label_evidence.items()):
            condition = camera.label_evidence[key] = recorded or describe_condition(camera, space)
            position = space.locate_statistics(condition.statistics if condition else space.mean)
            is_joining = key not in (current, STABLE)
            if condition is None or is_condition_present(camera, space, condition, is_joining):
                positions[key] = position
            elif condition.share < 1 or not is_distinct(camera, space, position):
                del camera.label_evidence[key]  # frames cannot show that such a condition returns
        return positions

    def _choose_signature(self, view: View | None, favoured: dict[int, Array], current: int) -> int:
        """Prefer `current` unless another is twice as near, and then a public variant."""
        if not favoured:
            return STABLE
        shared = {
            x.variant for x in self._offers if x.contributor_count >= PUBLIC_CONTRIBUTOR_COUNT_MIN
        }
        distances = {
            key: measure_distance(view.position, position) if view else 0.0
            for key, position in favoured.items()
        }
        match = min(favoured, key=lambda key: (key not in shared, distances[key]))
        is_kept = current in favoured and distances[current] <= 2 * distances[match]
        return current if is_kept else match

    def _skip_frames(
        self, camera: Camera, times_s: Array, frames: Array, is_suspected: bool
    ) -> bool:
        space, monitor, interval_s = self.space, camera.monitor, _QUIET_INTERVAL_S
        if camera.is_unmatched or camera.is_due or (space is None and self._first_scenes):
            return False
        if is_suspected or camera.is_drifted:
            interval_s = 0.0 if camera.view is None else _SUSPECTED_INTERVAL_S
        elif space is None:
            interval_s = _REFERENCE_TIMEOUT_S
        if not monitor.skip_steady_frames(float(times_s[-1]), frames, space, interval_s):
            return False
        if space is None:
            camera.waiting_frames = (times_s, frames)
        elif camera.view is None and camera.history is None:  # it has been like the gate
            camera.history, camera.history_count, camera.fixed_share = space.mean, 1, 1.0
        return True

    def _track_drift(self, camera: Camera, view: View, is_drifted: bool) -> None:
        previous = camera.drift_position
        if is_drifted and (previous is None or not _is_in_range(view, previous)):
            camera.onset_s = view.start_s
        camera.is_drifted, camera.drift_position = is_drifted, view.position if is_drifted else None

    def _set_space(self, reference: bytes) -> None:
        if reference:
            self.space, self._first_scenes = SignatureSpace(reference), []
            self._locate_offers()
            for camera in self.cameras.values():
                camera.view, camera.drift_position = camera.monitor.compute_view(self.space), None
                camera.is_view_outdated &= camera.view is None
                if (waiting := camera.waiting_frames) is not None:
                    self.add_frames(camera, *waiting)

    def _locate_offers(self) -> None:
        self.positions = {
            item.variant: position
            for item in self._offers
            if self.space and (position := self.space.locate_signature(item.signature)) is not None
        }
        self._signatures = {
            item.variant: Condition(decode_signature(item.signature))
            for item in self._offers
            if item.variant in self.positions
        }


def select_one_drift(cameras: Iterable[Camera]) -> list[Camera]:
    """Return the camera that drifted first, and those that see the same."""
    views = sorted(((item, item.view) for item in cameras if item.view), key=lambda x: x[0].onset_s)
    return [item for item, view in views if _is_in_range(view, views[0][1].position)]


def _extend_history(camera: Camera, view: View, space: SignatureSpace) -> None:
    """A change that is too small for an alarm may still have a variant, so it is left out too."""
    old = view.statistics if camera.history is None else camera.history
    change = _measure_drift(view, view.position - space.locate_statistics(old))
    if _measure_drift(view, view.position) < 1 and change < _HOLDING_FRACTION:
        camera.history_count = min(camera.history_count + 1, _HISTORY_VIEW_COUNT_MAX)
        camera.history = old + (view.statistics - old) / camera.history_count
        camera.fixed_share += (view.is_fixed - camera.fixed_share) / camera.history_count


def _update_baseline(camera: Camera, view: View) -> None:
    """Keep the view of this layout that is nearest to the gate's, so that dawn is no drift."""
    if (old := camera.baseline) is None or view.layout @ old.layout < _LAYOUT_CORRELATION_MIN:
        camera.baseline = view if view.is_fixed else None
    elif measure_distance(view.position) < measure_distance(old.position) - 1:
        camera.baseline = view._replace(start_s=old.start_s)


def _measure_baseline_change(camera: Camera, view: View) -> float:
    """As `_measure_drift`, for a fixed view against its earlier self. Content cancels out there."""
    if (old := camera.baseline) is None or view.start_s < old.start_s + _BASELINE_AGE_MIN_S:
        return 0.0
    return measure_energy_change(view.statistics, old.statistics) / ENERGY_CHANGE_MIN


def _measure_drift(view: View, offset: Array) -> float:
    """Return the length of `offset` as a multiple of that which raises an alarm."""
    return measure_distance(offset) / math.sqrt(DRIFT_DISTANCE**2 + view.noise)


def _is_in_range(view: View, position: Array) -> bool:
    return is_in_range(view.position, position, view.noise)
