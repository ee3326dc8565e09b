"""The requests that a scenario offers to each box, the same in real and in simulated runs.

Each (box, window) has its own random stream, so the arrivals do not depend on the policy, on how
boxes are divided among processes, or on the order in which windows are generated.
"""

import itertools
import math
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from mirabel.harness.data.sources import list_route_tasks
from mirabel.harness.events import ALL_TASKS, BadUpdate, Drift, Surge, TaskEvent
from mirabel.harness.scenario import Distribution, RandomStream, Scenario
from mirabel.learning.model.spec import NO_LABEL as NO_LABEL
from mirabel.learning.model.spec import ModelSpec

WINDOW_S = 10.0
LABEL_BATCH_S = 0.5  # labels are posted in batches, which adds up to this to `label_delay_s`


class Pools(Protocol):
    """The labelled inputs that requests are drawn from."""

    @property
    def spec(self) -> ModelSpec: ...

    @property
    def labels(self) -> NDArray[np.integer]: ...  # [rows, tasks]

    def get_rows(
        self, route: int, distribution: Distribution | None, labelled: bool, box_index: int
    ) -> range: ...


class Arrivals(NamedTuple):
    """One box's requests in order of time, as parallel arrays with an entry for each answer.

    A request to `_all` has consecutive entries, one for each task in order.
    """

    time_s: NDArray[np.float64]
    task_indices: NDArray[np.int64]
    rows: NDArray[np.int64]  # indices into the pools' inputs
    labels: NDArray[np.int64]  # the true labels
    sent_labels: NDArray[np.int64]  # what is sent if the request is answered, or NO_LABEL
    routes: NDArray[np.int64]  # the task's index, or the task count for `_all`

    def find_request_starts(self) -> NDArray[np.intp]:
        """Return the index of each request's first entry."""
        return np.flatnonzero((self.routes == self.task_indices) | (self.task_indices == 0))


@dataclass(frozen=True, slots=True)
class _ClassIndex:
    """The rows of one pool, grouped by class."""

    sorted_rows: NDArray[np.int64]
    starts: NDArray[np.int64]
    counts: NDArray[np.int64]

    def draw_rows(
        self, class_mix: NDArray[np.float64], count: int, generator: np.random.Generator
    ) -> NDArray[np.int64]:
        # A small pool may lack a class. The floor keeps the remaining mass above zero.
        cumulative = np.cumsum(np.maximum(class_mix, 1e-12) * (self.counts > 0))
        class_draws, row_draws = generator.random((2, count))
        classes = np.searchsorted(cumulative / cumulative[-1], class_draws, side="right")
        offsets = (row_draws * self.counts[classes]).astype(np.int64)
        return np.asarray(self.sorted_rows[self.starts[classes] + offsets])


@dataclass(frozen=True, slots=True)
class _RouteProfile:
    """One route on one box. The class mix of `_all` is that of the first task."""

    box_index: int
    route: int
    task_indices: range
    base_rate_per_s: float
    label_fraction: float
    class_mix: NDArray[np.float64]  # the first, if it moves
    surges: list[Surge]
    drifts: list[Drift]
    mislabellings: list[BadUpdate]


class Traffic:
    def __init__(self, scenario: Scenario, pools: Pools) -> None:
        scenario.check_tasks(pools.spec.task_names, f"scenario {scenario.name!r}")
        self._scenario = scenario
        self._pools = pools
        self._labels = np.asarray(pools.labels)
        self._class_labels = [
            self._list_class_labels(index) for index in range(len(pools.spec.tasks))
        ]
        self._route_mix = scenario.get_route_mix(pools.spec.task_names)
        self._class_indices: dict[tuple[int, range], _ClassIndex] = {}
        self._profiles: dict[int, list[_RouteProfile]] = {}
        generator = scenario.create_generator(RandomStream.BOX_RATES)
        factors = generator.lognormal(0, scenario.traffic.box_rate_sigma, scenario.box_count)
        self.base_rates_per_s = scenario.traffic.rate_per_s * factors / factors.mean()

    def generate_arrivals(self, box_index: int, start_s: float, end_s: float) -> Arrivals:
        """Return the arrivals in [start_s, end_s). Multiples of `WINDOW_S` waste no work."""
        first_window = math.floor(start_s / WINDOW_S)
        stop_window = max(math.ceil(end_s / WINDOW_S), first_window + 1)
        parts = []
        for window_index in range(first_window, stop_window):
            generator = self._scenario.create_generator(
                RandomStream.ARRIVALS, box_index, window_index
            )
            parts += [
                self._generate_route(profile, window_index * WINDOW_S, generator)
                for profile in self._get_profiles(box_index)
            ]
        columns = [np.concatenate(column) for column in zip(*parts, strict=True)]
        order = np.argsort(columns[0], kind="stable")
        bounds_s = (start_s, min(end_s, self._scenario.duration_s))
        first, stop = np.searchsorted(columns[0][order], bounds_s)
        return Arrivals(*(column[order[first:stop]] for column in columns))

    def get_peak_rate(self, box_index: int) -> float:
        """Return an upper bound on the box's mean requests per second at any time."""
        return sum(
            max([profile.base_rate_per_s, *(surge.rate_per_s for surge in profile.surges)])
            for profile in self._get_profiles(box_index)
        )

    def _get_profiles(self, box_index: int) -> list[_RouteProfile]:
        if box_index not in self._profiles:
            scenario = self._scenario
            generator = scenario.create_generator(RandomStream.CLASS_MIX, box_index)
            surges = scenario.select_events(Surge, box_index)
            drifts = scenario.select_events(Drift, box_index)
            bad_updates = scenario.select_events(BadUpdate, box_index)
            spec, profiles = self._pools.spec, []
            for route, name in enumerate((*spec.task_names, ALL_TASKS)):
                task_indices = list_route_tasks(route, len(spec.tasks))
                profile = _RouteProfile(
                    box_index,
                    route,
                    task_indices,
                    float(self.base_rates_per_s[box_index]) * self._route_mix[route],
                    scenario.traffic.get_label_fraction(name),
                    self._draw_class_mix(len(self._class_labels[task_indices[0]]), generator),
                    [surge for surge in surges if surge.task == name],
                    [drift for drift in drifts if drift.affects_route(name)],
                    [event for event in bad_updates if event.mode == "mislabel"],
                )
                profiles.append(profile)
            self._profiles[box_index] = profiles
        return self._profiles[box_index]

    def _list_class_labels(self, task_index: int) -> NDArray[np.int64]:
        """Return the task's labels in order. Each count or set of classes is mixed as a class."""
        task = self._pools.spec.tasks[task_index]
        if task.kind == "classification":
            return np.arange(task.class_count)
        labels = self._labels[:, task_index]
        # Label noise needs two labels to choose from.
        return np.unique(np.concatenate([[0, 1], labels[labels >= 0]]))

    def _draw_class_mix(
        self, class_count: int, generator: np.random.Generator
    ) -> NDArray[np.float64]:
        return generator.dirichlet([self._scenario.traffic.class_skew_alpha] * class_count)

    def _list_class_mixes(
        self, profile: _RouteProfile, times_s: NDArray[np.float64]
    ) -> list[tuple[NDArray[np.float64], NDArray[np.bool_]]]:
        """Return each class mix that is in force at some of `times_s`, with a mask of those."""
        scenario, stream = self._scenario, RandomStream.MOVING_CLASS_MIX
        period_s = scenario.traffic.class_mix_period_s
        if period_s is None:
            return [(profile.class_mix, np.ones(len(times_s), np.bool_))]
        phase = scenario.create_generator(stream, profile.box_index).random()
        periods = (times_s / period_s + phase).astype(np.int64)
        mixes = []
        for period in np.unique(periods).tolist():
            mix = profile.class_mix
            if period > 0:
                indices = (profile.box_index, profile.route, period)
                mix = self._draw_class_mix(len(mix), scenario.create_generator(stream, *indices))
            mixes.append((mix, periods == period))
        return mixes

    def _generate_route(
        self, profile: _RouteProfile, start_s: float, generator: np.random.Generator
    ) -> Arrivals:
        settings, task_indices = self._scenario.traffic, profile.task_indices
        times_s = _draw_times(profile, start_s, settings.clump_size, generator)
        is_labelled = generator.random(len(times_s)) < profile.label_fraction
        rows = self._draw_rows(profile, start_s, times_s, is_labelled, generator)
        if settings.shot_length > 1:
            rows = rows[_draw_repeats(times_s, is_labelled, settings.shot_length, generator)]
        labels = self._labels[rows][:, task_indices].astype(np.int64)
        sent_labels = [
            self._corrupt_labels(profile, task_index, task_labels, times_s, generator)
            for task_index, task_labels in zip(task_indices, labels.T, strict=True)
        ]
        return Arrivals(
            times_s.repeat(len(task_indices)),
            np.tile(task_indices, len(rows)),
            rows.repeat(len(task_indices)),
            labels.ravel(),
            np.where(is_labelled, sent_labels, NO_LABEL).T.ravel(),
            np.full(labels.size, profile.route),
        )

    def _corrupt_labels(
        self,
        profile: _RouteProfile,
        task_index: int,
        labels: NDArray[np.int64],
        times_s: NDArray[np.float64],
        generator: np.random.Generator,
    ) -> NDArray[np.int64]:
        """Apply `label_noise` and the box's mislabelling events."""
        noise, class_labels = self._scenario.traffic.label_noise, self._class_labels[task_index]
        class_count = len(class_labels)
        classes = class_labels.searchsorted(labels)
        if noise > 0:
            offsets = generator.integers(1, class_count, len(labels))
            classes = (classes + offsets * (generator.random(len(labels)) < noise)) % class_count
        if profile.mislabellings:
            masks = [(e.start_s <= times_s) & (times_s < e.end_s) for e in profile.mislabellings]
            classes = (classes + np.any(masks, axis=0)) % class_count
        return class_labels[classes]

    def _draw_rows(
        self,
        profile: _RouteProfile,
        start_s: float,
        times_s: NDArray[np.float64],
        is_labelled: NDArray[np.bool_],
        generator: np.random.Generator,
    ) -> NDArray[np.int64]:
        """Draw inputs. On a ramp, a drift replaces a rising or falling share of them."""
        sources: list[tuple[Distribution | None, NDArray[np.bool_]]] = [
            (None, np.ones(len(times_s), np.bool_))
        ]
        for drift in profile.drifts:
            if _overlaps_window(drift, start_s):
                is_drifted = generator.random(len(times_s)) < drift.compute_strength(times_s)
                sources = [(distribution, mask & ~is_drifted) for distribution, mask in sources]
                sources.append((self._scenario.get_distribution(drift), is_drifted))
        rows = np.empty(len(times_s), np.int64)
        for (distribution, mask), labelled, (class_mix, has_mix) in itertools.product(
            sources, (False, True), self._list_class_mixes(profile, times_s)
        ):
            selected = np.flatnonzero(mask & has_mix & (is_labelled == labelled))
            if len(selected):
                pool = self._pools.get_rows(
                    profile.route, distribution, labelled, profile.box_index
                )
                index = self._get_class_index(profile.task_indices[0], pool)
                rows[selected] = index.draw_rows(class_mix, len(selected), generator)
        return rows

    def _get_class_index(self, task_index: int, rows: range) -> _ClassIndex:
        key = (task_index, rows)
        if key not in self._class_indices:
            class_labels = self._class_labels[task_index]
            classes = class_labels.searchsorted(self._labels[rows.start : rows.stop, task_index])
            counts = np.bincount(classes, minlength=len(class_labels))
            sorted_rows = rows.start + np.argsort(classes, kind="stable")
            self._class_indices[key] = _ClassIndex(sorted_rows, np.cumsum(counts) - counts, counts)
        return self._class_indices[key]


def _overlaps_window(event: TaskEvent, start_s: float) -> bool:
    return event.start_s < start_s + WINDOW_S and start_s < event.end_s


def _draw_repeats(
    times_s: NDArray[np.float64],
    is_labelled: NDArray[np.bool_],
    shot_length: float,
    generator: np.random.Generator,
) -> NDArray[np.intp]:
    """Divide the requests into shots, and return the request whose input each one repeats.

    A shot's labelled requests share one input and its other requests another, so a model that
    memorises its labels gains nothing on the latter.
    """
    order = np.argsort(times_s, kind="stable")
    shots = np.cumsum(generator.random(len(order)) < 1 / shot_length)
    _, firsts, groups = np.unique(2 * shots + is_labelled[order], True, True)
    repeated = np.empty_like(order)
    repeated[order] = order[firsts[groups]]
    return repeated


def _draw_times(
    profile: _RouteProfile, start_s: float, clump_size: int, generator: np.random.Generator
) -> NDArray[np.float64]:
    """Draw Poisson clumps at the window's peak rate, then thin them to the rate at each time."""
    surges = [surge for surge in profile.surges if _overlaps_window(surge, start_s)]
    peak_rate = max([profile.base_rate_per_s, *(surge.rate_per_s for surge in surges)])
    clump_count = generator.poisson(peak_rate * WINDOW_S / clump_size)
    times_s = start_s + WINDOW_S * generator.random(clump_count)
    if surges:
        rates = np.full(clump_count, profile.base_rate_per_s)
        for surge in surges:
            rates += (surge.rate_per_s - rates) * surge.compute_strength(times_s)
        times_s = times_s[generator.random(clump_count) * peak_rate < rates]
    return np.repeat(times_s, clump_size)
