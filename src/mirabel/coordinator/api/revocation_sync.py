"""Holds a command that replaced a credential until no node can still accept the old one."""

import asyncio
import contextlib
from http import HTTPStatus

from aiohttp import hdrs, web

from mirabel.coordinator.api.gateway_routes import GatewayRoutes
from mirabel.coordinator.consensus.peers import CLUSTER_HEADER, create_peer_headers
from mirabel.coordinator.fleet.access import CACHE_AGE_MAX_S
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.node import Node
from mirabel.security.credentials import verify_authorization

REFRESH_PATH = "/v1/replica/revocations"
RETRY_INTERVAL_S = 0.25


class RevocationSync:
    def __init__(self, node: Node, gateways: GatewayRoutes) -> None:
        self._node = node
        self._gateways = gateways

    def list_routes(self) -> list[web.RouteDef]:
        return [web.post(REFRESH_PATH, self._refresh_cache)]

    async def wait_for_peers(self) -> None:
        """Call this after the write. The cache of a peer that does not confirm has to expire."""
        urls = [state.url + REFRESH_PATH for state in self._node.peers.states.values()]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CACHE_AGE_MAX_S):
                await asyncio.gather(self._refresh_gateways(), *map(self._request_refresh, urls))

    async def _refresh_gateways(self) -> None:
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                await self._node.access.refresh_cache()
                return await self._gateways.wait_for_gateways()
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _request_refresh(self, url: str) -> None:
        node = self._node
        headers = create_peer_headers(node.config, node.secret)
        while True:
            with contextlib.suppress(OSError):
                status, _ = await node.port.transfers.post_content(url, headers, b"", b"")
                if status == HTTPStatus.NO_CONTENT:
                    return
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _refresh_cache(self, request: web.Request) -> web.Response:
        node, headers = self._node, request.headers
        peer_id = verify_authorization(node.secret, headers.get(hdrs.AUTHORIZATION), "replica").name
        await node.membership.verify_cluster(peer_id, headers.get(CLUSTER_HEADER))
        await node.access.refresh_cache()
        await self._gateways.wait_for_gateways()
        return web.Response(status=HTTPStatus.NO_CONTENT)
