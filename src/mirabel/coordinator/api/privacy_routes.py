"""The endpoints of `shares_small_steps`. The close of a round enforces it."""

from collections import Counter

from aiohttp import web

from mirabel.coordinator.api.replies import create_json_reply, parse_precondition
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.records import Head
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN, needs_small_steps
from mirabel.wire.manifest import Manifest
from mirabel.wire.operator import SmallStepsState


class PrivacyRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._replica = node.replica
        self._settings = node.aggregator.policy.variants
        self._has_legacy_small_steps: bool | None = None  # caches `_scan_manifests`

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/small-steps", self._get_state),
            web.post("/v1/admin/small-steps/{value:on|off}", self._post_setting),
        ]

    async def _get_state(self, request: web.Request) -> web.Response:
        await self._node.admit_request(request, "operator")
        return create_json_reply(await self._read_state())

    async def _post_setting(self, request: web.Request) -> web.Response:
        await self._node.authorize_change(request)
        await self._replica.operations.set_small_steps(
            request.match_info["value"] == "on", self._has_small_steps, parse_precondition(request)
        )
        return create_json_reply(await self._read_state())

    async def _read_state(self) -> SmallStepsState:
        head, _ = await self._replica.head_store.read_existing_head()
        return SmallStepsState(
            shares_small_steps=self._settings.resolve_small_steps(head.shares_small_steps),
            has_small_steps=await self._has_small_steps(head),
            is_stored=head.shares_small_steps is not None,
        )

    async def _has_small_steps(self, head: Head) -> bool:
        if self._settings.resolve_small_steps(head.shares_small_steps):
            return head.current.version > 1
        if head.has_earlier_small_steps is not None:
            return head.has_earlier_small_steps
        try:
            if self._has_legacy_small_steps is None:
                self._has_legacy_small_steps = await self._scan_manifests(head)
        except UnavailableError:  # a lost manifest must not block `enroll`
            return True
        return self._has_legacy_small_steps

    async def _scan_manifests(self, head: Head) -> bool:
        """Return whether a release before 0.5.0 may have committed a stored small step."""
        versions = (await self._replica.archive.read_catalog(head)).versions
        round_numbers = {item.model.round for entry in versions for item in entry.models.values()}
        for round_number in sorted(round_numbers - {versions[0].model.round}):
            manifest = await self._replica.history.read_manifest(head, round_number)
            if manifest is None or _lists_small_step(manifest):
                return True
        return False


def _lists_small_step(manifest: Manifest) -> bool:
    counts = Counter(
        item.variant for item in manifest.updates if item.weight > 0 and item.note != "isolated"
    )
    return any(count < PUBLIC_CONTRIBUTOR_COUNT_MIN for count in counts.values())


def list_privacy_warnings(node: Node) -> list[str]:
    """Warn if the setting does not suit the fleet's size. The size changes no stored state."""
    if node.waiting_reason is not None:
        return []
    entries = node.registry.entries
    revoked_ids = {box_id for box_id, entry in entries.items() if entry.revoked}
    box_count = len((entries.keys() | node.monitor.telemetry.boxes.keys()) - revoked_ids)
    is_shared = node.get_fleet_state().shares_small_steps
    if is_shared and box_count >= PUBLIC_CONTRIBUTOR_COUNT_MIN:
        return [
            f"shares_small_steps is on, so each of the {box_count} boxes may reconstruct another's "
            "images; three boxes can learn after `mirabel small-steps off`"
        ]
    if not is_shared and needs_small_steps(box_count):
        return [
            "the stable model does not learn, since fewer than three boxes are known and "
            "shares_small_steps is off; start more boxes, or run `mirabel small-steps on`"
        ]
    return []
