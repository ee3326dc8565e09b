"""Which model each camera's inputs belong to, and whether they show a drift that has none."""

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

import numpy as np

from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN, STABLE, VariantPointer
from mirabel.learning.model.backbone import Array
from mirabel.learning.variants.camera_monitor import CameraMonitor, View, has_levels
from mirabel.learning.variants.signatures import (
    DRIFT_DISTANCE,
    REFERENCE_FRAME_COUNT,
    SignatureSpace,
    compute_radius,
    create_reference,
    is_same_drift,
    is_separable,
    measure_distance,
    measure_energy_change,
)

# A drift lasts, and a variant that fits is used, down to this fraction of the alarm's distance.
_HOLDING_FRACTION = 0.7
_SINGLE_VIEW_FACTOR = 1.1  # below this multiple of it, an alarm needs a second view
_STAYING_RADIUS_FACTOR = 1.3
# Beyond its radius, a variant still answers a camera that is this much nearer to it than to normal.
# If the drift has only deepened gradually, it need only be nearer.
_NEARER_RATIO_MAX = 0.6
_HISTORY_VIEW_COUNT_MAX = 2000
_NORMAL_LABEL_COUNT_MIN = 16
# A whole model's camera is analysed this often while its levels are steady.
_QUIET_INTERVAL_S, _SUSPECTED_INTERVAL_S = 600.0, 9.0
_REFERENCE_TIMEOUT_S = 12.0  # a new box waits this long for the gate's, before any analysis
# A fixed view that has kept its layout for this long has drifted if its energies double or halve.
_LAYOUT_CORRELATION_MIN, _BASELINE_AGE_MIN_S = 0.8, 5.0
_ENERGY_CHANGE_MIN = math.log(2)


@dataclass(slots=True)
class Camera:
    monitor: CameraMonitor
    view: View | None = None  # the latest; it outlasts a fault. A normal camera may have none
    waiting_frames: tuple[Array, Array] | None = None  # the last, with their times, until a space
    is_parked: bool = False  # its view is fixed, and has neither an alarm nor a variant
    first_far_view: View | None = None  # of those in a row that were beyond the alarm's distance
    is_due: bool = False  # for an analysis, however steady it is
    normal_view: View | None = None  # the last that was too near to normal for any variant
    was_mixed: bool = False  # until its next view is matched
    is_drifted: bool = False
    is_unmatched: bool = False  # it has drifted, and no variant is for that
    is_confirmed: bool = False  # its inputs clearly are those of its variant
    onset_s: float = -math.inf  # of its present drift
    drift_position: Array | None = None  # the latest of that drift, which may deepen gradually
    matched_onset_s: float = math.nan  # of the last drift that its variant was for
    history: Array | None = None  # the mean statistics of its normal views
    history_count: int = 0
    fixed_share: float = 0.0  # of those views, the share that were fixed
    baseline: View | None = None  # the first normal one with the present layout, if that is fixed
    label_count: int = 0  # these two are of the view that it had before any history
    wrong_count: int = 0
    # By model: the statistics for which labels chose it. They replace a variant's signature.
    overrides: dict[int, Array] = field(default_factory=dict)


class InputMatcher:
    def __init__(self) -> None:
        self.cameras: dict[int, Camera] = {}
        self.space: SignatureSpace | None = None
        # Without it, the box's first scenes are the reference, which is too narrow for an alarm.
        self.has_gate_reference = False
        # A variant of scales fits one condition. A whole model's follows its drift, by labels.
        self.follows_drifts = True
        self.positions: dict[int, Array] = {}  # of the variants' signatures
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
            camera.overrides = {key: item for key, item in camera.overrides.items() if key in kept}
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
            camera.view = view = camera.monitor.compute_view(self.space) or camera.view
            if camera.monitor.is_mixed:  # only labels can choose its model
                camera.view, camera.was_mixed = None, True
                camera.is_unmatched = camera.is_confirmed = False
            elif view:
                _update_baseline(camera, view)
                if not camera.is_drifted:
                    _extend_history(camera, view, self.space)

    def match_camera(self, camera: Camera, current: int) -> int:
        """Return the model for `camera`, which `current` answers now, and update its flags."""
        if (view := camera.view) is None or (space := self.space) is None:
            return current
        if view is camera.normal_view and current == STABLE and not camera.overrides:
            return STABLE
        was_mixed, camera.was_mixed = camera.was_mixed, False
        if current != STABLE and was_mixed and _measure_drift(view, view.position) > 1:
            camera.overrides[current] = view.statistics
        if current != STABLE and current not in self.positions:
            camera.overrides.setdefault(current, view.statistics)
        overrides = {key: space.locate_statistics(item) for key, item in camera.overrides.items()}
        positions = self.positions | overrides
        history = 0.0 if camera.history is None else space.locate_statistics(camera.history)
        drift = min(_measure_drift(view, view.position - normal) for normal in (0.0, history))
        change = _measure_baseline_change(camera, view)
        drift = max(drift, change)
        if STABLE in positions and _is_in_range(view, positions.pop(STABLE)):
            drift = 0.0
        if camera.is_parked and not view.is_fixed:  # its scene's distance was no evidence
            camera.is_drifted, camera.first_far_view = False, None
        camera.first_far_view = (camera.first_far_view or view) if drift > 1 else None
        drift_min = _SINGLE_VIEW_FACTOR if camera.first_far_view is view else 1
        drift_min = _HOLDING_FRACTION if camera.is_drifted else drift_min
        self._track_drift(camera, view, drift > drift_min)
        camera.is_due |= 1 < drift <= drift_min
        is_normal = current == STABLE and drift <= _HOLDING_FRACTION and not camera.overrides
        camera.normal_view = view if is_normal else None
        distances = {key: measure_distance(view.position, item) for key, item in positions.items()}
        matches = [
            key
            for key in positions
            if drift > _HOLDING_FRACTION
            and is_same_drift(view.position, positions[key], view.noise)
        ]
        shared = {
            x.variant for x in self._offers if x.contributor_count >= PUBLIC_CONTRIBUTOR_COUNT_MIN
        }
        match = min(matches, key=lambda key: (key not in shared, distances[key]), default=STABLE)
        is_matched, camera.is_confirmed = match != STABLE, False
        if current != STABLE:
            position, distance = positions[current], distances[current]
            ratio = distance / (measure_distance(view.position) or 1e-9)
            is_near = _is_in_range(view, position)
            if is_separable(position):
                is_near &= ratio < 1
                camera.is_confirmed = is_near and is_separable(position - history)
            else:
                is_near |= not camera.is_drifted
            is_deeper = camera.is_drifted and camera.matched_onset_s == camera.onset_s and ratio < 1
            if is_deeper and self.follows_drifts and not is_near:
                camera.overrides[current], is_near, distance = view.statistics, True, 0.0
            is_kept = (self.follows_drifts and is_deeper) or current in overrides
            if is_near and (is_kept or not (is_matched and 2 * distances[match] < distance)):
                match, is_matched = current, True
                camera.matched_onset_s = camera.onset_s
            elif not is_matched:
                match = current if is_deeper or ratio < _NEARER_RATIO_MAX else STABLE
        # One scene may be far from the gate's by its content, as where a bus has parked.
        is_comparable = not view.is_fixed or camera.fixed_share > 0.5 or change > 1
        is_alarming = self.has_gate_reference and view.has_motion
        is_alarming &= is_comparable or (camera.is_unmatched and camera.history is not None)
        camera.is_unmatched = camera.is_drifted and not is_matched and is_alarming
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
        camera.label_count += int(is_of_view.sum())
        camera.wrong_count += int(is_wrong[is_of_view].sum())
        is_correct = camera.wrong_count <= error_rate_max * camera.label_count
        if is_correct and camera.label_count >= _NORMAL_LABEL_COUNT_MIN:
            camera.history, camera.history_count = view.statistics, 1

    def overrule_camera(self, camera: Camera, model: int) -> None:
        """Record that labels chose `model` for the camera's present inputs."""
        if camera.view is not None and self.match_camera(camera, model) != model:
            if model != STABLE:
                camera.overrides.pop(STABLE, None)
            camera.overrides[model] = camera.view.statistics
        elif camera.view is not None and camera.is_unmatched:
            camera.overrides[model] = camera.view.statistics
        camera.matched_onset_s = camera.onset_s

    def is_overruled(self, camera: Camera) -> bool:
        """Return whether its model was chosen against the signatures."""
        if (view := camera.view) is None or (space := self.space) is None:
            return False
        keys = camera.overrides.keys() & {STABLE, *self.positions}
        overrides = (space.locate_statistics(camera.overrides[key]) for key in keys)
        return any(_is_in_range(view, position) for position in overrides)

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
                if (waiting := camera.waiting_frames) is not None:
                    self.add_frames(camera, *waiting)

    def _locate_offers(self) -> None:
        self.positions = {
            item.variant: position
            for item in self._offers
            if self.space and (position := self.space.locate_signature(item.signature)) is not None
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
    return measure_energy_change(view.statistics, old.statistics) / _ENERGY_CHANGE_MIN


def _measure_drift(view: View, offset: Array) -> float:
    """Return the length of `offset` as a multiple of that which raises an alarm."""
    return measure_distance(offset) / math.sqrt(DRIFT_DISTANCE**2 + view.noise)


def _is_in_range(view: View, position: Array) -> bool:
    radius = _STAYING_RADIUS_FACTOR * compute_radius(position, view.noise)
    return measure_distance(view.position, position) <= radius
