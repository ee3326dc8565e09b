"""Finds what release 0.2.0 may have stored wrongly, and only the operator can store again."""

import asyncio
import contextlib
from collections.abc import Sequence

import msgspec

from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.records import Head
from mirabel.coordinator.protocol.replica import Replica
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.model.model_files import decode_tensors
from mirabel.learning.model.spec import TaskSpec

RETRY_INTERVAL_S = 5.0


class OutdatedState:
    def __init__(self, replica: Replica, first_tasks: Sequence[TaskSpec], has_gate: bool) -> None:
        self.warnings: tuple[str, ...] = ()
        self._replica = replica
        self._first_tasks = first_tasks
        self._has_gate = has_gate
        self._ranges_result = ("", False)  # with the digest of the file that was read

    async def follow_commands(self) -> None:
        """Update `warnings` forever. A round changes neither the gate's data nor INT8 ranges."""
        view, command_count = self._replica.view, None
        while True:
            head = view.get_head()
            if head.command_count != command_count:
                with contextlib.suppress(UnavailableError):
                    self.warnings = await self._list_warnings(head)
                    command_count = head.command_count
            await view.wait_for_change(head, RETRY_INTERVAL_S)

    async def _list_warnings(self, head: Head) -> tuple[str, ...]:
        warnings = []
        if names := await self._list_misread_tasks(head):
            warnings.append(
                f"release 0.2.0 stored the gate's data, and may have read the class names of "
                f"{', '.join(names)} as indices: run `mirabel gate-data` with the original file"
            )
        if await self._check_ranges(head.current.base or head.current.model):
            warnings.append(
                "release 0.2.0 measured the model's INT8 ranges, which can saturate in other "
                "light: run `mirabel export`, `fit --precision int8` and `publish`"
            )
        return tuple(warnings)

    async def _check_ranges(self, key: BlobKey) -> bool:
        if self._ranges_result[0] != key.digest:
            content = await self._replica.archive.read_uncached_blob(key)
            self._ranges_result = (key.digest, await asyncio.to_thread(has_narrow_ranges, content))
        return self._ranges_result[1]

    async def _list_misread_tasks(self, head: Head) -> list[str]:
        catalog = await self._replica.archive.read_catalog(head)
        names = [
            task.name for task in catalog.known_tasks or self._first_tasks if _is_numeric(task)
        ]
        if names and (catalog.gate_data or self._has_gate):
            # The first round that was decided after the data was stored shows the release.
            after_round = catalog.gate_data.round - 1 if catalog.gate_data else 0
            async for content in self._replica.history.iterate_manifests(head, after_round):
                return names if is_manifest_before_0_3_0(content) else []
        return []


def is_manifest_before_0_3_0(content: bytes) -> bool:
    """Later releases always write this field, if only as null."""
    return "previous_gate_accuracies" not in msgspec.json.decode(content)


def _is_numeric(task: TaskSpec) -> bool:
    """Return whether a class's name is a number other than its index."""
    return any(
        name.isdecimal() and name != str(index) for index, name in enumerate(task.class_names)
    )


def has_narrow_ranges(content: bytes) -> bool:
    ranges = decode_tensors(content).get(INT8_RANGES)
    return ranges is not None and b'"format_version":1}' in ranges.tobytes()
