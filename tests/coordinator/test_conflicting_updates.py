"""Two different updates with one box's id, on three replicas."""

import pytest

from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.replica import Replica
from mirabel.wire import client
from tests.support.coordinators import run_embedded_replicas

pytestmark = pytest.mark.cluster


async def test_a_conflict_is_final_only_once_the_register_has_the_other_update(
    tmp_path, monkeypatch
):
    stored_digests = []

    async def fail_registration(replica, round_number, box_id, digest):
        stored_digests.append(digest)
        raise UnavailableError("the metadata store is unavailable")

    async with run_embedded_replicas(tmp_path, 3) as (fleet, *_):
        first, second = (fleet.create_upload("box-a", seed=seed) for seed in (1, 2))
        box = fleet.create_client("box-a")
        with monkeypatch.context() as patch:
            patch.setattr(Replica, "register_receipt", fail_registration)
            while not stored_digests:
                with pytest.raises(client.UnavailableError):
                    await box.put_update(fleet.urls[0], first)

        # The third replica stores this one, so a close without the first replica could count it.
        with pytest.raises((client.UnavailableError, client.RefusedError)) as raised:
            await box.put_update(fleet.urls[2], second)
        assert isinstance(raised.value, client.UnavailableError)

        await fleet.send_upload(first)
        with pytest.raises(client.RefusedError, match="conflicting_update"):
            await fleet.send_upload(second, fleet.urls[2:])
        assert [item.digest for item in (await fleet.decide_round(1)).updates] == [first.digest]
