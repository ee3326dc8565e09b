import pytest
from msgspec.structs import replace

from mirabel.box.config import DeviceSettings
from mirabel.box.storage.label_log import LabelLogReader
from mirabel.box.storage.label_segments import unpack_position
from mirabel.box.storage.outbox import Outbox
from mirabel.learning.exchange.updates import inspect_update
from tests.box import test_box_processes
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.cluster

box, fleet = test_box_processes.box, test_box_processes.fleet


async def restart_box(box):
    box.process.terminate()
    await box.wait_for_exit()
    await box.start()


async def test_labels_before_the_first_directive_count_after_a_second_restart(box, fleet, tmp_path):
    box.config = replace(
        box.config,
        device=DeviceSettings("metered"),
        fleet=replace(box.config.fleet, round_period_s=5.0),
        version_floor_file=tmp_path / "floor",
    )
    await box.start()
    fleet.set_mode("unavailable")
    await restart_box(box)
    await box.send_labels(20)
    await restart_box(box)
    await box.send_labels(20, "later")
    fleet.set_remaining_s(5.0)
    fleet.set_mode("healthy")
    await wait_until_async(lambda: fleet.uploads)
    record = inspect_update(test_box_processes.MODEL, fleet.uploads[0][1]).record
    assert record.example_counts == (40, 0, 0)
    # The next boot must not count them again.
    outbox, reader = Outbox(box.config.data_dir), LabelLogReader(box.config.data_dir)
    end = unpack_position(outbox.load_update()[2].next_used.position)
    assert sum(len(item.examples) for item in reader.read_records(end)) == 40
