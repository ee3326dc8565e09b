"""Fork nodes so that they share as much of the parent's memory as possible.

A child copies every page that it writes to, and in CPython even a reference is a write. Code that
runs once in each of 1,000 boxes therefore costs 1,000 copies of the pages that it touches, and none
if it runs before the first fork. See journal/box-memory.md.
"""

import gc
import sys
from collections.abc import Callable
from typing import TypeVar

import msgspec
import numpy as np

from mirabel.box.config import BoxConfig
from mirabel.common.processes import fork_process
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.learning.model.model import preload_model
from mirabel.learning.policy.policies import get_policy
from mirabel.wire.boxes import Directive, ModelPointer, Receipt
from mirabel.wire.fleet import FleetSettings

Config = TypeVar("Config", bound=BoxConfig | CoordinatorConfig)


class NodeForker:
    """Create it last: the pages that the parent writes between two forks are copied too."""

    def __init__(self, fleet: FleetSettings) -> None:
        preload_model(fleet.model)
        _clear_type_cache()
        # These fill caches on first use: those of `isinstance`, and msgspec's type descriptions.
        get_policy(fleet.policy, fleet.policy_overrides)
        for reply_type in (Directive, ModelPointer, Receipt):
            msgspec.json.Decoder(reply_type)
        np.median([0.0])  # imports numpy.ma, which would take each agent 15 ms as traffic starts

    def fork_node(self, config: Config, run_node: Callable[[Config], None]) -> int:
        """Call `run_node(config)` in a child process, and return its pid."""
        # Without this, a collection in a child writes to, and so copies, every shared object.
        gc.freeze()
        return fork_process(lambda: run_node(config))


def _clear_type_cache() -> None:
    """A child that evicts an entry writes to the attribute name, and so copies that page."""
    if sys.version_info >= (3, 13):
        sys._clear_internal_caches()
    else:
        sys._clear_type_cache()
