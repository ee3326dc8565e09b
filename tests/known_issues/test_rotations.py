"""What a rotation leaves valid, and what a node of 0.5.0 changes in it."""

from mirabel.cluster import rotation
from mirabel.coordinator.fleet import joins
from mirabel.security.credentials import Identity, issue_credential, read_secret
from tests.security.test_joins import fleet  # noqa: F401
from tests.security.test_rotation_order import run_command
from tests.support.known_issues import mark_known_issue


@mark_known_issue("until `retire`, the old key is valid for every role, the operator's included")
async def test_old_secret_runs_no_command_once_the_operator_has_the_new_one(fleet):  # noqa: F811
    replica = fleet.replica
    old_secret = read_secret(replica.config.secret_file)
    for step in ("add", "promote"):
        rotation.rotate_secret(replica.layout, step)
    await fleet.restart_replica()
    await run_command(replica, "rotate", "operator")
    identity = Identity("operator", "other")
    headers = {"Authorization": f"Bearer {issue_credential(old_secret, identity)}"}
    status, _ = await replica.send_request("POST", "/v1/admin/enroll/box", headers=headers)
    assert status in (401, 403)


@mark_known_issue("a token of 0.5.0 names no authority, so only one of a later release ends it")
async def test_token_ends_with_a_rotation_that_0_5_0_began(fleet, monkeypatch):  # noqa: F811
    layout = fleet.replica.layout
    with monkeypatch.context() as patch:  # as that release creates an authority and a token
        patch.setattr("mirabel.cluster.join_tokens.list_key_ids", lambda _: ())
        patch.setattr(joins, "read_authority_ids", lambda _: ())
        patch.setattr("mirabel.security.certificates.ATTESTING_UNIT", None)
        await fleet.restart_replica()
        token_id = await fleet.create_token()
        rotation.rotate_authority(layout, "add")
    for step in ("promote", "retire"):
        rotation.rotate_authority(layout, step)
    await fleet.restart_replica()
    assert (await fleet.read_token(token_id))["state"] == "revoked"
