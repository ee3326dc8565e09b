"""Keeps the coordinators' signature of the newest version, to show it if they forget it."""

import contextlib
import logging
from pathlib import Path
from typing import Literal

import msgspec

from mirabel.box.agent.concurrency import DiskThread, Signal
from mirabel.common.files import write_sector
from mirabel.wire.boxes import Directive, Report, Witness

logger = logging.getLogger(__name__)


class WitnessStore:
    def __init__(self, data_dir: Path, disk: DiskThread) -> None:
        self._path = data_dir / "witness.json"
        self._disk = disk
        self._witness: Witness | None = None
        self._is_contradicted = False
        self._signal = Signal()
        with contextlib.suppress(OSError, ValueError):  # the next directive replaces it
            content = self._path.read_bytes()
            _, self._witness = msgspec.json.decode(content, type=tuple[Literal[1], Witness])

    def attach_witness(self, report: Report) -> Report:
        if self._witness and not self._is_contradicted:
            return msgspec.structs.replace(
                report, witness=None, witness_version=self._witness.version
            )
        # Version 0 requests a signature. A replica that finds `witness` valid halts instead.
        return msgspec.structs.replace(report, witness=self._witness, witness_version=0)

    def observe_directive(self, directive: Directive) -> bool:
        """Return whether the box should report again at once, with its witness."""
        model, was_contradicted = directive.model, self._is_contradicted
        self._is_contradicted = self._witness is not None and self._witness.contradicts(model)
        if directive.signature and (was_contradicted or not self._is_contradicted):
            self._is_contradicted = False
            self._witness = Witness(model.version, model.digest, directive.signature)
            self._signal.notify()
        return self._is_contradicted and not was_contradicted

    async def run(self) -> None:
        """Save each new witness, so that no report waits for the disk."""
        while True:
            await self._signal.wait()
            await self.save_witness()

    async def save_witness(self) -> None:
        content = msgspec.json.encode((1, self._witness))
        try:
            await self._disk.run(write_sector, self._path, content)
        except OSError as error:
            logger.warning("witness_not_saved", extra={"error": str(error)})
