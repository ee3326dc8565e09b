"""Everything in a history other than requests, as one JSON object per line."""

import os
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, TypeVar, cast

import msgspec

from mirabel.common.errors import InputError
from mirabel.common.structs import NonNegativeInt
from mirabel.harness.history.run import get_history_directory
from mirabel.wire.boxes import Receipt
from mirabel.wire.manifest import Manifest
from mirabel.wire.operator import ReplicaStatus


class Event(msgspec.Struct, frozen=True, kw_only=True, tag=True, omit_defaults=True, gc=False):
    time_s: float


class Injection(Event, frozen=True, kw_only=True):
    """A scenario event as it was applied. Surges and drifts are recorded too.

    `time_s` is read before the first signal is sent. `end_s` is read after the last SIGCONT or,
    for a crash, once every restarted process accepts connections.
    """

    kind: str  # the scenario event's kind
    end_s: float
    target: Literal["box", "trainer", "coordinator"] = "box"
    box_indices: tuple[NonNegativeInt, ...] = ()
    replica_ids: tuple[str, ...] = ()  # with "coordinator:leader" resolved
    task: str | None = None
    disk: Literal["kept", "empty", "old", "damaged"] = "kept"
    rate_per_s: float | None = None  # of a surge
    # For a crash or pause: read after the last SIGKILL or SIGSTOP was sent.
    applied_s: float | None = None


class ManifestObservation(Event, frozen=True, kw_only=True):
    """A replica returned a manifest. Read each replica's whole list again when the run ends."""

    replica_id: str
    manifest: Manifest
    final: bool = False  # part of that last, complete list


class ReplicaObservation(Event, frozen=True, kw_only=True):
    """One poll of a replica's status, sent at `sent_s` and finished at `time_s`."""

    sent_s: float
    replica_id: str
    status: ReplicaStatus | None  # None if the replica did not answer


class ReceiptObservation(Event, frozen=True, kw_only=True):
    receipt: Receipt


class AcceptanceObservation(Event, frozen=True, kw_only=True):
    """A box got 202 for its update."""

    round: int
    box_id: str
    stored_s: float | None = None  # when the update was on the box's disk


class TaskWeightSample(Event, frozen=True, kw_only=True):
    weights: tuple[float, ...]  # the leader's, by task index


class ComputeSample(Event, frozen=True, kw_only=True):
    """A box's device time since its boot. One sample per box every 5 to 10 s is sufficient."""

    box_index: NonNegativeInt
    serving_s: float
    training_s: float


class Transfer(Event, frozen=True, kw_only=True):
    """Bytes that a box exchanged with coordinators since its previous `Transfer`."""

    box_index: NonNegativeInt
    up_bytes: int = 0
    down_bytes: int = 0


class ResourceSample(Event, frozen=True, kw_only=True):
    """The mean resource use of one node in `group`."""

    group: Literal["box", "coordinator", "generator"]
    memory_bytes: float  # proportional set size
    descriptor_count: float
    disk_bytes: float
    cpu_cores: float = 0.0  # since the previous sample


class RecoveryFailure(Event, frozen=True, kw_only=True):
    """After every fault had ended, a node did not reach the committed version in time."""

    description: str
    promise: Literal["P1", "P2"] = "P2"  # P1 for a box that does not answer


_DECODER = msgspec.json.Decoder(
    Injection
    | ManifestObservation
    | ReplicaObservation
    | ReceiptObservation
    | AcceptanceObservation
    | TaskWeightSample
    | ComputeSample
    | Transfer
    | ResourceSample
    | RecoveryFailure
)
E = TypeVar("E", bound=Event)


class EventWriter:
    """Appends events with one unbuffered write each, so a SIGKILL loses none that was written.

    Threads and processes on one machine may share a writer or a `name`.
    """

    def __init__(self, directory: Path, name: str) -> None:
        self._path = get_history_directory(directory) / f"{name}.events"
        self._descriptor = os.open(self._path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def append_event(self, event: Event) -> None:
        line = msgspec.json.encode(event) + b"\n"
        if os.write(self._descriptor, line) != len(line):
            raise OSError(f"{self._path}: short write; the disk may be full")

    def close(self) -> None:
        os.close(self._descriptor)


class EventLog:
    """A run's events, grouped by type and ordered by time."""

    def __init__(self, events: Iterable[Event]) -> None:
        self._events: dict[type[Event], list[Event]] = defaultdict(list)
        for event in sorted(events, key=lambda event: event.time_s):
            self._events[type(event)].append(event)

    def get_events(self, event_type: type[E]) -> list[E]:
        return cast(list[E], self._events[event_type])

    def get_first_manifests(self) -> dict[int, ManifestObservation]:
        """Return the first observation of each round, in the order of the rounds."""
        events = reversed(self.get_events(ManifestObservation))
        return dict(sorted({event.manifest.round: event for event in events}.items()))


def read_events(directory: Path) -> EventLog:
    events: list[Event] = []
    for path in sorted(get_history_directory(directory).glob("*.events")):
        with path.open("rb") as file:
            for line_number, line in enumerate(file, 1):
                try:
                    events.append(_DECODER.decode(line))
                except msgspec.DecodeError as error:
                    raise InputError(f"{path}: line {line_number}: {error}") from None
    return EventLog(events)
