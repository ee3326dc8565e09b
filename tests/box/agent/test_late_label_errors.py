import random
from collections import Counter

import msgspec
import pytest

from mirabel.box.live_counts import VERSION_COUNT_MAX, LiveCountLedger
from mirabel.box.shared_state import SharedState
from mirabel.wire.boxes import EarlierModelCounts, Report
from mirabel.wire.fleet import FleetSettings
from tests.support.batches import monitor_reports
from tests.support.clusters import SMALL_SPEC
from tests.support.learning import load_small_model


def sum_reports(reports, version):
    """Return the counts by version, variant, task index and column, as a replica adds them."""
    fleet = FleetSettings(fleet_id="test", model=SMALL_SPEC)
    errors = monitor_reports(fleet, reports, version).live_errors
    return +Counter(
        {
            (error.version, error.variant, task, column): count
            for error in errors.list_errors(range(3))
            for column in ("labelled", "wrong")
            for task, count in getattr(error, column).items()
        }
    )


async def test_live_error_counts_each_label_once_for_the_model_that_answered(box, fleet):
    def record_labels(version, count):
        for index in range(count):
            box.state.record_label(bytes(fleet.model.spec.input_bytes), 1, 0, index == 0, version)

    await box.boot()
    box.state.set_serving_version(1)
    record_labels(1, 2)
    await box.wait_for_requests("/v1/reports", 2)
    record_labels(1, 3)  # no report has these before the swap
    box.state.set_serving_version(2)
    record_labels(1, 5)
    record_labels(2, 7)
    await box.wait_for_requests("/v1/reports", 2)
    await box.restart_agent()
    for _ in range(30):
        await box.wait_for_requests("/v1/reports", 1)
        if len(fleet.reports[-1].earlier_counts) == 1:
            break
    assert [item.version for item in fleet.reports[-1].earlier_counts] == [2]
    box.state.set_serving_version(3)
    record_labels(1, 11)
    await box.wait_for_requests("/v1/reports", 3)
    assert list(sum_reports(fleet.reports, 3).values()) == [21, 4, 7, 1]


class ReportingBox:
    def __init__(self):
        self.state = SharedState(load_small_model())
        self.serving_key, self.sequence = (1, 0), 0
        self.expected, self.received = Counter(), []
        self.restart_agent()

    def restart_agent(self):
        self.ledger = LiveCountLedger(self.state.live_counters, self.state.live_count_ledger)
        self.sequence += 1

    def add_label(self, version, variant=0, task=0, is_wrong=False):
        self.state.live_counters.add_label(version, variant, task, is_wrong)
        self.expected[version, variant, task, "labelled"] += 1
        self.expected[version, variant, task, "wrong"] += is_wrong

    def send_report(self, is_received=True, is_answered=True, is_poll=False):
        self.sequence += not is_poll
        version, variant = self.serving_key
        demand = self.state.read_demand(self.sequence)
        report = Report("box", demand, version, 0, 0, serving_variant=variant)
        content = msgspec.msgpack.encode(self.ledger.attach_counts(report))
        if is_received:
            self.received.append(msgspec.msgpack.decode(content, type=Report))
            if is_answered:
                self.ledger.record_acknowledgement()


@pytest.mark.parametrize("seed", range(10))
def test_backlogs_outages_and_restarts_lose_no_label_and_repeat_none(seed):
    box, generator = ReportingBox(), random.Random(seed)
    for step in range(200):
        version = 1 + step // 4
        if generator.random() < 0.3:
            box.serving_key = (version, generator.randrange(3))
        for _ in range(generator.choice((0, 0, 1, 3, 30 * (step % 20 == 0)))):
            key = generator.choice((box.serving_key, (generator.randint(1, version), seed % 3)))
            box.add_label(*key, generator.randrange(2), generator.random() < 0.5)
        if generator.random() < 0.05:
            box.restart_agent()
        is_received = not 100 < step < 150 and generator.random() < 0.8
        box.send_report(is_received, generator.random() < 0.8, generator.random() < 0.3)
    for _ in range(50):
        box.send_report()
    assert all(
        item[:2] == box.serving_key
        for item in map(msgspec.structs.astuple, box.received[-1].earlier_counts)
    )
    assert sum_reports(box.received, version) == +box.expected


def test_models_that_get_labels_all_the_time_do_not_starve_others():
    box = ReportingBox()
    for _ in range(20):
        for version in range(1, 41):
            box.add_label(version)
        box.send_report()
    assert len(sum_reports(box.received, 40)) == 40


def test_a_newer_version_reuses_the_counters_of_an_old_one():
    box, version = ReportingBox(), 2 + VERSION_COUNT_MAX
    for key, task in ((2, 0), (2, 1), (version, 1), (2, 0), (2, 1)):
        box.add_label(key, task=task, is_wrong=key == 2)
    box.send_report()
    assert sum_reports(box.received, version) == {(version, 0, 1, "labelled"): 1}


def test_counts_of_0_4_0_that_expire_and_restart_are_added():
    demand = ReportingBox().state.read_demand(0)
    reports = [
        Report("box", demand, 1, 0, 0, model_labelled=(2,), earlier_counts=()),
        *(
            Report("box", demand, 2, 0, 0, earlier_counts=(EarlierModelCounts(1, 0, *item, ()),))
            for item in ((7, (3,)), (7, (3,)), (9, (4,)))
        ),
    ]
    assert sum_reports(reports, 2) == {(1, 0, 0, "labelled"): 7}


def test_label_between_the_last_acknowledgement_and_a_swap_is_counted():
    box = ReportingBox()
    box.add_label(1)
    for _ in range(5):
        box.send_report()
    box.add_label(1)
    box.serving_key = (2, 0)
    box.send_report()
    assert sum_reports(box.received, 2) == +box.expected
