"""A gateway's copy of one replica's view of the fleet, and the check of a box's credential."""

import asyncio
import contextlib
import math
import secrets
import time
from collections.abc import Awaitable, Callable
from typing import Any, Generic, Protocol, TypeVar

from mirabel.common.backoff import generate_backoffs
from mirabel.common.files import Bytes
from mirabel.coordinator.api.gateway_messages import (
    VIEW_INTERVAL_S,
    Cursor,
    FleetView,
    Offer,
    OpenRound,
    Refusal,
    ViewRequest,
)
from mirabel.coordinator.api.replies import EXPECTED_ERRORS, RequestError
from mirabel.coordinator.fleet.access import InvalidGenerationError
from mirabel.coordinator.fleet.offers import create_box_pointer
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.security.credentials import AuthenticationError, Identity
from mirabel.wire.boxes import ModelPointer

AUTHORIZATION_LENGTH_MAX = 256
IDENTITY_COUNT_MAX = 500_000

T = TypeVar("T")


class Upstream(Protocol):
    """A replica. Each call raises one of `EXPECTED_ERRORS` if it fails."""

    async def fetch_view(self, request: ViewRequest) -> FleetView: ...

    async def submit_reports(self, batch: bytes) -> None: ...

    async def fetch_file(self, path: str, authorization: str) -> tuple[str, Bytes]: ...


class _SharedCall(Generic[T]):
    """One call at a time serves all callers that arrived before it began."""

    def __init__(self, send: Callable[[tuple[T, ...]], Awaitable[FleetView]]) -> None:
        self._send = send
        self._lock = asyncio.Lock()
        self._next: tuple[list[T], asyncio.Task[FleetView]] | None = None

    async def add_item(self, item: T) -> tuple[FleetView, int]:
        """Return the reply, and the item's index in the request."""
        if self._next is None:
            items: list[T] = []
            self._next = (items, asyncio.create_task(self._send_next(items)))
            # asyncio logs an exception that is never retrieved.
            self._next[1].add_done_callback(lambda task: task.cancelled() or task.exception())
        items, task = self._next
        items.append(item)
        index = len(items) - 1
        return await asyncio.shield(task), index

    async def _send_next(self, items: list[T]) -> FleetView:
        async with self._lock:
            self._next = None
            return await self._send(tuple(items))


class FleetFollower:
    def __init__(self, upstream: Upstream, has_lease: bool) -> None:
        """Without `has_lease`, every request gets a new view, which is cheap within one process."""
        self._upstream = upstream
        self._has_lease = has_lease
        self._process_id = secrets.token_hex(8)
        self._view: FleetView | None = None
        self._received_s = self._lease_end_s = -math.inf
        self._offer: Offer | None = None
        self._generations: dict[str, int] = {}
        self._tags: dict[str, dict[str, str]] = {}
        self._identities: dict[str, Identity] = {}  # by the header whose signature is right
        self.held_box_ids = frozenset[str]()
        self._refreshes = _SharedCall[None](lambda _: self._fetch_view())
        self._head_reads = _SharedCall[None](lambda _: self._fetch_view(reads_head=True))
        self._checks = _SharedCall[bytes](lambda items: self._fetch_view(reports=items))
        self._verifications = _SharedCall[str](lambda items: self._fetch_view(authorizations=items))
        self.has_new_view = asyncio.Event()  # its one reader clears it

    @property
    def has_fresh_view(self) -> bool:
        return time.monotonic() < self._lease_end_s

    async def follow_replica(self, fail_over: Callable[[], None] | None = None) -> None:
        """Forever. `fail_over` selects the next replica, if this gateway has more than one."""
        while True:
            for delay_s in generate_backoffs(VIEW_INTERVAL_S / 10, 2 * VIEW_INTERVAL_S):
                with contextlib.suppress(*EXPECTED_ERRORS):
                    view = await self._fetch_view(is_waiting=True)
                    should_leave = fail_over is not None and view.prefers_peer
                    if not (view.waiting_reason or view.access_error or should_leave):
                        break
                if fail_over is not None:
                    fail_over()
                await asyncio.sleep(delay_s)

    async def refresh_view(self) -> None:
        """Raise unless the view is recent enough to accept a credential."""
        view = self._view
        if not (self._has_lease and self.has_fresh_view and view and not view.waiting_reason):
            await (self._refreshes.add_item(None) if self._has_lease else self._fetch_view())
        if self._view is None or self._view.access_error or not self.has_fresh_view:
            error = self._view and self._view.access_error
            raise UnavailableError(error or "the gateway has no current view of the fleet")

    async def authenticate(self, authorization: str) -> Identity:
        """Check a box's `Authorization` header. Afterwards the view is current."""
        identity = self._identities.get(authorization)
        if identity is None or not self.is_valid(identity):
            if len(authorization) > AUTHORIZATION_LENGTH_MAX or not authorization.isascii():
                raise AuthenticationError("the credential is malformed")
            view, index = await self._verifications.add_item(authorization)
            if isinstance(result := view.identities[index], Refusal):
                raise RequestError(result.status, result.code, result.message)
            if len(self._identities) >= IDENTITY_COUNT_MAX:
                self._identities.clear()
            identity = self._identities[authorization] = result
        await self.refresh_view()
        if not self.is_valid(identity):
            raise InvalidGenerationError(identity)
        return identity

    def is_valid(self, identity: Identity) -> bool:
        return identity.generation == self._generations.get(identity.name, 0)

    async def check_report(self, content: bytes) -> None:
        """Show the replica a report that may prove its head to be old."""
        await self._checks.add_item(content)

    async def read_head(self) -> None:
        await self._head_reads.add_item(None)

    def get_state(self) -> tuple[OpenRound, Offer]:
        """Raise unless boxes may report here."""
        view = self._view
        if view is None or view.waiting_reason or view.round is None or self._offer is None:
            reason = view and view.waiting_reason
            raise UnavailableError(reason or "the gateway has no current view of the fleet")
        return view.round, self._offer

    def get_remaining_s(self) -> float:
        open_round, _ = self.get_state()
        elapsed_s = 0.0 if open_round.is_frozen else time.monotonic() - self._received_s
        return open_round.remaining_s - elapsed_s

    def create_pointer(self, box_id: str, reference_checksum: int | None = None) -> ModelPointer:
        _, offer = self.get_state()
        tags = self._tags.get(box_id, {})
        return create_box_pointer(
            offer.version, offer.table, box_id, tags, reference_checksum, offer.rollout
        )

    async def _fetch_view(self, **fields: Any) -> FleetView:
        cursor, sent_s = self._view.cursor if self._view else Cursor(), time.monotonic()
        view = await self._upstream.fetch_view(
            ViewRequest(
                process_id=self._process_id, cursor=cursor, has_lease=self._has_lease, **fields
            )
        )
        if self._view is not None and view.cursor.boot_id == self._view.cursor.boot_id:
            if view.number > self._view.number:
                self._adopt_view(view, sent_s)
        elif view.cursor.boot_id != cursor.boot_id:  # so it has everything
            self._generations, self._tags, self._identities, self._offer = {}, {}, {}, None
            self.held_box_ids = frozenset()
            self._adopt_view(view, sent_s)
        return view

    def _adopt_view(self, view: FleetView, sent_s: float) -> None:
        self._view, self._received_s = view, time.monotonic()
        self._lease_end_s = sent_s + view.lease_s
        self._offer = view.offer or self._offer
        self._generations |= view.generations
        self._tags |= view.tags
        if view.held_box_ids is not None:
            self.held_box_ids = view.held_box_ids
        self.has_new_view.set()
