"""The points at which a test harness reaches into the nodes of a local cluster."""

from pathlib import Path

from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.coordinator.config import CoordinatorConfig


class ClusterHooks:
    """Does nothing. The launcher creates one instance, for the cluster in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def create_box_hooks(self, config: BoxConfig) -> BoxHooks:
        """Called in the launcher before its first fork, so that it costs the boxes no memory."""
        return BoxHooks()

    def on_coordinator_started(self, config: CoordinatorConfig) -> None:
        """Called in the coordinator's process, before the replica starts."""
