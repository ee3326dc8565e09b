"""The live error has each label once, although the box reboots before it reports them."""

import contextlib
import time

from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
from tests.box.agent.test_late_label_errors import sum_reports
from tests.support.learning import create_data, serve_examples
from tests.support.waiting import wait_until_async


def count_reported_labels(fleet):
    return sum(x for key, x in sum_reports(fleet.reports, 1).items() if key[-1] == "labelled")


async def test_labels_that_a_box_had_not_reported_reach_the_live_error_after_a_reboot(box, fleet):
    await box.boot()
    await box.wait_for_version(1)
    await box.stop()
    examples = serve_examples(fleet.model, fleet.model.initialize_weights(1), create_data(5, 1), 0)
    with contextlib.closing(LabelLogWriter(box.data_dir, 1 << 20)) as writer:
        writer.append_record(LabelRecord(time.time(), examples))
    for frame, label in zip(examples.inputs, examples.labels.tolist(), strict=True):
        box.state.record_label(frame.tobytes(), 0, label, False, 1, 0)
    await box.boot()
    await box.wait_for_requests("/v1/reports", 3)
    assert count_reported_labels(fleet) == 5


async def test_power_cut_in_an_outage_repeats_no_acknowledged_label(box, fleet):
    def add_labels(count):
        weights = fleet.model.initialize_weights(1)
        examples = serve_examples(fleet.model, weights, create_data(count, 1), 0)
        writer.append_record(LabelRecord(time.time(), examples))
        for frame, label in zip(examples.inputs, examples.labels.tolist(), strict=True):
            box.state.record_label(frame.tobytes(), 0, label, False, 1, 0)
        box.state.set_label_log_end(writer.end)

    def set_mode(mode):
        for replica in fleet.replicas:
            replica.mode = mode

    path = box.data_dir / "unreported_labels.json"
    await box.boot()
    await box.wait_for_version(1)
    with contextlib.closing(LabelLogWriter(box.data_dir, 1 << 20)) as writer:
        add_labels(3)
        await wait_until_async(lambda: fleet.reports and count_reported_labels(fleet) == 3)
        await box.wait_for_requests("/v1/reports", 2)
        set_mode("unavailable")
        await wait_until_async(path.exists)
        add_labels(5)
    content = path.read_bytes()
    await box.stop()
    path.write_bytes(content)
    set_mode("healthy")
    for start_agent in (box.boot, box.restart_agent):
        await start_agent()
        await box.wait_for_requests("/v1/reports", 3)
        assert count_reported_labels(fleet) == 8
