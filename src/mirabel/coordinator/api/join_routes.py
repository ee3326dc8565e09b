"""The replica's side of `mirabel.wire.joins`."""

import time
from collections import defaultdict
from datetime import UTC, datetime

import msgspec
from aiohttp import hdrs, web
from msgspec.structs import replace

from mirabel.common.structs import Digest, Identifier
from mirabel.coordinator.api.bodies import read_small_body
from mirabel.coordinator.api.replies import (
    RequestError,
    create_json_reply,
    parse_parameter,
    parse_precondition,
)
from mirabel.coordinator.fleet.join_tokens import (
    TOKENS_PREFIX,
    StoredToken,
    change_token,
    decode_token,
    read_token,
)
from mirabel.coordinator.fleet.joins import JoinService
from mirabel.coordinator.fleet.registry import BoxEntry
from mirabel.coordinator.fleet.small_steps import SmallSteps
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.commits import format_time
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.rounds.commands import CommandRefusedError
from mirabel.security.credentials import AuthenticationError
from mirabel.wire.joins import (
    JOIN_PATH,
    JOIN_SCHEME,
    TOKEN_COMMANDS_PATH,
    TOKENS_PATH,
    JoinRequest,
    Lifetime,
    TokenState,
    TokenSummary,
    UseCount,
)
from mirabel.wire.operator import parse_tags

JOIN_BYTES_MAX = 16 << 10
_COMMAND_PATH = TOKEN_COMMANDS_PATH + "/{name}/{command:create|renew|revoke}"


class JoinRoutes:
    def __init__(self, node: Node, small_steps: SmallSteps) -> None:
        self._node = node
        self._small_steps = small_steps
        self._store = node.membership.store
        self._joins = JoinService(node, self._has_small_steps)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post(JOIN_PATH, self._post_join),
            web.get(TOKENS_PATH, self._get_tokens),
            web.get(_COMMAND_PATH, self._get_revision),
            web.post(_COMMAND_PATH, self._post_command),
        ]

    async def _has_small_steps(self) -> bool:
        head, _ = await self._node.replica.head_store.read_existing_head()
        small_steps = self._small_steps
        return small_steps.is_shared(head) or bool(await small_steps.has_small_steps(head))

    async def _post_join(self, request: web.Request) -> web.Response:
        scheme, _, key = request.headers.get(hdrs.AUTHORIZATION, "").partition(" ")
        if scheme != JOIN_SCHEME:
            raise AuthenticationError(f"expected the header 'Authorization: {JOIN_SCHEME} <key>'")
        key = parse_parameter("key", key, Digest)
        content = await read_small_body(request, JOIN_BYTES_MAX)
        try:
            body = msgspec.json.decode(content, type=JoinRequest)
        except RecursionError:
            raise RequestError(400, "bad_request", "the body is nested too deeply") from None
        if self._node.waiting_reason:  # it may name a box
            raise UnavailableError(f"{self._node.config.id} is not ready")
        return create_json_reply(await self._joins.join_box(body, key))

    async def _get_tokens(self, request: web.Request) -> web.Response:
        await self._node.admit_request(request, "operator")
        entries = await self._store.read_prefix(TOKENS_PREFIX)
        tokens = {
            key.removeprefix(TOKENS_PREFIX): decode_token(entry.value)
            for key, entry in entries.items()
        }
        return create_json_reply(await self._summarize_tokens(tokens))

    async def _get_revision(self, request: web.Request) -> web.Response:
        await self._node.authenticate(request, "operator")
        token, _ = await read_token(self._store, _parse_token_id(request))
        return create_json_reply(token.renewal_count if token else 0)

    async def _post_command(self, request: web.Request) -> web.Response:
        """A token is created once and a revocation is final, so only a renewal needs an order."""
        await self._node.authorize_change(request)
        token_id, command = _parse_token_id(request), request.match_info["command"]

        def plan_change(old: StoredToken | None) -> StoredToken:
            if command == "create":
                new = self._create_token(request)
                if old and old.secret_hash != new.secret_hash:
                    raise CommandRefusedError(f"join token {token_id} already exists")
                return old or new
            if old is None:
                raise RequestError(404, "unknown_token", f"the fleet has no join token {token_id}")
            if command == "revoke":
                return old.mark_revoked(self._node.config.restored_version)
            if old.has_ended(self._joins.authorities):
                raise CommandRefusedError(f"join token {token_id} is revoked; create another")
            return self._renew_token(request, old)

        token = await change_token(self._store, token_id, plan_change)
        return create_json_reply((await self._summarize_tokens({token_id: token}))[0])

    def _create_token(self, request: web.Request) -> StoredToken:
        query, (use_count, expires_at_s) = request.query, _parse_limits(request)
        authority_ids = [
            parse_parameter("authority", x, Identifier) for x in query.getall("authority", [])
        ]
        return StoredToken(
            secret_hash=parse_parameter("hash", query.get("hash"), Digest),
            remaining_uses=use_count,
            expires_at_s=expires_at_s,
            tags=BoxEntry().update_tags("a box", parse_tags(query.getall("tag", []))).tags,
            accepts_small_steps=_parse_acceptance(request),
            authority_ids=tuple(sorted({*authority_ids, *self._joins.authorities.ids})),
            restored_version=self._node.config.restored_version,
        )

    def _renew_token(self, request: web.Request, old: StoredToken) -> StoredToken:
        precondition, (use_count, expires_at_s) = (
            parse_precondition(request),
            _parse_limits(request),
        )
        if not precondition.check_revision(old.renewal_count, old.last_command_id):
            return old
        return replace(
            old,
            remaining_uses=use_count,
            expires_at_s=expires_at_s,
            restored_version=self._node.config.restored_version,
            accepts_small_steps=old.accepts_small_steps or _parse_acceptance(request),
            authority_ids=old.authority_ids or self._joins.authorities.ids,
            renewal_count=old.renewal_count + 1,
            last_command_id=precondition.command_id,
        )

    async def _summarize_tokens(self, tokens: dict[str, StoredToken]) -> list[TokenSummary]:
        await self._node.registry.refresh_cache()
        box_ids = defaultdict[str, list[str]](list)
        for box_id, entry in self._node.registry.entries.items():
            if entry.join:
                box_ids[entry.join.token_id].append(box_id)
        has_small_steps = await self._has_small_steps()

        def get_state(token: StoredToken) -> TokenState:
            state = token.get_state(self._node.config.restored_version, self._joins.authorities)
            is_blocked = state == "valid" and has_small_steps and not token.accepts_small_steps
            return "suspended" if is_blocked else state

        return [
            TokenSummary(
                id=token_id,
                state=get_state(token),
                remaining_uses=token.remaining_uses,
                expires_at=format_time(datetime.fromtimestamp(token.expires_at_s, UTC)),
                tags=token.tags,
                box_ids=sorted(box_ids[token_id]),
                authority_ids=token.authority_ids,
                revoked_restored_version=(
                    token.revoked_restored_version if token.is_revoked else None
                ),
            )
            for token_id, token in sorted(tokens.items(), key=lambda item: item[1].expires_at_s)
        ]


def _parse_token_id(request: web.Request) -> str:
    token_id: str = parse_parameter("id", request.match_info["name"], Identifier)
    return token_id


def _parse_acceptance(request: web.Request) -> bool:
    text = request.query.get("accept_small_steps", "false")
    return bool(parse_parameter("accept_small_steps", text, bool))


def _parse_limits(request: web.Request) -> tuple[int, float]:
    """Return the number of uses, and the Unix time of the expiry."""
    use_count = parse_parameter("uses", request.query.get("uses"), UseCount)
    lifetime_s = parse_parameter("lifetime_s", request.query.get("lifetime_s"), Lifetime)
    return use_count, time.time() + lifetime_s
