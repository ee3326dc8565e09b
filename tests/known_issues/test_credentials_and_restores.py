"""What remains open about restores, gateways and a frozen fleet's storage."""

import asyncio

import msgspec

from mirabel.cluster import joining
from mirabel.cluster.join_tokens import create_token
from mirabel.security.attestations import AttestationVerifier
from mirabel.security.certificates import create_authority
from mirabel.security.join_tokens import encode_join_token
from tests.coordinator.test_restore_sources import (
    enroll_after_other_restore,
    restore_with_records,
    save_backup,
)
from tests.support.coordinators import run_embedded_replica
from tests.support.known_issues import mark_known_issue


@mark_known_issue("with no later backup or command, a drill looks like a real restore")
async def test_records_of_a_drill_that_nothing_followed_are_skipped(tmp_path):
    async with run_embedded_replica(tmp_path, shares_small_steps=False) as replica:
        backup_file = await save_backup(replica)
        drill = enroll_after_other_restore(replica)
        assert await restore_with_records(replica, drill, backup_file) == (False, {})


@mark_known_issue("a box cannot know that every node of a fleet from before 0.6.0 is upgraded")
def test_box_that_trusts_an_authority_of_0_5_0_checks_its_models(monkeypatch):
    monkeypatch.setattr("mirabel.security.certificates.ATTESTING_UNIT", None)
    assert AttestationVerifier.load(create_authority("test").certificate_pem)


@mark_known_issue("a gateway ends TLS, and a join sends the token's secret itself")
async def test_gateway_that_relays_a_join_cannot_reuse_its_token(tmp_path, monkeypatch):
    send_request, requests = joining._send_request, []

    def record_and_send(*arguments):
        requests.append(arguments[3])
        return send_request(*arguments)

    monkeypatch.setattr(joining, "_send_request", record_and_send)
    async with run_embedded_replica(tmp_path, tls=True, shares_small_steps=False) as replica:
        token, _ = await asyncio.to_thread(create_token, replica.operator, 2, 60)
        (token_file := tmp_path / "token").write_text(encode_join_token(token))
        await asyncio.to_thread(
            joining.join_fleet, replica.urls[0], token_file, "a", tmp_path / "a"
        )
        body = msgspec.json.encode(msgspec.structs.replace(requests[0], box_id="thief"))
        headers = {"Authorization": f"Join {'0' * 64}"}
        assert (await replica.send_request("POST", "/v1/join", data=body, headers=headers))[
            0
        ] != 200
