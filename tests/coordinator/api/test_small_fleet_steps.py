"""What a box that joins a fleet of one or two can download."""

import asyncio
import json

import pytest
import safetensors.numpy

from mirabel.cluster.backups import write_backup
from mirabel.common.files import compute_digest
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol import rounds
from tests.coordinator.api.test_inventory import send_report
from tests.coordinator.api.test_publishing import (
    commit_updates,
    create_novel_update,
    replace_record,
)
from tests.support.coordinators import restore_replica, run_embedded_replicas


async def test_new_box_gets_only_the_current_model_of_a_small_fleet(replica):
    async def list_statuses(box_id, kind):
        paths = [f"/v1/{kind}/{digest}" for digest in digests]
        return [(await replica.send_request("GET", path, box_id, "box"))[0] for path in paths]

    digests = [compute_digest(await asyncio.to_thread(replica.operator.download_model, 1))]
    for number in (1, 2):
        await replica.send_upload(replica.create_upload("first", number, number, seed=number))
        digests.append((await replica.decide_round(number)).model_digest)
    assert await list_statuses("first", "models") == [200, 200, 200]
    assert await list_statuses("first", "deltas") == [404, 200, 200]
    assert await list_statuses("second", "models") == [404, 404, 200]
    assert await list_statuses("second", "deltas") == [404, 404, 404]

    for seed, box_id in enumerate(("first", "second", "third")):
        await replica.send_upload(replica.create_upload(box_id, 3, 3, seed=seed))
    digests.append((await replica.decide_round(3)).model_digest)
    assert await list_statuses("fourth", "models") == [404, 404, 404, 200]
    assert await list_statuses("fourth", "deltas") == [404, 404, 404, 200]


async def list_download_statuses(replica, box_id, digest):
    paths = [f"/v1/{kind}/{digest}" for kind in ("models", "deltas")]
    return [(await replica.send_request("GET", path, box_id, "box"))[0] for path in paths]


async def commit_step(replica, box_ids):
    number, version = await replica.get_open_round()
    for seed, box_id in enumerate(box_ids, 10 * number):
        await replica.send_upload(replica.create_upload(box_id, number, version, seed=seed))
    return (await replica.decide_round(number)).model_digest


@pytest.mark.parametrize("has_record", [True, False], ids=["0.4.0", "0.3.0"])
async def test_model_before_a_small_step_cannot_be_rebuilt(replica, monkeypatch, has_record):
    if not has_record:
        monkeypatch.setattr(rounds, "_record_small_fleet", lambda base, *_: base.details)
    first, parent = [await commit_step(replica, "abc") for _ in range(2)]
    await asyncio.to_thread(replica.operator.roll_back, 3)  # a second version with that model
    await asyncio.to_thread(replica.operator.revoke_box, "c")
    current = await commit_step(replica, "a")
    statuses = [await list_download_statuses(replica, "new", d) for d in (first, parent, current)]
    assert statuses == [[200, 200], [404, 404], [200, 404]]
    for digest in (parent, current):
        assert await list_download_statuses(replica, "a", digest) == [200, 200]


async def test_small_step_of_a_public_variant_is_withheld(replica):
    payload = create_novel_update(replica.model)
    manifests = [await commit_updates(replica, dict.fromkeys("abc", payload))]
    await asyncio.to_thread(replica.operator.revoke_box, "c")
    payload = replace_record(payload, variant=1, drift_scores=())
    manifests += [await commit_updates(replica, {"a": payload}) for _ in range(2)]
    digests = [manifest.variants[0].model_digest for manifest in manifests]
    statuses = [await list_download_statuses(replica, "new", digest) for digest in digests]
    assert statuses == [[404, 404], [404, 404], [200, 404]]
    for digest in digests:
        assert await list_download_statuses(replica, "a", digest) == [200, 200]


async def test_delta_of_a_variant_does_not_reveal_a_withheld_parent(replica):
    payload = create_novel_update(replica.model)
    [variant] = (await commit_updates(replica, dict.fromkeys("abc", payload))).variants
    for box_id in "abc":
        await asyncio.to_thread(replica.operator.revoke_box, box_id)
    await commit_step(replica, "d")
    assert await list_download_statuses(replica, "new", variant.model_digest) == [200, 404]
    assert await list_download_statuses(replica, "d", variant.model_digest) == [200, 200]


@pytest.mark.parametrize(
    ("reporting_ids", "expected_reason"), [("abc", "too_few_contributors"), ("ab", None)]
)
async def test_revoked_box_counts_if_it_has_reported(replica, reporting_ids, expected_reason):
    for box_id in reporting_ids:
        await send_report(replica, box_id)
    await asyncio.to_thread(replica.operator.revoke_box, "c")
    await replica.send_upload(replica.create_upload("a"))
    assert (await replica.decide_round(1)).reason == expected_reason


@pytest.mark.parametrize("is_revoked_first", [True, False])
async def test_revoked_box_counts_if_a_restore_lost_its_report(replica, tmp_path, is_revoked_first):
    for box_id in "abc":
        await asyncio.to_thread(replica.operator.tag_box, box_id, ["depot=north"])
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    await send_report(replica, "c")
    if is_revoked_first:
        await asyncio.to_thread(replica.operator.revoke_box, "c")
    await restore_replica(replica, tmp_path / "backup.zip")
    if not is_revoked_first:
        await asyncio.to_thread(replica.operator.revoke_box, "c")
    await asyncio.to_thread(replica.operator.resume_fleet)
    number, version = await replica.get_open_round()
    await replica.send_upload(replica.create_upload("a", number, version))
    assert (await replica.decide_round(number)).reason == "too_few_contributors"


async def test_revocation_records_a_report_that_only_a_peer_has(tmp_path, monkeypatch):
    monkeypatch.setattr(Node, "_attach_reports", lambda _, heartbeat, peer_id: heartbeat)
    monkeypatch.setattr(Node, "copy_last_reports", lambda *_: asyncio.sleep(0))
    async with run_embedded_replicas(tmp_path, 3) as (replica, *_):
        other_url, replica.urls = replica.urls[1], replica.urls[:1]
        await send_report(replica, "a")
        for box_id, is_expected in (("a", True), ("b", False)):
            await replica.send_request("POST", f"/v1/admin/revoke/{box_id}", url=other_url)
            _, body = await replica.send_request("GET", f"/v1/admin/generation/{box_id}?entry=true")
            assert json.loads(body)["entry"]["may_have_reported"] == is_expected


async def back_up_fleet(replica, path, box_ids):
    for box_id in box_ids:
        await asyncio.to_thread(replica.operator.tag_box, box_id, ["depot=north"])
    await asyncio.to_thread(write_backup, replica.operator, path)


async def decide_single_step(replica):
    """Return the reason for which a round with one update is skipped, or `None`."""
    await asyncio.to_thread(replica.operator.resume_fleet)
    number, version = await replica.get_open_round()
    await replica.send_upload(replica.create_upload("a", number, version))
    return (await replica.decide_round(number)).reason


@pytest.mark.parametrize(
    ("is_revoked_in_backup", "repeated_actions", "expected_reason"),
    [
        (False, ["enroll", "revoke"], "too_few_contributors"),
        (False, ["revoke"], "too_few_contributors"),
        (True, ["enroll", "revoke"], "too_few_contributors"),
        (True, ["revoke", "enroll", "revoke"], "too_few_contributors"),
        (True, ["revoke"], None),
    ],
)
async def test_revoked_box_of_another_directory_counts_after_a_restore(
    replica, tmp_path, is_revoked_in_backup, repeated_actions, expected_reason
):
    if is_revoked_in_backup:
        await asyncio.to_thread(replica.operator.revoke_box, "c")
    await back_up_fleet(replica, tmp_path / "backup.zip", "ab")
    if not is_revoked_in_backup:
        await send_report(replica, "c")
    if expected_reason:
        await replica.send_request("POST", "/v1/admin/enroll/c")
        await replica.send_request("POST", "/v1/admin/revoke/c")
    await restore_replica(replica, tmp_path / "backup.zip")
    for action in repeated_actions:
        await replica.send_request("POST", f"/v1/admin/{action}/c")
    assert await decide_single_step(replica) == expected_reason


async def test_undeployed_box_from_after_a_restores_first_round_does_not_count(replica, tmp_path):
    await back_up_fleet(replica, tmp_path / "backup.zip", "ab")
    await restore_replica(replica, tmp_path / "backup.zip")
    assert await decide_single_step(replica) is None
    await asyncio.to_thread(replica.operator.enroll_box, "later")
    await asyncio.to_thread(replica.operator.revoke_box, "later")
    assert await decide_single_step(replica) is None


async def publish_with_same_backbone(replica, version):
    content = await asyncio.to_thread(replica.operator.download_model, version)
    weights = safetensors.numpy.load(content)
    weights["heads.bias"] = weights["heads.bias"] + 1
    content = safetensors.numpy.save(weights)
    await asyncio.to_thread(replica.operator.publish_content, content, "force=true")
    _, version = await replica.get_open_round()
    return compute_digest(await asyncio.to_thread(replica.operator.download_model, version))


async def test_source_of_a_published_parent_is_withheld(replica):
    source, _ = [await commit_step(replica, "abc") for _ in range(2)]
    await publish_with_same_backbone(replica, 2)
    await asyncio.to_thread(replica.operator.revoke_box, "c")
    assert await list_download_statuses(replica, "new", source) == [200, 200]
    current = await commit_step(replica, "a")
    assert await list_download_statuses(replica, "new", source) == [404, 404]
    assert await list_download_statuses(replica, "new", current) == [200, 404]
    assert await list_download_statuses(replica, "a", source) == [200, 200]


async def test_model_published_from_a_restored_parent_is_withheld(replica):
    await commit_step(replica, "abc")
    published = await publish_with_same_backbone(replica, 2)
    await asyncio.to_thread(replica.operator.roll_back, 2)
    await asyncio.to_thread(replica.operator.revoke_box, "c")
    await commit_step(replica, "a")
    assert await list_download_statuses(replica, "new", published) == [404, 404]
    assert await list_download_statuses(replica, "a", published) == [200, 404]


async def test_model_stays_withheld_after_its_small_step_is_pruned(replica, monkeypatch):
    monkeypatch.setattr("mirabel.coordinator.protocol.records.RETAINED_VERSION_COUNT", 3)
    parent = compute_digest(await asyncio.to_thread(replica.operator.download_model, 1))
    await commit_step(replica, "a")
    for _ in range(4):
        current = await commit_step(replica, "abc")
        assert await list_download_statuses(replica, "b", parent) == [404, 404]
    assert await list_download_statuses(replica, "b", current) == [200, 200]
