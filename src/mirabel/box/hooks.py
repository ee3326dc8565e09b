"""The points at which a test harness injects faults into a box and observes it."""

from mirabel.common.files import Bytes
from mirabel.wire.boxes import Receipt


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

    def get_forced_upload_lead_s(self, round_number: int, remaining_s: float) -> float | None:
        """Return how long before the round's end an uncompressed upload must start, or `None`.

        The round ends in `remaining_s`. A forced upload ignores pacing. The method is called
        several times in a round and should give the same answer each time.
        """
        return None

    def tamper_update(self, round_number: int, payload: Bytes) -> Bytes:
        """Return the bytes to store and upload in place of `payload`."""
        return payload

    def get_duplicate_count(self, round_number: int) -> int:
        """Return how many extra copies of the update are sent to each replica."""
        return 0

    def on_upload_started(self, round_number: int, digest: str, byte_count: int) -> None:
        """Observe a stored update, before its first byte is sent."""

    def on_receipt(self, receipt: Receipt) -> None:
        """Observe a receipt. Duplicates and restarts can produce several for one round."""

    def on_bytes_transferred(self, sent_bytes: int, received_bytes: int) -> None:
        """Observe the traffic since the previous call, including HTTP, TLS and TCP/IP headers."""
