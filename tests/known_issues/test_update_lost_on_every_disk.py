import pytest

from tests.support.coordinators import run_embedded_replica


@pytest.mark.xfail(
    reason="an update that every disk has damaged is rejected as every_copy_corrupt",
    strict=True,
    raises=AssertionError,
)
async def test_an_update_with_a_receipt_counts_although_every_copy_is_damaged(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        uploads = [replica.create_upload(f"box-{index}", seed=index) for index in range(4)]
        for upload in uploads:
            await replica.send_upload(upload)
        await replica.stop()
        (path,) = (replica.config.data_dir / "uploads").glob("*.segment")
        payload = bytes(uploads[0].payload)
        path.write_bytes(path.read_bytes().replace(payload, bytes(len(payload))))
        await replica.start()
        manifest = await replica.decide_round(1)
    assert (manifest.status, manifest.rejected) == ("committed", ())
