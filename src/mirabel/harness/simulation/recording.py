"""Writes a simulation's history. Without an output directory, nothing is recorded."""

from pathlib import Path

from mirabel.harness.history.events import Event, EventWriter, ReceiptObservation, Transfer
from mirabel.harness.history.requests import Requests, RequestWriter
from mirabel.wire.boxes import Receipt


class EventRecorder:
    def __init__(self, output_directory: Path | None, name: str) -> None:
        self._events = None if output_directory is None else EventWriter(output_directory, name)

    def record_event(self, event: Event) -> None:
        if self._events is not None:
            self._events.append_event(event)

    def close(self) -> None:
        if self._events is not None:
            self._events.close()


class ShardRecorder(EventRecorder):
    def __init__(self, output_directory: Path | None, shard_index: int) -> None:
        name = f"shard-{shard_index:02d}"
        super().__init__(output_directory, name)
        self._requests = None if output_directory is None else RequestWriter(output_directory, name)
        self._request_count = 0

    def record_requests(self, requests: Requests) -> None:
        if self._requests is not None:
            self._requests.append_requests(requests)
            self._request_count += len(requests)

    def record_receipt(self, time_s: float, round_number: int, box_id: str, digest: str) -> None:
        receipt = Receipt(round_number, box_id, digest)
        self.record_event(ReceiptObservation(time_s=float(time_s), receipt=receipt))

    def record_transfer(
        self, box_index: int, time_s: float, up_bytes: int, down_bytes: int
    ) -> None:
        self.record_event(
            Transfer(time_s=time_s, box_index=box_index, up_bytes=up_bytes, down_bytes=down_bytes)
        )

    def close(self) -> None:
        super().close()
        if self._requests is not None:
            self._requests.close(self._request_count)
