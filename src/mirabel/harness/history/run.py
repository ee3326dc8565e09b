"""The description of a recorded run, and the location of its history."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from mirabel.common.errors import InputError
from mirabel.common.files import write_atomically
from mirabel.common.structs import Identifier, Message, PositiveFloat, PositiveInt

FORMAT_VERSION = 1


class RunInfo(Message, frozen=True, kw_only=True):
    scenario: str
    policy: str
    seed: int
    mode: Literal["real", "simulated"]
    duration_s: PositiveFloat
    box_ids: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]  # ordered by box index
    coordinator_count: PositiveInt
    task_names: Annotated[tuple[Identifier, ...], msgspec.Meta(min_length=1)]  # by task index
    deadline_ms: PositiveFloat
    round_period_s: PositiveFloat
    shard_count: PositiveInt  # the number of request files that a complete history has
    device: Literal["metered", "native"] | None = None  # if the runner started the boxes
    has_dedicated_devices: bool = False  # no box competes with others for its device
    has_custom_model: bool = False  # so the time that a box needs to load it is unknown
    format_version: int = FORMAT_VERSION

    @property
    def box_count(self) -> int:
        return len(self.box_ids)


class _Header(Message, frozen=True):
    format_version: int


def get_history_directory(directory: Path) -> Path:
    return directory / "history"


def create_history(directory: Path, run: RunInfo) -> None:
    """Start an empty history in the results `directory`, replacing any earlier history."""
    history_directory = get_history_directory(directory)
    history_directory.mkdir(parents=True, exist_ok=True)
    for pattern in ("*.requests", "*.events"):
        for path in history_directory.glob(pattern):
            path.unlink()
    write_atomically(history_directory / "run.json", msgspec.json.encode(run), durable=False)


def read_run_info(directory: Path) -> RunInfo:
    path = get_history_directory(directory) / "run.json"
    try:
        content = path.read_bytes()
        version = msgspec.json.decode(content, type=_Header).format_version
        if version != FORMAT_VERSION:
            raise InputError(f"{path}: format_version = {version}, expected {FORMAT_VERSION}")
        return msgspec.json.decode(content, type=RunInfo)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}; expected a results directory") from None
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from None
