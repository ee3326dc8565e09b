"""Which task and classes each index had in which versions.

Labels and answers are stored by index. A restore forgets what was published after its backup, so a
later model can give such an index another meaning.
"""

import dataclasses
import logging
from pathlib import Path
from typing import Literal, Self

import msgspec
import numpy as np
from msgspec.structs import replace

from mirabel.common.files import write_atomically
from mirabel.common.structs import Message
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.spec import NO_LABEL, TaskSpec, find_task_conflict

logger = logging.getLogger(__name__)

_FILE_NAMES = ("tasks.json", "tasks.copy.json")  # in the order of writing


class _IndexChange(Message, frozen=True):
    version: int  # the first with the new meaning
    task_index: int
    label_limit: int  # labels below this value mean the same in earlier versions


class TaskHistory(Message, frozen=True):
    format: Literal[1]
    tasks: tuple[TaskSpec, ...] = ()  # the latest meaning of every index that a model has had
    changes: tuple[_IndexChange, ...] = ()
    restored_version: int = 0  # the last that `add_restore` has had
    added_digest: str = ""  # of the model file that last gave an index its meaning
    # That digest as of the last restore, until a model again has a class that the restore ended.
    ended_digest: str | None = None

    def add_restore(self, version: int, kept_tasks: tuple[TaskSpec, ...]) -> Self:
        """From `version` on, a class with no name keeps its meaning only if `kept_tasks` has it."""
        if version <= self.restored_version:
            return self
        changes = [
            _IndexChange(version, index, _get_label_limit(known, kept.class_count))
            for index, (known, kept) in enumerate(zip(self.tasks, kept_tasks, strict=False))
            if not known.class_names and kept.class_count < known.class_count
        ]
        return replace(
            self,
            changes=tuple(sorted([*self.changes, *changes], key=lambda change: change.version)),
            restored_version=version,
            ended_digest=self.added_digest if changes else None,
        )

    def add_version(self, version: int, tasks: tuple[TaskSpec, ...], digest: str = "") -> Self:
        """`digest` is that of the model's file, if it is known."""
        if not self.tasks:
            return replace(self, tasks=tasks, added_digest=digest)
        if self.changes and version < self.changes[-1].version:
            return self
        known, changes = list(self.tasks), list(self.changes)
        for index, task in enumerate(tasks):
            if index == len(known):
                known.append(task)
                changes.append(_IndexChange(version, index, 0))
            elif find_task_conflict((task,), (known[index],)):  # a rollback changes no meaning
                if find_task_conflict((known[index],), (task,)):
                    label_limit = _compute_label_limit(known[index], task)
                    changes.append(_IndexChange(version, index, label_limit))
                known[index] = task
        added_digest = self.added_digest if tuple(known) == self.tasks else digest
        ended_digest = self.ended_digest
        if ended_digest is not None and (returned := self._list_returned_classes(version, tasks)):
            if digest and digest == ended_digest:  # the same file has the same classes
                changes = [change for change in changes if change not in returned]
            added_digest, ended_digest = digest, None
        return type(self)(
            self.format,
            tuple(known),
            tuple(changes),
            self.restored_version,
            added_digest,
            ended_digest,
        )

    def mask_labels(self, examples: Examples, version: int) -> Examples:
        """Put `NO_LABEL` in the rows whose task or class has another meaning in `version`."""
        if not self.changes:
            return examples
        is_omitted = np.zeros(len(examples), np.bool)
        for change in self.changes:
            is_omitted |= (
                ((examples.versions < change.version) != (version < change.version))
                & (examples.task_indices == change.task_index)
                & (examples.labels >= change.label_limit)
            )
        if not is_omitted.any():
            return examples
        return dataclasses.replace(examples, labels=np.where(is_omitted, NO_LABEL, examples.labels))

    def _list_returned_classes(
        self, version: int, tasks: tuple[TaskSpec, ...]
    ) -> list[_IndexChange]:
        """Return the changes of the last restore whose classes `tasks` has again."""
        limits = {index: _get_label_limit(x, x.class_count) for index, x in enumerate(tasks)}
        return [
            change
            for change in self.changes
            if change.version == self.restored_version < version
            and limits.get(change.task_index, 0) > change.label_limit
        ]


def read_task_history(data_dir: Path) -> TaskHistory:
    """Return an empty history if both copies are missing or unreadable."""
    histories = (_read_file(data_dir / name) for name in _FILE_NAMES)
    return next((item for item in histories if item is not None), TaskHistory(1))


def write_task_history(data_dir: Path, history: TaskHistory) -> None:
    for name in _FILE_NAMES:
        if history != _read_file(data_dir / name):
            write_atomically(data_dir / name, msgspec.json.encode(history))


def _read_file(path: Path) -> TaskHistory | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=TaskHistory)
    except FileNotFoundError:
        pass
    except (OSError, ValueError) as error:
        logger.error("task_history_corrupt", extra={"path": path, "error": str(error)})
    return None


def _compute_label_limit(old: TaskSpec, new: TaskSpec) -> int:
    if (old.name, old.kind) != (new.name, new.kind):
        return 0
    pairs = enumerate(zip(old.class_names, new.class_names, strict=False))
    class_count = next((index for index, (first, second) in pairs if first != second), 0)
    return _get_label_limit(new, class_count)


def _get_label_limit(task: TaskSpec, class_count: int) -> int:
    return 1 << class_count if task.kind == "multi_label" and class_count else class_count
