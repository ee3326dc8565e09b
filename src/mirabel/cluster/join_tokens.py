"""The operator's side of `mirabel.wire.joins`."""

import contextlib
import logging
import re
import time
from collections.abc import Sequence
from urllib.parse import urlencode

import msgspec

from mirabel.box.config import BoxConfig
from mirabel.cluster.change_records import ChangeRecords
from mirabel.cluster.enrollment import BOX_TEMPLATE_NAME
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient, warn_if_unrecorded
from mirabel.common.errors import InputError, OperationError
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.fleet.join_tokens import StoredToken
from mirabel.security.certificates import list_key_ids
from mirabel.security.credentials import read_key_file
from mirabel.security.join_tokens import JoinToken, hash_key
from mirabel.wire.joins import LIFETIME_MAX_S, TOKEN_COMMANDS_PATH, TOKENS_PATH, TokenSummary
from mirabel.wire.operator import parse_tags

logger = logging.getLogger(__name__)

_UNIT_DURATIONS_S = {"s": 1, "m": 60, "h": 3600, "d": 86_400}


def parse_lifetime_s(text: str) -> int:
    match = re.fullmatch(r"([0-9]{1,9}) ?([smhd])", text.strip().lower())
    lifetime_s = int(match[1]) * _UNIT_DURATIONS_S[match[2]] if match else 0
    if not 0 < lifetime_s <= LIFETIME_MAX_S:
        raise InputError(f"--expires-in {text!r}: expected 1s to 366d, such as 90m, 12h or 30d")
    return lifetime_s


def create_token(
    client: OperatorClient,
    use_count: int,
    lifetime_s: int,
    tags: Sequence[str] = (),
    accepts_small_steps: bool = False,
) -> tuple[JoinToken, TokenSummary]:
    """The secret is drawn here, and only its hash is sent."""
    parse_tags(tags)
    template_file = client.config_file.absolute().with_name(BOX_TEMPLATE_NAME)
    ca_file = read_toml(template_file, BoxConfig).ca_file
    token = JoinToken(read_key_file(ca_file) if ca_file else None, read_key_file(template_file))
    query = {"hash": hash_key(token.secret), "uses": use_count, "lifetime_s": lifetime_s}
    query |= {"tag": tags, "accept_small_steps": str(accepts_small_steps).lower()}
    # The directory may have an authority that `add` has not brought to the replicas yet.
    layout = FleetLayout(client.config_file.absolute().parent.parent)
    has_own_authority = bool(
        ca_file and layout.ca_file.exists() and layout.ca_file.samefile(ca_file)
    )
    authority_ids = list_key_ids(layout.ca_file.read_bytes()) if has_own_authority else ()
    query["authority"] = authority_ids
    summary = _send_command(client, token.id, f"create?{urlencode(query, doseq=True)}")
    record = StoredToken(
        secret_hash=hash_key(token.secret),
        remaining_uses=use_count,
        expires_at_s=time.time() + lifetime_s,
        tags=summary.tags,
        accepts_small_steps=accepts_small_steps,
        restored_version=0,  # so that any restore suspends it
        authority_ids=summary.authority_ids or authority_ids,
    )
    with warn_if_unrecorded(f"join token {token.id}"):
        ChangeRecords(client.config_file).write_token(token.id, record)
    return token, summary


def renew_token(
    client: OperatorClient,
    token_id: str,
    use_count: int,
    lifetime_s: int,
    accepts_small_steps: bool = False,
) -> TokenSummary:
    query = f"uses={use_count}&lifetime_s={lifetime_s}"
    query += "&accept_small_steps=true" * accepts_small_steps
    return _send_command(client, token_id, f"renew?{query}")


def revoke_token(client: OperatorClient, token_id: str) -> TokenSummary:
    """It is recorded first, so a restore applies it even if the command does not finish."""
    _check_token_id(token_id)
    records = ChangeRecords(client.config_file)
    with warn_if_unrecorded(f"join token {token_id}"):
        records.write_token_revocation(token_id)
    summary = _send_command(client, token_id, "revoke")
    with contextlib.suppress(OSError):  # a restore then assumes the highest version that it knows
        records.write_token_revocation(token_id, summary.revoked_restored_version)
    return summary


def list_tokens(client: OperatorClient) -> list[TokenSummary]:
    reply = client.send_with_failover("GET", TOKENS_PATH)
    return msgspec.json.decode(reply, type=list[TokenSummary])


def warn_of_suspended_tokens(client: OperatorClient) -> None:
    with contextlib.suppress(OperationError):  # the command itself has succeeded
        if token_ids := [item.id for item in list_tokens(client) if item.state == "suspended"]:
            logger.warning(
                "These join tokens admit no box until `join-token --renew` with "
                "--accept-small-steps: %s",
                ", ".join(token_ids),
            )


def _check_token_id(token_id: str) -> None:
    if not re.fullmatch(r"[0-9a-f]{12}", token_id):  # it may be a whole token, so it is not quoted
        raise InputError("expected a token's id, 12 hexadecimal digits; --list shows them")


def _send_command(client: OperatorClient, token_id: str, command: str) -> TokenSummary:
    _check_token_id(token_id)
    reply = client.send_with_failover("POST", f"{TOKEN_COMMANDS_PATH}/{token_id}/{command}")
    return msgspec.json.decode(reply, type=TokenSummary)
