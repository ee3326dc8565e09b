"""The points at which a test harness injects faults into a box and observes it."""

from collections.abc import Sequence

import aiohttp

from mirabel.box.training.messages import Checkpoint
from mirabel.wire.client import CoordinatorClient


class BoxHooks:
    """Does nothing. A harness overrides the methods that it needs.

    The supervisor forks the instance into each of the box's processes, so state that a method
    changes is private to the calling process. No method may block.
    """

    def on_process_started(self, name: str) -> None:
        """Observe the start of the calling process: "server", "agent" or "trainer"."""

    # Called in the server. The trainer also reads the budget, and the agent the wall clock.

    def get_budget_factor(self) -> float:
        """Return the factor by which the metered device's budget is multiplied now."""
        return 1.0

    def get_wall_clock_offset_s(self) -> float:
        """Return the number of seconds that is added to every wall-clock reading now."""
        return 0.0

    # Called in the agent.

    def get_report_delay_s(self) -> float:
        """Return how long the demand counters that are sampled now wait before they are sent."""
        return 0.0

    def create_client(
        self, session: aiohttp.ClientSession, urls: Sequence[str], credential: str, timeout_s: float
    ) -> CoordinatorClient:
        """Return the agent's client. A subclass can delay, repeat and observe its requests."""
        return CoordinatorClient(session, urls, credential, timeout_s)

    def alter_checkpoint(self, checkpoint: Checkpoint) -> Checkpoint:
        """Return what the agent receives in place of the trainer's `checkpoint`."""
        return checkpoint

    def on_bytes_transferred(self, sent_bytes: int, received_bytes: int) -> None:
        """Observe the traffic since the previous call, including HTTP, TLS and TCP/IP headers."""
