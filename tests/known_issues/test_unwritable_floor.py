"""A box that holds a newer version than its floor lets it announce."""

import asyncio
from unittest.mock import Mock

from mirabel.box.storage.models import VersionFloor
from tests.box.agent.conftest import box, fleet  # noqa: F401
from tests.box.agent.test_variants import BRIGHT, start_variant_of_scales
from tests.support.known_issues import mark_known_issue
from tests.support.waiting import wait_until_async


@mark_known_issue("cameras are routed only while the installed version is the announced one")
async def test_camera_leaves_its_variant_with_a_read_only_floor(box, fleet, monkeypatch, caplog):  # noqa: F811
    await box.boot(version_floor_file=box.directory / "floor")
    await box.wait_for_version(1)
    cameras, offer = await start_variant_of_scales(box, fleet)
    monkeypatch.setattr(VersionFloor, "write_version", Mock(side_effect=OSError("read-only")))
    fleet.add_version(fleet.pointers[-1].digest, variants=(offer,), trains_scales=True)
    await wait_until_async(lambda: "model_install_failed" in caplog.messages)
    for _ in range(300):
        if (variant := cameras.send_frame(BRIGHT)) == 0:
            break
        await asyncio.sleep(0.01)
    assert variant == 0
