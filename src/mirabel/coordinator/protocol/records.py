"""The fleet's committed state: one small record in the metadata store, and the blobs that it names.

    Head ──▶ Catalog ──▶ manifests, models and deltas

Every blob that a head names is durable on a majority before the head is written.
"""

from collections.abc import Sequence
from typing import Literal, Self

import msgspec

from mirabel.common.structs import Message
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.wire.boxes import ModelPointer

HEAD_KEY = "head"

RETAINED_MANIFEST_COUNT = 720  # one day of two-minute rounds
# The newest versions are all kept. Of older ones, every 32nd is kept as long as its manifest is.
RETAINED_VERSION_COUNT = 32


class StoredVersion(Message, frozen=True):
    version: int
    model: BlobKey
    delta: BlobKey | None = None  # rebuilds `model` from the model with `delta_base_digest`
    delta_base_digest: str | None = None

    @property
    def pointer(self) -> ModelPointer:
        return ModelPointer(self.version, self.model.digest, self.delta_base_digest)


class Catalog(Message, frozen=True):
    """Everything that replicas must retain, in ascending order."""

    versions: tuple[StoredVersion, ...]
    manifests: tuple[BlobKey, ...] = ()
    format: Literal[1] = 1

    def list_keys(self) -> list[BlobKey]:
        """Return every blob's key, the newest models first."""
        keys = [key for item in reversed(self.versions) for key in (item.model, item.delta) if key]
        return keys + list(reversed(self.manifests))

    def find_version(self, version: int) -> StoredVersion | None:
        return next((item for item in self.versions if item.version == version), None)

    def find_manifest(self, round_number: int) -> BlobKey | None:
        return next((key for key in reversed(self.manifests) if key.round == round_number), None)

    def add_rounds(self, manifests: Sequence[BlobKey], version: StoredVersion | None) -> Self:
        """Return a catalog with the new entries and without the expired ones."""
        all_manifests = (*self.manifests, *manifests)[-RETAINED_MANIFEST_COUNT:]
        all_versions = self.versions if version is None else (*self.versions, version)
        retained = tuple(
            item
            for index, item in enumerate(all_versions)
            if index == 0  # the validation gate's reference
            # By index, because a restore leaves a gap in the numbers.
            or index >= len(all_versions) - RETAINED_VERSION_COUNT
            or (
                item.version % RETAINED_VERSION_COUNT == 0
                and item.model.round >= all_manifests[0].round
            )
        )
        return msgspec.structs.replace(self, versions=retained, manifests=all_manifests)


class Head(Message, frozen=True, kw_only=True):
    """A commit, skip, freeze, resume or rollback is one compare-and-swap of this record."""

    format: Literal[1] = 1
    sequence: int  # increases with every change
    round: int  # the open round; all earlier ones are decided
    current: StoredVersion  # the open round's base
    catalog: BlobKey
    frozen: bool
    remaining_s: float  # of the open round, when this record was written
    task_weights: dict[str, float] | None = None  # of the last committed round
    command_count: int = 0  # the freezes, resumes and rollbacks so far
    last_command_id: int | None = None
    # From a restore to the first resume, while the operator repeats the revocations that it lacks.
    refuses_uploads: bool = False
