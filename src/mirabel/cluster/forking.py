"""Fork nodes so that they share the parent's memory."""

import gc
from collections.abc import Callable
from typing import TypeVar

from mirabel.box.config import BoxConfig
from mirabel.common.processes import fork_process
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.learning.model import load_model

Config = TypeVar("Config", bound=BoxConfig | CoordinatorConfig)


def fork_node(config: Config, run_node: Callable[[Config], None]) -> int:
    """Call `run_node(config)` in a child process, and return its pid."""
    load_model(config.fleet.model)  # cached, so every node shares the model's module
    # Without this, a collection in a child writes to, and so copies, every shared object.
    gc.freeze()
    return fork_process(lambda: run_node(config))
