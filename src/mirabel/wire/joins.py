"""The protocol by which a box enrolls itself. journal/enrollment.md has the reasons.

POST /v1/join                            JoinRequest -> JoinReply; also served by gateways
GET  /v1/join-tokens                     list[TokenSummary]
POST /v1/admin/join-tokens/{id}/create   TokenSummary; takes `hash`, `uses`, `lifetime_s`, `tag`,
                                         `authority` and `accept_small_steps`
POST /v1/admin/join-tokens/{id}/renew    TokenSummary; takes `uses`, `lifetime_s` and
                                         `accept_small_steps`
POST /v1/admin/join-tokens/{id}/revoke   TokenSummary

A join has the header `Authorization: Join KEY`. The box draws that key and stores it before its
first request, so only that box can repeat the join. The others are commands of `wire.operator`.
"""

from typing import Annotated, Literal

import msgspec

from mirabel.common.structs import Digest, Identifier, Message

JOIN_PATH = "/v1/join"
JOIN_SCHEME = "Join"
TOKENS_PATH = "/v1/join-tokens"
TOKEN_COMMANDS_PATH = "/v1/admin/join-tokens"
USE_COUNT_MAX = 100_000
LIFETIME_MAX_S = 366 * 86_400

UseCount = Annotated[int, msgspec.Meta(ge=1, le=USE_COUNT_MAX)]
Lifetime = Annotated[int, msgspec.Meta(ge=1, le=LIFETIME_MAX_S)]
# A restore suspends a token, because the backup lacks its later uses. So do small steps that it
# has not accepted.
TokenState = Literal["valid", "revoked", "suspended", "expired", "exhausted"]


class JoinRequest(Message, frozen=True, kw_only=True):
    box_id: Identifier
    token_id: Identifier | None = None  # a box that has joined sends it only after a 401
    token_secret: Digest | None = None
    certificate: str | None = None  # of its last reply


class JoinReply(Message, frozen=True):
    credential: str
    certificate: str  # proves the join to a fleet that was restored from an earlier backup
    ca_pem: str | None  # the authorities that the fleet trusts now
    attestation: bytes = b""  # of the digest of `ca_pem`


class TokenSummary(Message, frozen=True, kw_only=True):
    id: str
    state: TokenState
    remaining_uses: int
    expires_at: str  # RFC 3339, by the replicas' clocks
    tags: dict[str, str]
    box_ids: list[str]  # those that joined with it
    # For the directory's records. A replica of 0.5.0 sends neither.
    authority_ids: tuple[str, ...] = ()  # that the fleet trusted at its creation
    revoked_restored_version: int | None = None  # of the last restore before its revocation
