"""What remains open about restores, gateways and a frozen fleet's storage."""

import asyncio

import numpy as np
import pytest

from mirabel.cluster.publishing import replace_gate_data
from mirabel.coordinator.protocol.archive import Archive
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.learning.model.examples import LabelledData
from mirabel.security.attestations import AttestationVerifier
from mirabel.security.certificates import create_authority, derive_authority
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


@mark_known_issue("a box checks signatures only if it trusts no earlier or foreign authority")
def test_box_that_also_trusts_a_balancers_authority_checks_its_models():
    authorities = (create_authority("test"), derive_authority(b"key", "balancer"))
    assert AttestationVerifier.load(b"".join(item.certificate_pem for item in authorities))


@mark_known_issue("only the decision of a round prunes its blobs")
async def test_frozen_fleet_keeps_only_the_newest_gate_data(tmp_path, monkeypatch):
    catch_up, command_counts = Archive.catch_up, asyncio.Queue()

    async def catch_up_and_notify(archive, head):
        await catch_up(archive, head)
        command_counts.put_nowait(head.command_count)

    monkeypatch.setattr(Archive, "catch_up", catch_up_and_notify)
    async with run_embedded_replica(tmp_path) as replica:
        spec, path = replica.model.spec, tmp_path / "gate.npz"
        for row_count in (8, 16):
            inputs = np.zeros((row_count, *spec.input_shape), np.uint8)
            labels = tuple(np.zeros(row_count, np.int64) for _ in spec.tasks)
            write_dataset(path, spec, LabelledData(inputs, labels))
            await asyncio.to_thread(replace_gate_data, replica.operator, path)
        while await asyncio.wait_for(command_counts.get(), 20) < 2:
            pass
        if not (paths := list(replica.config.data_dir.glob("blobs/*.dataset"))):
            pytest.fail("the replica stores no dataset")
        assert len(paths) == 1
