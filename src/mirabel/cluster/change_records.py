"""What the operator's commands record beside their configuration, for a later restore."""

from pathlib import Path
from typing import Any

import msgspec

from mirabel.common.errors import InputError
from mirabel.common.files import create_directory, write_atomically
from mirabel.coordinator.registry import BoxSnapshot
from mirabel.learning.model.spec import TaskSpec


class ChangeRecords:
    """Each file is JSON. Release 0.3.0 records, and answers with, only a box's generation."""

    def __init__(self, operator_config_file: Path) -> None:
        self._generation_directory = operator_config_file.with_name("generations")
        self._box_directory = operator_config_file.with_name("boxes")
        self._viewer_file = operator_config_file.with_name("viewer-generation")
        self._tasks_file = operator_config_file.with_name("known-tasks.json")

    def write_box(self, box_id: str, record: BoxSnapshot | int) -> None:
        create_directory(self._generation_directory)
        generation = record if isinstance(record, int) else record.generation
        _write_json(self._generation_directory / box_id, generation)
        if isinstance(record, BoxSnapshot):
            create_directory(self._box_directory)
            _write_json(self._box_directory / box_id, record)

    def read_boxes(self) -> dict[str, BoxSnapshot]:
        return _read_directory(self._box_directory, BoxSnapshot)

    def read_box_generations(self) -> dict[str, int]:
        return _read_directory(self._generation_directory, int)

    def write_viewer_generation(self, generation: int) -> None:
        _write_json(self._viewer_file, generation)

    def read_viewer_generation(self) -> int:
        return _read_json(self._viewer_file, int) or 0

    def write_tasks(self, tasks: tuple[TaskSpec, ...]) -> None:
        _write_json(self._tasks_file, tasks)

    def read_tasks(self) -> tuple[TaskSpec, ...]:
        return _read_json(self._tasks_file, tuple[TaskSpec, ...]) or ()


def _write_json(path: Path, value: object) -> None:
    write_atomically(path, msgspec.json.encode(value) + b"\n")


def _read_directory(directory: Path, value_type: Any) -> dict[str, Any]:
    return {path.name: _read_json(path, value_type) for path in directory.glob("[!.]*")}


def _read_json(path: Path, value_type: Any) -> Any:
    try:
        return msgspec.json.decode(path.read_bytes(), type=value_type)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: cannot read the record of a command: {error}") from None
