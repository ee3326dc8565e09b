"""The scenario file: a fleet, its traffic and its events. docs/scenarios.md defines each key."""

import enum
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
import numpy as np

from mirabel.cluster.plan import COORDINATOR_COUNTS
from mirabel.common.errors import InputError
from mirabel.common.structs import Fraction, NonNegativeInt, PrintableText, Settings
from mirabel.common.toml_files import convert_settings, read_toml
from mirabel.harness.data.sources import SYNTHETIC_SOURCE, DataSettings
from mirabel.harness.events import (
    ALL_TASKS,
    DURATION_S_MAX,
    EVENT_KINDS,
    BaseEvent,
    Drift,
    Event,
    LinkRate,
    NodeEvent,
    PositiveSeconds,
    RequestRate,
    Seconds,
    TaskEvent,
)
from mirabel.scheduling.costs import ComputeCosts

E = TypeVar("E", bound=BaseEvent)
FrameSide = Annotated[int, msgspec.Meta(ge=8, le=4096)]

BUNDLED_DIRECTORY = Path(__file__).with_name("scenarios")
DEFAULT_TASK_MIX = {"stop_crowding": 0.4, "door_counting": 0.4, "road_hazards": 0.2}
DEFAULT_LABEL_FRACTION = 0.05
BOX_COUNT_MAX = 60_000
EVENT_COUNT_MAX = 10_000


class RandomStream(enum.IntEnum):
    """Independent uses of the seed. Renumbering them changes every recorded workload."""

    BOX_RATES = 1
    CLASS_MIX = 2
    ARRIVALS = 3
    BUDGET = 4
    UPLOAD_FLOOD = 5
    REPORT_DELAY = 6
    LINK_RESETS = 7
    CHAOS = 8
    MOVING_CLASS_MIX = 9
    INVITATIONS = 10


class ComputeSettings(ComputeCosts, frozen=True):
    budget_units_per_s: Annotated[float, msgspec.Meta(ge=1, le=1e9)] = 350.0
    budget_spread: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0

    @property
    def costs(self) -> ComputeCosts:
        return ComputeCosts(*(getattr(self, name) for name in ComputeCosts.__struct_fields__))


class TrafficSettings(Settings, frozen=True):
    rate_per_s: RequestRate = 20.0
    task_mix: dict[str, Annotated[float, msgspec.Meta(ge=0, le=1e9)]] | None = None
    box_rate_sigma: Annotated[float, msgspec.Meta(ge=0, le=5)] = 0.5
    clump_size: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 1
    shot_length: Annotated[float, msgspec.Meta(ge=1, le=1e6)] = 1.0
    jpeg_size: tuple[FrameSide, FrameSide] | None = None  # width and height; None sends tensors
    label_fraction: Fraction | dict[str, Fraction] = DEFAULT_LABEL_FRACTION
    label_delay_s: Seconds = 5.0
    label_noise: Fraction = 0.0
    class_skew_alpha: Annotated[float, msgspec.Meta(ge=0.001, le=1e9)] = 1.0
    class_mix_period_s: Annotated[float, msgspec.Meta(ge=1, le=DURATION_S_MAX)] | None = None

    def __post_init__(self) -> None:
        if self.task_mix is not None and sum(self.task_mix.values()) == 0:
            raise ValueError(f"task_mix = {self.task_mix}: expected a share above 0")

    def get_label_fraction(self, task_name: str) -> float:
        if isinstance(self.label_fraction, dict):
            return self.label_fraction.get(task_name, DEFAULT_LABEL_FRACTION)
        return self.label_fraction


class NetworkSettings(Settings, frozen=True):
    uplink_mbit_s: LinkRate = 0.0
    downlink_mbit_s: LinkRate = 0.0


class Distribution(msgspec.Struct, frozen=True, order=True):
    """A drifted input distribution. The name and the scenario's seed determine the change."""

    name: str
    severity: float


class Scenario(Settings, frozen=True, kw_only=True):
    name: PrintableText
    seed: NonNegativeInt = 1
    duration_s: PositiveSeconds
    box_count: Annotated[int, msgspec.Meta(ge=1, le=BOX_COUNT_MAX)] = 1000
    coordinator_count: int = 3
    etcd_snapshot_entry_count: Annotated[int, msgspec.Meta(ge=1, le=100_000)] | None = None
    round_period_s: Annotated[float, msgspec.Meta(ge=1, le=86_400)] = 120.0
    deadline_ms: Annotated[float, msgspec.Meta(ge=1, le=60_000)] = 150.0
    compute: ComputeSettings = ComputeSettings()
    traffic: TrafficSettings = TrafficSettings()
    network: NetworkSettings = NetworkSettings()
    data: DataSettings = DataSettings()
    events: Annotated[tuple[Event, ...], msgspec.Meta(max_length=EVENT_COUNT_MAX)] = ()

    def __post_init__(self) -> None:
        if self.coordinator_count not in COORDINATOR_COUNTS:
            raise ValueError(f"coordinator_count = {self.coordinator_count}: expected 1, 3 or 5")
        for index, event in enumerate(self.events):
            if event.start_s > self.duration_s:
                raise ValueError(
                    f"events[{index}].start_s = {event.start_s:g}: "
                    f"exceeds the scenario's duration_s = {self.duration_s:g}"
                )
            coordinator = (isinstance(event, NodeEvent) and event.coordinator) or ""
            if coordinator.isdigit() and int(coordinator) >= self.coordinator_count:
                raise ValueError(
                    f"events[{index}].target = 'coordinator:{coordinator}': "
                    f"expected an index below coordinator_count = {self.coordinator_count}"
                )

    def create_generator(self, stream: RandomStream, *indices: int) -> np.random.Generator:
        """Return a generator that depends only on the seed, `stream` and `indices`."""
        return np.random.default_rng(
            np.random.SeedSequence(self.seed, spawn_key=(stream, *indices))
        )

    def select_events(self, kind: type[E], box_index: int | None = None) -> list[E]:
        """Return the events of `kind`, optionally only those on one box, in order of start."""
        events = [
            event
            for event in self.events
            if isinstance(event, kind)
            and (box_index is None or box_index in event.select_boxes(self.box_count))
        ]
        return sorted(events, key=lambda event: event.start_s)

    def get_distribution(self, drift: Drift) -> Distribution:
        if drift.name is not None:
            return Distribution(drift.name, drift.severity)
        # Counting only drifts keeps the data unchanged when other events are added.
        drifts = [event for event in self.events if isinstance(event, Drift)]
        return Distribution(f"unnamed drift {drifts.index(drift)}", drift.severity)

    def list_distributions(self) -> list[tuple[str, Distribution]]:
        """Return each distinct pair of task name and drifted distribution."""
        drifts = self.select_events(Drift)
        return sorted({(drift.task, self.get_distribution(drift)) for drift in drifts})

    def get_route_mix(self, task_names: Sequence[str]) -> list[float]:
        """Return the share of each task, then of `_all`. By default other tasks share equally."""
        mix = self.traffic.task_mix
        if mix is None:
            is_default = set(task_names) == set(DEFAULT_TASK_MIX)
            mix = DEFAULT_TASK_MIX if is_default else dict.fromkeys(task_names, 1.0)
        return [mix.get(name, 0.0) / sum(mix.values()) for name in (*task_names, ALL_TASKS)]

    def check_tasks(self, task_names: Sequence[str], source: str) -> None:
        """Raise an `InputError` that names `source` if a task is not in `task_names`."""
        uses = [("traffic.task_mix key", name) for name in self.traffic.task_mix or ()]
        if isinstance(self.traffic.label_fraction, dict):
            uses += [("traffic.label_fraction key", name) for name in self.traffic.label_fraction]
        uses += [
            (f"events[{index}].task", event.task)
            for index, event in enumerate(self.events)
            if isinstance(event, TaskEvent)
        ]
        for key, name in uses:
            if name not in (*task_names, ALL_TASKS):
                raise InputError(
                    f"{source}: {key} = {name!r}: expected one of {', '.join(task_names)}, "
                    f"or {ALL_TASKS}"
                )


def list_bundled_scenarios() -> list[str]:
    return sorted(path.stem for path in BUNDLED_DIRECTORY.glob("*.toml"))


def load_scenario(
    name_or_path: str | Path,
    seed: int | None = None,
    box_count: int | None = None,
    dataset: Path | None = None,
    model: str | None = None,
    weights_file: Path | None = None,
) -> Scenario:
    """Read a scenario file or a bundled scenario. The other arguments override its keys.

    In the result, `data.source` is "synthetic" or an absolute path, and so is `data.weights`.
    """
    path = _find_scenario(name_or_path)
    try:
        scenario = read_toml(path, Scenario)
    except InputError as error:
        if "].kind = " in str(error):
            raise InputError(f"{error}; expected one of {', '.join(EVENT_KINDS)}") from None
        raise
    source = scenario.data.source
    if dataset is not None:
        source = str(dataset.absolute())
    elif source != SYNTHETIC_SOURCE:
        source = str(path.absolute().parent / os.path.expanduser(source))  # noqa: PTH111
    weights = scenario.data.weights
    if weights_file is not None:
        weights = str(weights_file.absolute())
    elif weights is not None:
        weights = str(path.absolute().parent / os.path.expanduser(weights))  # noqa: PTH111
    if source == SYNTHETIC_SOURCE:
        scenario.check_tasks(list(DEFAULT_TASK_MIX), str(path))
    elif not os.path.exists(source):  # noqa: PTH110 (pathlib raises on some invalid paths)
        raise InputError(f"{path}: data.source = {source!r}: no such file")
    overrides = {
        "seed": scenario.seed if seed is None else seed,
        "box_count": scenario.box_count if box_count is None else box_count,
        "data": msgspec.structs.asdict(scenario.data)
        | {"source": source, "model": model or scenario.data.model, "weights": weights},
    }
    return convert_settings(msgspec.to_builtins(scenario) | overrides, Scenario, "command line")


def _find_scenario(name_or_path: str | Path) -> Path:
    path = Path(name_or_path)
    if path.exists() and not path.is_dir():
        return path
    names = list_bundled_scenarios()
    if str(name_or_path) in names:
        return BUNDLED_DIRECTORY / f"{name_or_path}.toml"
    raise InputError(f"{path}: no such file; the bundled scenarios are {', '.join(names)}")
