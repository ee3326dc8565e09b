"""What a manifest says about updates that every disk has damaged."""

from tests.support.coordinators import run_embedded_replica


async def test_round_whose_only_update_is_corrupt_gives_that_reason(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        await replica.send_upload(upload := replica.create_upload("box-a"))
        await replica.stop()
        (path,) = (replica.config.data_dir / "uploads").glob("*.segment")
        payload = bytes(upload.payload)
        path.write_bytes(path.read_bytes().replace(payload, bytes(len(payload))))
        await replica.start()
        manifest = await replica.decide_round(1)
    assert (manifest.status, manifest.reason) == ("skipped", "every_copy_corrupt")
    assert [item.reason for item in manifest.rejected] == ["every_copy_corrupt"]
