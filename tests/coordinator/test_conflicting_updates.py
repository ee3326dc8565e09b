"""Two different updates with one box's id, on three replicas."""

import asyncio

import pytest

from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.upload_sync import UploadSync
from mirabel.wire import client
from mirabel.wire.boxes import Receipt
from tests.support.coordinators import run_embedded_replicas

pytestmark = pytest.mark.cluster


async def test_only_the_counted_one_gets_a_receipt_and_only_the_other_a_refusal(
    tmp_path, monkeypatch
):
    async def fail_forwarding(replica, entry, payload):
        raise UnavailableError("no peer answers")

    async with run_embedded_replicas(tmp_path, 3) as (fleet, *_):
        uploads = [fleet.create_upload("box-a", seed=seed) for seed in (1, 2)]
        box = fleet.create_client("box-a")
        with monkeypatch.context() as patch:
            patch.setattr(UploadSync, "forward_upload", fail_forwarding)
            for url, upload in zip(fleet.urls[::2], uploads, strict=True):
                with pytest.raises(client.UnavailableError):
                    await box.put_update(url, upload)
        # The close may count either, so neither reply is final.
        assert [await fleet.send_upload(upload) for upload in uploads] == [None, None]
        [counted] = (await fleet.decide_round(1)).updates
        uploads.sort(key=lambda upload: upload.digest != counted.digest)
        receipt, refusal = await asyncio.gather(
            *(box.wait_for_receipt(upload, 0.05) for upload in uploads), return_exceptions=True
        )
        assert (receipt, refusal.code) == (Receipt(1, "box-a", uploads[0].digest), "round_closed")
