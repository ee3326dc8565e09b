"""Whether a camera's frames show a condition: a variant's signature, or what labels described.

A variant answers a camera only while `is_condition_present` holds for one of those two.
"""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from mirabel.learning.model.backbone import Array
from mirabel.learning.variants.camera_monitor import MIX_SCENE_COUNT, CameraMonitor, View
from mirabel.learning.variants.signatures import (
    STAYING_RADIUS_FACTOR,
    WINDOW_SCENE_COUNT,
    SignatureSpace,
    compute_noise,
    compute_radius,
    find_near_rows,
    has_same_exposure,
    is_separable,
    measure_distance,
)

# Of a mix, a condition needs the first share of the scenes to gain a camera, and the second to keep
# it. A variant can lose more on normal frames than it gains on those of its drift.
_JOINING_SHARE_MIN, _STAYING_SHARE_MIN = 0.8, 0.7
# The newest scenes end a condition sooner. They are few, so their share may be this much lower.
_NEWEST_SCENE_COUNT, _NEWEST_SHARE_TOLERANCE = 8, 0.25


class Condition(NamedTuple):
    statistics: Array
    share: float = 1.0  # of the scenes; under 1 if they alternate with normal ones


class LabelTotals(NamedTuple):
    label_count: int = 0
    wrong_count: int = 0
    frame_count: int = 0  # of distinct frames
    statistics_sum: Array = np.zeros(1)  # of those frames


@dataclass(slots=True)
class Camera:
    monitor: CameraMonitor
    view: View | None = None  # the latest; it outlasts a fault. A normal camera may have none
    is_view_outdated: bool = False  # the scenes that followed `view` have formed no other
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
    history: Array | None = None  # the mean statistics of its normal views
    history_count: int = 0
    fixed_share: float = 0.0  # of those views, the share that were fixed
    baseline: View | None = None  # the first normal one with the present layout, if that is fixed
    first_labels: LabelTotals = field(default_factory=LabelTotals)  # from before any history
    # By model: the condition in which its labels chose that model, or `None` until it has a view.
    label_evidence: dict[int, Condition | None] = field(default_factory=dict)
    # Those that lost to the stable model in the condition that `label_evidence` has for it.
    rejected_variants: frozenset[int] = frozenset()
    alarm_condition: Condition | None = None  # in which its labels raised their present alarm
    settled_match: tuple[tuple[object, ...], int] | None = None  # a cache of `match_camera`

    @property
    def has_changed_frames(self) -> bool:
        """If not, a variant rests on labels alone, which say nothing about other tasks."""
        return self.is_confirmed or self.is_drifted or self.was_mixed


def describe_condition(camera: Camera, space: SignatureSpace | None) -> Condition | None:
    """Return its view, or the drifted part of a mix, or `None` if it has too few scenes."""
    if camera.view is not None:
        return Condition(camera.view.statistics)
    if space is None or not camera.was_mixed:
        return None
    scenes = np.array(camera.monitor.recent_scenes)
    positions = space.locate_statistics(scenes)
    center = positions[np.square(positions).sum(axis=1).argmax()]
    for _ in range(3):
        is_member = 2 * positions @ center >= center @ center
        center = positions[is_member].mean(axis=0)
    return Condition(scenes[is_member].mean(axis=0), float(is_member.mean()))


def is_distinct(camera: Camera, space: SignatureSpace, position: Array) -> bool:
    """Return whether frames at `position` can be told from the camera's normal ones."""
    return all(is_separable(position - normal) for normal in _list_normal_positions(camera, space))


def is_condition_present(
    camera: Camera, space: SignatureSpace, condition: Condition, is_joining: bool = False
) -> bool:
    """A condition that is not distinct is present until the frames change. With no scene, any is.

    Unless `is_joining`, a drift that has only deepened still counts.
    """
    target = space.locate_statistics(condition.statistics)
    is_drift, normals = is_distinct(camera, space, target), _list_normal_positions(camera, space)
    view = None if camera.is_view_outdated else camera.view
    if view is not None:
        statistics, position, noise = view.statistics, view.position, view.noise
        scene_count = 1 if view.is_fixed else math.inf
    elif camera.monitor.recent_scenes:
        scenes = np.array(camera.monitor.recent_scenes)
        positions = space.locate_statistics(scenes)
        is_member = (
            _find_nearer_rows(positions, target, normals)
            if is_drift
            else find_near_rows(positions, target)
        )
        if not _has_share(is_member, condition.share, is_joining):
            return False
        statistics, position = scenes[is_member].mean(axis=0), positions[is_member].mean(axis=0)
        noise = compute_noise(positions[is_member])
        scene_count = float(np.count_nonzero(is_member))
    else:
        return True
    if not is_drift:
        # Gate data of several conditions makes them all look normal, but their exposures differ.
        is_stopped = view is not None and view.is_fixed and camera.fixed_share <= 0.5
        is_same = has_same_exposure(statistics, condition.statistics, is_joining=False)
        is_near = not camera.is_drifted or is_in_range(position, target, noise)
        return is_near and (is_stopped or bool(is_same))
    if not _find_nearer_rows(position, target, normals):
        return False
    if is_joining:
        return space.has_one_drift(position, target, noise, scene_count)
    depth = max(float(position @ target / (target @ target)), 1.0)
    noise += (depth**2 - 1) * len(target) / WINDOW_SCENE_COUNT  # the sampling error of `target`
    # The brightness follows a deeper drift less than in proportion.
    bounds = condition.statistics, space.mean + depth * (condition.statistics - space.mean)
    nearest = np.minimum(np.maximum(statistics, np.minimum(*bounds)), np.maximum(*bounds))
    is_same = has_same_exposure(statistics, nearest, scene_count, is_joining=False)
    return bool(is_same) and is_in_range(position, depth * target, noise)


def is_in_range(position: Array, target: Array, noise: float) -> bool:
    """`noise` is the `compute_noise` of `position`."""
    radius = STAYING_RADIUS_FACTOR * compute_radius(target, noise)
    return measure_distance(position, target) <= radius


def _list_normal_positions(camera: Camera, space: SignatureSpace) -> list[Array]:
    gate = np.zeros(len(space.mean))
    return [gate] if camera.history is None else [gate, space.locate_statistics(camera.history)]


def _find_nearer_rows(positions: Array, target: Array, normals: list[Array]) -> Array:
    is_nearer: Array = np.logical_and.reduce(
        [(positions - (target + normal) / 2) @ (target - normal) > 0 for normal in normals]
    )
    return is_nearer


def _has_share(is_member: Array, expected_share: float, is_joining: bool) -> bool:
    error = math.sqrt(expected_share * (1 - expected_share) / MIX_SCENE_COUNT)
    share_min = (_JOINING_SHARE_MIN if is_joining else _STAYING_SHARE_MIN) * expected_share
    share_min = max(share_min - 2 * error, 0.0)
    newest_share = is_member[-_NEWEST_SCENE_COUNT:].mean() + _NEWEST_SHARE_TOLERANCE
    return bool(min(is_member.mean(), newest_share) > share_min)
