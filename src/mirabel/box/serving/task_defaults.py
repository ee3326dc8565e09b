"""The priority and the timeout of a request, from its parameters and its tasks' settings."""

import difflib
import logging
from collections.abc import Mapping, Sequence

from mirabel.common.errors import InputError
from mirabel.scheduling.settings import LOWEST_PRIORITY, TaskServingSettings

logger = logging.getLogger(__name__)

_UNCONFIGURED = TaskServingSettings()


class TaskDefaults:
    def __init__(self, tasks: Mapping[str, TaskServingSettings], deadline_s: float) -> None:
        self._tasks = tasks
        self.deadline_s = deadline_s

    def check_settings(self, task_names: Sequence[str]) -> None:
        """Raise `InputError`. A name unlike all of `task_names` may be that of a later model."""
        for name, task in self._tasks.items():
            if task.deadline_ms is not None and task.deadline_ms / 1000 > self.deadline_s:
                raise InputError(
                    f"serving.tasks.{name}.deadline_ms = {task.deadline_ms:g} exceeds the fleet's "
                    f"deadline_ms = {1000 * self.deadline_s:g}"
                )
            if name not in task_names:
                unset_names = [other for other in task_names if other not in self._tasks]
                if matches := difflib.get_close_matches(name.lower(), unset_names, 1, 0.8):
                    raise InputError(f"serving.tasks.{name} is no task; expected {matches[0]}")
                logger.warning("task_settings_unused", extra={"task": name})

    def get_priority(self, task_names: Sequence[str], requested_priority: int) -> int:
        """A request that states none, with 0, gets the highest of its tasks."""
        priorities = (self._tasks.get(name, _UNCONFIGURED).priority for name in task_names)
        return min(requested_priority, LOWEST_PRIORITY) or min(priorities)

    def get_timeout_s(self, task_names: Sequence[str], requested_timeout_s: float) -> float:
        tasks = (self._tasks.get(name, _UNCONFIGURED) for name in task_names)
        return min(requested_timeout_s, *(task.get_timeout_s(self.deadline_s) for task in tasks))
