"""Boxes as witnesses: they expose a head that is older than what the coordinators once committed.

That happens only if a majority of the disks, or a single replica's only disk, is an old copy. Going
on would give a version number to a second model, so every replica stops until a restore.
"""

import asyncio
import contextlib
import hmac
import logging
import re
from typing import Literal

import msgspec

from mirabel.common.structs import Message
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.metadata import MetadataStore, MetadataUnavailableError
from mirabel.coordinator.protocol.head import HeadStore, HeadView
from mirabel.coordinator.protocol.records import Head
from mirabel.wire.boxes import ModelPointer, Report, Witness

logger = logging.getLogger(__name__)

EVIDENCE_KEY = "v1/witness"
REFRESH_PERIOD_S = 1.0
# A restore continues at the Unix time by default. No fleet counts that far from version 1.
RESTORED_VERSION_MIN = 10**9


class _Evidence(Message, frozen=True):
    box_id: str
    witness: Witness
    head_version: int
    format: Literal[1] = 1


class WitnessCheck:
    def __init__(
        self,
        secret: bytes,
        config: CoordinatorConfig,
        store: MetadataStore,
        heads: HeadStore,
        view: HeadView,
    ) -> None:
        self._keys = secret.split()
        # A restore starts a new history, which proves nothing about the fleet that it was taken
        # from. Signatures that name no restore stay valid: release 0.2.0 made no others.
        restore = f"/{config.restore.first_version}" if config.restore else ""
        self._history_ids = (config.fleet.fleet_id + restore, config.fleet.fleet_id)
        self._is_restored = config.restore is not None
        self._store = store
        self._heads = heads
        self._view = view
        self._evidence: _Evidence | None = None

    @property
    def halt_reason(self) -> str | None:
        if (evidence := self._evidence) is None:
            return None
        return (
            f"the disks are old: {evidence.box_id} proves that version {evidence.witness.version} "
            f"was committed as {evidence.witness.digest[:8]}, but they end at version "
            f"{evidence.head_version} without it; take a backup and restore it"
        )

    def sign_version(self, pointer: ModelPointer) -> str:
        return _compute_signature(self._keys[0], self._history_ids[0], pointer)

    async def check_report(self, report: Report) -> bool:
        """Halt on a signed version that the head lacks. Return whether the box only claims one."""
        witness = report.witness if report.witness and self._is_signed(report.witness) else None
        head = self._view.get_head()
        if _contradicts(witness, head) or report.serving_version > head.current.version:
            head, _ = await self._heads.read_existing_head()  # the view may only be lagging
        if witness and _contradicts(witness, head):
            evidence = _Evidence(report.box_id, witness, head.current.version)
            self._accept_evidence(evidence)
            await self._store_evidence(evidence)
        return report.serving_version > head.current.version and self._evidence is None

    async def refresh_evidence(self) -> None:
        """Learn what any replica has been shown. Raise `MetadataUnavailableError` on a failure."""
        if entry := await self._store.read_key(EVIDENCE_KEY):
            self._accept_evidence(msgspec.json.decode(entry.value, type=_Evidence))
        elif self._evidence is not None:
            await self._store_evidence(self._evidence)

    async def load_evidence(self) -> None:
        """Return once `refresh_evidence` has succeeded."""
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                return await self.refresh_evidence()
            await asyncio.sleep(REFRESH_PERIOD_S / 10)

    async def refresh_periodically(self) -> None:
        while True:
            await asyncio.sleep(REFRESH_PERIOD_S)
            await self.load_evidence()

    def _accept_evidence(self, evidence: _Evidence) -> None:
        if self._evidence is None:
            self._evidence = evidence
            logger.error("fleet_halted", extra={"reason": self.halt_reason})

    async def _store_evidence(self, evidence: _Evidence) -> None:
        await self._store.compare_and_swap(EVIDENCE_KEY, 0, msgspec.json.encode(evidence))

    def _is_signed(self, witness: Witness) -> bool:
        if witness.version >= RESTORED_VERSION_MIN and not self._is_restored:
            return False  # a restored copy signed it, although release 0.2.0 did not say so
        return any(
            hmac.compare_digest(witness.signature, _compute_signature(key, history_id, witness))
            for key in self._keys
            for history_id in self._history_ids
        )


def remove_witness_id(reason: str | None) -> str | None:
    """Return `reason`, which may quote `WitnessCheck.halt_reason`, with no box's id."""
    return reason and re.sub(r"(?<=the disks are old: )\S+(?= proves)", "a box", reason)


def _compute_signature(key: bytes, history_id: str, model: ModelPointer | Witness) -> str:
    # No credential starts with this prefix, so neither signature can pass for the other.
    claims = f"witness1.{history_id}.{model.version}.{model.digest}"
    return hmac.digest(key, claims.encode(), "sha256")[:16].hex()


def _contradicts(witness: Witness | None, head: Head) -> bool:
    return witness is not None and witness.contradicts(head.current.pointer)
