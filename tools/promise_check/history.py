"""The record of one cluster's run. Times are seconds on the machine's monotonic clock."""

import math
from typing import Any

from msgspec import Struct

DEADLINE_S = 0.150
NEVER_S = 1e12
NO_REPLY = 0
DRAIN_STEP = "drain the labels"

Manifest = dict[str, Any]


class Inference(Struct, gc=False):
    id: str
    box_id: str
    task: str
    rows: list[int]  # indices of the dataset's images
    binary: bool
    timeout_s: float | None = None
    pinned_version: int | None = None
    malformed: bool = False
    is_png: bool = False
    json_style: str = "compact"  # or "spaced", "nested", "float", or "out_of_range" if malformed
    pipeline: int | None = None  # requests with one number shared one connection, in list order
    sent_s: float = 0.0
    connect_s: float = 0.0  # how long it waited for a new connection, before `sent_s`
    received_s: float = 0.0
    status: int = NO_REPLY
    error: str = ""
    echoed_id: str | None = None
    label_token: str | None = None
    version: int = 0
    variant: int | None = None
    precision: str | None = None
    labels: list[int] = []
    probabilities: list[float] = []

    @property
    def latency_s(self) -> float:
        return self.received_s - self.sent_s

    def record_connection(self, now_s: float) -> None:
        """A request cannot reach its box before the connection's handshakes have ended."""
        self.connect_s, self.sent_s = now_s - self.sent_s, now_s


class LabelPost(Struct):
    box_id: str
    sent_s: float  # of the first label's frame, or of the labels themselves for a 504
    received_s: float
    label_count: int
    accepted_count: int
    status: int = 200


class StoredLabel(Struct, array_like=True, gc=False):
    position: int  # in the box's log, or 0 for a posted label
    row: int  # the index of the frame in the dataset, or -1
    task_index: int
    label: int
    version: int
    variant: int


class LabelBatch(Struct):
    """One body of labels, over all the times that it was posted."""

    box_id: str
    sent_s: float
    answers: list[list[StoredLabel]]
    kind: str = "prompt"  # or "late", "repeated" or "foreign", which another box gets first
    accepted_count: int = 0
    foreign_accepted_count: int = 0


class UsedLabels(Struct):
    """Every label up to `position`, except `exceptions` and those in `gaps`."""

    position: int
    exceptions: list[int]
    gaps: list[list[int]] = []  # each has the positions above its first value, up to its second


class StoredUpdate(Struct):
    round: int
    digest: str
    label_count: int  # as its payload tells the coordinators
    is_zero: bool = False  # a box with no wrong answer, or no step, sends zeros
    before: UsedLabels | None = None
    after: UsedLabels | None = None  # if it is counted


class BoxDisk(Struct):
    """What a box's disk held, from one replacement or damage of its files to the next."""

    box_id: str
    labels: list[StoredLabel] = []
    inherited_count: int = 0  # of the first `labels`, which were there at its start
    updates: list[StoredUpdate] = []
    segment_numbers: list[int] = []  # of the log, at the end
    dropped_count: int = 0  # as the box has logged
    is_current: bool = True
    inherited_digest: str | None = None  # of the update that was there at its start
    compacted_positions: set[int] = set()  # of the labels in compacted segments, at the end
    upgrade_position: int = 0  # 0.4.0, which reports no eviction, evicted the labels before it


class Stall(Struct):
    """Within this interval, a process waited for `duration_s`."""

    source: str  # "client", or a box's id, a colon, and what its server waited for
    start_s: float
    end_s: float
    duration_s: float

    def is_external_to(self, box_id: str) -> bool:
        """Return whether it can delay that box's replies, and the product cannot have caused it.

        The product's own processes, locks and I/O also make a server wait in the run queue or in
        the kernel. They neither stop a watcher of the highest priority, nor migrate pages.
        """
        owner, _, cause = self.source.partition(":")
        is_host = cause == "core" or "migration_entry_wait" in cause
        return self.source == "client" or (owner == box_id and is_host)


class Fault(Struct):
    node_id: str
    kind: str  # "kill", "terminate", "pause", "cut_off", or "pause_" or "kill_" and a role
    start_s: float
    end_s: float = NEVER_S  # the node runs and listens again
    disk: str = "kept"
    damage: list[str] = []


class Upload(Struct):
    """One PUT to one replica."""

    box_id: str
    round: int
    digest: str
    sent_s: float
    received_s: float = 0.0
    status: int = NO_REPLY
    reply: dict[str, Any] = {}
    transfer: str = "whole"  # or "slow", "cut", "resumed" or "corrupt"
    was_spooled: bool = False  # the replica reported a partial upload during a slow one's pause


class Download(Struct):
    """An uploader asked for a variant's model or delta, with its own credential."""

    box_id: str
    digest: str
    status: int


class Store(Struct):
    """A replica's files after the run."""

    records: dict[str, tuple[int, bytes]]  # by key: the revision and the value
    blobs: dict[str, bool]  # by each file name that the head leads to: whether it is intact


class ReplicaView(Struct):
    """The status of a ready replica. Views with equal `sent_s` were requested together."""

    node_id: str
    sent_s: float
    received_s: float
    round: int
    version: int
    digest: str
    variant_digests: list[str]
    stored_digests: list[str]
    remaining_s: float = 0.0


class ManifestView(Struct):
    node_id: str
    sent_s: float
    received_s: float
    manifests: list[Manifest]


class Command(Struct):
    arguments: list[str]
    started_s: float
    finished_s: float
    exit_status: int
    output: Any
    error: str


class Traffic(Struct):
    inferences: list[Inference] = []
    label_posts: list[LabelPost] = []
    stalls: list[Stall] = []
    disk_stalls: list[Stall] = []  # these excuse only labels, since no answer waits for the disk
    label_batches: list[LabelBatch] = []


class History(Struct):
    replica_count: int
    traffic: Traffic
    faults: list[Fault] = []
    uploads: list[Upload] = []
    replica_views: list[ReplicaView] = []
    manifest_views: list[ManifestView] = []
    commands: list[Command] = []
    steps: list[tuple[float, str]] = []
    recovery_failures: list[str] = []
    downloads: list[Download] = []
    published: dict[str, str] = {}  # the content digest of each file that was given to `publish`
    drift_claims: set[tuple[int, str]] = set()  # the round and the box of each such update
    trained_variants: dict[str, int] = {}  # by the digest of each of the check's updates
    stores: dict[str, Store] = {}
    box_disks: list[BoxDisk] = []

    def get_manifests(self) -> dict[int, Manifest]:
        """Return the first manifest that was seen for each round."""
        views = reversed(self.manifest_views)
        return dict(sorted({m["round"]: m for view in views for m in view.manifests}.items()))

    def list_served_models(self) -> list[tuple[str, int, int | None]]:
        """Return each box, version and variant that an answer named."""
        answers = (item for item in self.traffic.inferences if item.status == 200)
        return list(dict.fromkeys((item.box_id, item.version, item.variant) for item in answers))

    def list_commands(self, *names: str) -> list[Command]:
        return [command for command in self.commands if command.arguments[0] in names]

    def find_next_command_s(self, after: Command, name: str) -> float:
        """Return when `name` was next started for the same operands as `after`."""
        starts = [
            command.started_s
            for command in self.list_commands(name)
            if command.started_s > after.started_s and command.arguments[1:] == after.arguments[1:]
        ]
        return min(starts, default=math.inf)
