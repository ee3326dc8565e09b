"""A halted replica names the box that halted it only to the operator."""

from mirabel.coordinator.replication import witness
from mirabel.wire.boxes import Witness
from tests.support.coordinators import run_embedded_replica
from tests.support.waiting import wait_until_async


async def test_dashboard_data_does_not_name_the_witness(tmp_path, monkeypatch):
    async def load_evidence(check):
        check._evidence = witness._Evidence("bus-7", Witness(2, "a" * 64, "b" * 32), 1)

    async def read_halted_data():
        _, body = await replica.send_request("GET", "/dashboard/data.json")
        return b"the disks are old" in body and body

    async with run_embedded_replica(tmp_path) as replica:
        monkeypatch.setattr(witness.WitnessCheck, "load_evidence", load_evidence)
        assert b"bus-7" not in await wait_until_async(read_halted_data)
        assert b"bus-7" not in (await replica.send_request("GET", "/v1/health"))[1]
        assert b"bus-7" in (await replica.send_request("GET", "/v1/status"))[1]
