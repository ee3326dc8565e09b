"""The fleet's committed state: one small record in the metadata store, and the blobs that it names.

    Head ──▶ Catalog ──▶ manifests, models, deltas, each version's details and the gate's data

Every blob that a head names is durable on a majority before the head is written. Each format only
adds fields, so the older ones are read as they are, and the newest is written.
"""

from typing import Literal, NamedTuple, Self

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from mirabel.common.structs import Message
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.learning.exchange.variants import STABLE, VariantTable
from mirabel.learning.model.scales import Anchoring
from mirabel.learning.model.spec import TaskSpec
from mirabel.wire.boxes import ModelPointer, VariantPointer
from mirabel.wire.manifest import VariantRecord
from mirabel.wire.rollouts import Rollout
from mirabel.wire.withdrawals import Withdrawals

HEAD_KEY = "head"

# Version 1 and the newest versions are kept. Of the others, so are the newest multiples of this.
RETAINED_VERSION_COUNT = 32
RETAINED_MULTIPLE_COUNT = 22  # together, one day of two-minute rounds

Format = Literal[1, 2, 3]
NEWEST_FORMAT: Format = 3
Tasks = tuple[TaskSpec, ...] | None  # `None` stands for those of version 1


class Architecture(NamedTuple):
    """What may differ between the models of a fleet, besides their weights."""

    tasks: Tasks = None
    anchoring: Anchoring | None = None


class StoredModel(Message, frozen=True, kw_only=True):
    model: BlobKey
    delta: BlobKey | None = None  # rebuilds `model` from the model with `delta_base_digest`
    delta_base_digest: str | None = None
    base: BlobKey | None = None  # the base file that `model` names


class StoredVariant(StoredModel, frozen=True, kw_only=True):
    variant: int
    created_version: int
    canary_tag: str | None = None

    @property
    def pointer(self) -> VariantPointer:
        return VariantPointer(
            self.variant,
            self.created_version,
            self.model.digest,
            self.delta_base_digest,
            canary=self.canary_tag is not None,
        )


class StoredVersion(StoredModel, frozen=True, kw_only=True):
    """The inherited fields are those of the stable model."""

    version: int
    variants: tuple[StoredVariant, ...] = ()
    details: BlobKey | None = None  # a `VersionDetails`
    command_version: int = 0  # these three are as in `ModelPointer`
    restored_version: int | UnsetType = UNSET
    rollback_version: int | UnsetType = UNSET

    @property
    def pointer(self) -> ModelPointer:
        """With every variant, as the operator sees it."""
        return ModelPointer(
            self.version,
            self.model.digest,
            self.delta_base_digest,
            tuple(item.pointer for item in self.variants),
            command_version=self.command_version,
            restored_version=self.restored_version,
            rollback_version=self.rollback_version,
        )

    @property
    def has_canary(self) -> bool:
        return any(item.canary_tag is not None for item in self.variants)

    @property
    def models(self) -> dict[int, StoredModel]:
        """By variant, the stable model included."""
        return {STABLE: self} | {item.variant: item for item in self.variants}

    def list_keys(self) -> list[BlobKey]:
        keys = [key for item in self.models.values() for key in (item.model, item.base, item.delta)]
        return [key for key in (self.details, *keys) if key]

    def list_records(self) -> tuple[VariantRecord, ...]:
        return tuple(
            VariantRecord(
                variant=item.variant,
                created_version=item.created_version,
                model_digest=item.model.digest,
                canary_tag=item.canary_tag,
            )
            for item in self.variants
        )


class VersionDetails(Message, frozen=True):
    """The part of a version that is too large for the head."""

    table: VariantTable = VariantTable()
    tasks: Tasks = None  # of every model but a canary
    format: Literal[1] = 1
    anchoring: Anchoring | None = None  # as for `tasks`

    @property
    def architecture(self) -> Architecture:
        return Architecture(self.tasks, self.anchoring)


class StoredHistory(Message, frozen=True, array_like=True):
    """Consecutive manifests in one blob."""

    key: BlobKey
    last_round: int
    manifest_count: int
    decided_at_s: float  # the Unix time of its last round
    # A lower bound of the time since the previous history was packed, by monotonic clocks.
    # Releases before 0.6.0 stored none.
    interval_s: float | None = None


class Catalog(Message, frozen=True):
    """Everything that replicas must retain, in ascending order."""

    versions: tuple[StoredVersion, ...]
    manifests: tuple[BlobKey, ...] = ()  # the newest ones
    format: Format = NEWEST_FORMAT
    histories: tuple[StoredHistory, ...] = ()  # the earlier manifests
    gate_data: BlobKey | None = None  # replaces each replica's `validation_file`
    known_tasks: Tasks = None  # every task and class that a version has had
    unpacked_s: float = 0.0  # like `StoredHistory.interval_s`, since the last history was packed

    def list_keys(self) -> list[BlobKey]:
        """Return every blob's key once, those that the next round needs first."""
        keys = [self.gate_data] if self.gate_data else []
        keys += [key for item in reversed(self.versions) for key in item.list_keys()]
        keys += [*reversed(self.manifests), *(item.key for item in reversed(self.histories))]
        return list(dict.fromkeys(keys))

    def find_version(self, version: int) -> StoredVersion | None:
        return next((item for item in self.versions if item.version == version), None)

    def find_manifest(self, round_number: int) -> BlobKey | None:
        return next((key for key in reversed(self.manifests) if key.round == round_number), None)

    def add_version(self, version: StoredVersion) -> Self:
        """Versions expire by index, because a restore leaves a gap in their numbers."""
        first, *others = (*self.versions, version)
        older, newest = others[:-RETAINED_VERSION_COUNT], others[-RETAINED_VERSION_COUNT:]
        multiples = [item for item in older if item.version % RETAINED_VERSION_COUNT == 0]
        # A canary is withdrawn by a rollback to the last version without one.
        without_canary = [item for item in others if not item.has_canary]
        retained = (*multiples[-RETAINED_MULTIPLE_COUNT:], *without_canary[-1:])
        older = [item for item in older if item in retained]
        return replace(self, versions=(first, *older, *newest))


class Head(Message, frozen=True, kw_only=True):
    """A commit, a skip or an operator's command is one compare-and-swap of this record."""

    format: Format = NEWEST_FORMAT
    sequence: int  # increases with every change
    round: int  # the open round; all earlier ones are decided
    current: StoredVersion  # the open round's base
    catalog: BlobKey
    frozen: bool
    remaining_s: float  # of the open round, when this record was written
    task_weights: dict[str, float] | None = None  # of the last committed round
    command_count: int = 0  # the operator's commands so far
    last_command_id: int | None = None
    # From a restore to the first resume, while the operator repeats the revocations that it lacks.
    refuses_uploads: bool = False
    # Whether public models take steps of one or two boxes. Only the operator changes it.
    shares_small_steps: bool | None = None  # releases before 0.5.0 stored neither of these two
    has_earlier_small_steps: bool | None = None  # from before the setting's last change
    rollout: Rollout | None = None  # while it runs, `current` has a canary with `ROLLOUT_TAG`
    withdrawals: Withdrawals = Withdrawals()
