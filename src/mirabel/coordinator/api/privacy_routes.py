"""The endpoints of `shares_small_steps`. The close of a round enforces it."""

from aiohttp import web

from mirabel.coordinator.api.replies import create_json_reply, parse_precondition
from mirabel.coordinator.fleet.small_steps import SmallSteps
from mirabel.coordinator.node import Node
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN, needs_small_steps
from mirabel.wire.operator import SmallStepsState


class PrivacyRoutes:
    def __init__(self, node: Node, small_steps: SmallSteps) -> None:
        self._node = node
        self._replica = node.replica
        self._small_steps = small_steps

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
            request.match_info["value"] == "on",
            self._small_steps.has_small_steps,
            parse_precondition(request),
        )
        return create_json_reply(await self._read_state())

    async def _read_state(self) -> SmallStepsState:
        head, _ = await self._replica.head_store.read_existing_head()
        return SmallStepsState(
            shares_small_steps=self._small_steps.is_shared(head),
            has_small_steps=bool(await self._small_steps.has_small_steps(head)),
            is_stored=head.shares_small_steps is not None,
        )


def list_active_box_ids(node: Node) -> set[str]:
    telemetry = node.monitor.telemetry
    return set(telemetry.box_ids[~telemetry.records["is_revoked"]])


def list_privacy_warnings(node: Node) -> list[str]:
    """Warn if the setting does not suit the fleet's size. The size changes no stored state."""
    if node.waiting_reason is not None:
        return []
    box_count = int((~node.monitor.telemetry.records["is_revoked"]).sum())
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
