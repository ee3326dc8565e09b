"""What the operator's commands record beside their configuration, for a later restore."""

import contextlib
import fcntl
import os
import secrets
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal, Self

import msgspec

from mirabel.cluster.drills import FleetHistory
from mirabel.common.errors import InputError
from mirabel.common.files import compute_digest, create_directory, sync_directory, write_atomically
from mirabel.common.structs import Message
from mirabel.coordinator.fleet.join_tokens import StoredToken
from mirabel.coordinator.fleet.registry import BoxSnapshot
from mirabel.learning.model.spec import TaskSpec, find_task_conflict
from mirabel.security.credentials import Role
from mirabel.wire.withdrawals import Withdrawals

KeyKind = Literal["secret", "authority"]


class WithdrawalIntent(Message, frozen=True):
    """A `rollback`, `rollout abort` or `publish` that was sent, and whose outcome is unknown."""

    revision: int  # it takes effect only on a head with this `command_count`
    target_version: int | None  # of a rollback; the other commands end the canary
    time_s: float  # Unix time, by the operator's clock


class ChangeRecords:
    """Each file is JSON. Releases up to 0.3.0 recorded only a box's generation.

    Commands may finish out of order, so a write never replaces a later record.
    """

    def __init__(self, operator_config_file: Path) -> None:
        self._generation_directory = operator_config_file.with_name("generations")
        self._box_directory = operator_config_file.with_name("boxes")
        self._directory = operator_config_file.parent
        self._revocation_directory = self._directory / "join-token-revocation-versions"
        self._intent_directory = self._directory / "withdrawal-intents"
        self._tasks_file = operator_config_file.with_name("known-tasks.json")
        self._lock_file = operator_config_file.with_name(".records.lock")

    def import_records(self, other: Self, history: FleetHistory, restored_version: int) -> None:
        """Add what another directory of this fleet recorded. Either one turns small steps off.

        `restored_version` is that of the last restore from the other directory.
        """
        boxes = other.read_boxes()
        numbers = [restored_version, other.read_restored_version()]
        numbers += (record.fleet_revision[0] for record in boxes.values())
        _advance_generation(self._directory / "restored-version", max(numbers))
        is_drill = history.is_drill(restored_version, boxes.values())
        for box_id, record in history.select_records(boxes).items():
            self.write_box(box_id, record)
        for box_id, generation in other.read_box_generations().items():
            _advance_generation(self._generation_directory / box_id, generation)
        for role in ("viewer", "operator"):
            if (generation := other.read_generation(role)) > self.read_generation(role):
                # It may be from before the drill or from the drill, so nobody gets the result.
                self.write_generation(role, generation + is_drill)
        for token_id, token in other.read_tokens().items():
            self.write_token(token_id, token)
        for token_id, version in other.read_token_revocations(max(numbers)).items():
            self.write_token_revocation(token_id, version)
        self._import_withdrawals(other, history, restored_version)
        if tasks := other.read_tasks():
            self.write_tasks(tasks)
        if (time_s := other.read_small_steps_time_s()) > self.read_small_steps_time_s():
            _write_json(self._directory / "small-steps-time", time_s)
        if other.read_small_steps() is False:
            self.write_small_steps(False)

    def _import_withdrawals(
        self, other: Self, history: FleetHistory, restored_version: int
    ) -> None:
        """A version belongs to the last restore up to it, and any of those may be a drill."""
        numbers, boxes = {0, restored_version, *other.read_restores()}, other.read_boxes().values()

        def is_of_drill(version: int) -> bool:
            return history.is_drill(max(item for item in numbers if item <= version), boxes)

        for instance_id in other._list_instance_ids():
            item = other._read_instance(instance_id)
            rollbacks = tuple(x for x in item.rollbacks if not is_of_drill(x[0]))
            end_version = 0 if is_of_drill(item.canary_end_version) else item.canary_end_version
            self.write_withdrawals(Withdrawals(instance_id, rollbacks, end_version))
        for name, intent in other.read_withdrawal_intents().items():
            if not is_of_drill(intent.revision):  # a restore sets the revision to its version
                _write_json(self._intent_directory / name, intent)

    def write_box(self, box_id: str, record: BoxSnapshot) -> None:
        with self._lock_records():
            stored = _read_replaced_json(self._box_directory / box_id, BoxSnapshot)
            if stored is None or record.is_after(stored):
                _write_json(self._box_directory / box_id, record)
                (self._generation_directory / box_id).unlink(missing_ok=True)

    def write_ca_file(self, ca_file: Path) -> None:
        paths = (str(self._directory.resolve()), str(ca_file.resolve()))
        _write_json(self._directory / "ca-files" / compute_digest(os.fsencode(paths[1])), paths)

    def read_ca_files(self) -> set[Path]:
        """A copy of the fleet's directory, as in a drill, does not own the original's files."""
        records = _read_directory(self._directory / "ca-files", tuple[str, str]).values()
        return {Path(path) for owner, path in records if Path(owner) == self._directory.resolve()}

    def read_boxes(self) -> dict[str, BoxSnapshot]:
        return _read_directory(self._box_directory, BoxSnapshot)

    def read_box_generations(self) -> dict[str, int]:
        return _read_directory(self._generation_directory, int)

    def write_generation(self, role: Role, generation: int, earlier_generation: int = 0) -> None:
        """Record the viewer's or the operator's. `earlier_generation` preceded the command.

        If that is the higher one, another directory has restored the fleet. The record then gets
        a generation that nobody holds, so that no backup from before that restore outranks it.
        """
        generation = generation if generation >= earlier_generation else earlier_generation + 1
        with self._lock_records():
            _advance_generation(self._directory / f"{role}-generation", generation)

    def read_generation(self, role: Role) -> int:
        return read_record(self._directory / f"{role}-generation", int) or 0

    def write_token(self, token_id: str, token: StoredToken) -> None:
        _write_json(self._directory / "join-tokens" / token_id, token)

    def read_tokens(self) -> dict[str, StoredToken]:
        return _read_directory(self._directory / "join-tokens", StoredToken)

    def write_token_revocation(self, token_id: str, restored_version: int | None = None) -> None:
        """`restored_version` is that of the last restore before the revocation, if it is known."""
        _write_json(self._directory / "revoked-join-tokens" / token_id, True)
        if restored_version is not None:  # in a file of its own, which release 0.5.0 ignores
            with self._lock_records():
                _advance_generation(self._revocation_directory / token_id, restored_version)

    def read_token_revocations(self, default_version: int) -> dict[str, int]:
        """Return the `restored_version` of each revoked token, by its id.

        One that release 0.5.0 or an interrupted command recorded gets `default_version`.
        """
        versions = _read_directory(self._revocation_directory, int)
        token_ids = _read_directory(self._directory / "revoked-join-tokens", bool)
        return dict.fromkeys(token_ids, default_version) | versions

    def write_retired_key(self, kind: KeyKind, key_id: str) -> None:
        _write_json(self._directory / "retired-keys" / kind / key_id, time.time())

    def read_retired_keys(self, kind: KeyKind) -> dict[str, float]:
        """Return the Unix time of each key's retirement, by its id."""
        return _read_directory(self._directory / "retired-keys" / kind, float)

    def read_restored_version(self) -> int:
        """Return the highest first version of the imported directories' restores."""
        return read_record(self._directory / "restored-version", int) or 0

    def write_restore(self, first_version: int) -> None:
        _write_json(self._directory / "restores" / str(first_version), first_version)

    def read_restores(self) -> set[int]:
        """Return the first version of each restore that ran with this directory."""
        return set(_read_directory(self._directory / "restores", int).values())

    def write_withdrawals(self, withdrawals: Withdrawals) -> None:
        """Add to the records of that instance. Nothing is written if they are complete."""
        directory = self._get_instance_directory(withdrawals.instance_id)
        for rollback in withdrawals.rollbacks:
            path = directory / "rollbacks" / str(rollback[0])
            if _read_replaced_json(path, tuple[int, int]) != rollback:
                _write_json(path, rollback)
        path = directory / "canary-end-version"
        if withdrawals.canary_end_version > (_read_replaced_json(path, int) or 0):
            with self._lock_records():
                _advance_generation(path, withdrawals.canary_end_version)

    def read_withdrawals(self, instance_id: int) -> Withdrawals:
        """Return all that may be of that instance. An id of 0 matches every other."""
        instance_ids = (0, instance_id) if instance_id else self._list_instance_ids()
        items = list(map(self._read_instance, instance_ids))
        rollbacks = tuple(rollback for item in items for rollback in item.rollbacks)
        return Withdrawals(instance_id, rollbacks, max(item.canary_end_version for item in items))

    def _read_instance(self, instance_id: int) -> Withdrawals:
        directory = self._get_instance_directory(instance_id)
        rollbacks = tuple(_read_directory(directory / "rollbacks", tuple[int, int]).values())
        end_version = read_record(directory / "canary-end-version", int) or 0
        return Withdrawals(instance_id, rollbacks, end_version)

    def _list_instance_ids(self) -> list[int]:
        names = (path.name for path in self._directory.glob("instances/*"))
        return [*(int(name) for name in names if name.isdecimal()), 0]

    def _get_instance_directory(self, instance_id: int) -> Path:
        return self._directory / "instances" / str(instance_id) if instance_id else self._directory

    def write_withdrawal_intent(self, intent: WithdrawalIntent) -> str:
        """Return its name."""
        _write_json(self._intent_directory / (name := secrets.token_hex(8)), intent)
        return name

    def read_withdrawal_intents(self) -> dict[str, WithdrawalIntent]:
        intents = _read_directory(self._intent_directory, WithdrawalIntent)
        return {name: intent for name, intent in intents.items() if intent}  # unless just removed

    def remove_withdrawal_intent(self, name: str) -> None:
        (self._intent_directory / name).unlink(missing_ok=True)
        sync_directory(self._intent_directory)

    def write_small_steps(self, is_shared: bool) -> None:
        _write_json(self._directory / "shares-small-steps", is_shared)
        if is_shared:
            _write_json(self._directory / "small-steps-time", time.time())

    def read_small_steps_time_s(self) -> float:
        """Return the Unix time at which they were last turned on, or 0."""
        return read_record(self._directory / "small-steps-time", float) or 0.0

    def read_small_steps(self) -> bool | None:
        is_shared: bool | None = read_record(self._directory / "shares-small-steps", bool)
        return is_shared

    def write_tasks(self, tasks: tuple[TaskSpec, ...]) -> None:
        with self._lock_records():
            stored = _read_replaced_json(self._tasks_file, tuple[TaskSpec, ...])
            if stored is None or find_task_conflict(tasks, stored):
                _write_json(self._tasks_file, tasks)

    def read_tasks(self) -> tuple[TaskSpec, ...]:
        return read_record(self._tasks_file, tuple[TaskSpec, ...]) or ()

    @contextlib.contextmanager
    def _lock_records(self) -> Iterator[None]:
        # Read-only, so that operators who share the directory can all open it.
        with os.fdopen(os.open(self._lock_file, os.O_RDONLY | os.O_CREAT, 0o644), "rb") as file:
            with contextlib.suppress(OSError):  # NFS may refuse the lock
                fcntl.flock(file, fcntl.LOCK_EX)
            yield


def _advance_generation(path: Path, generation: int) -> None:
    _write_json(path, max(generation, _read_replaced_json(path, int) or 0))


def _read_replaced_json(path: Path, value_type: Any) -> Any:
    """Return `None` for a damaged record, so that the next command repairs it."""
    with contextlib.suppress(InputError):
        return read_record(path, value_type)
    return None


def _write_json(path: Path, value: object) -> None:
    create_directory(path.parent)
    write_atomically(path, msgspec.json.encode(value) + b"\n")


def _read_directory(directory: Path, value_type: Any) -> dict[str, Any]:
    return {path.name: read_record(path, value_type) for path in directory.glob("[!.]*")}


def read_record(path: Path, value_type: Any) -> Any:
    """Return `None` if `path` does not exist."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=value_type)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: cannot read the record of a command: {error}") from None
