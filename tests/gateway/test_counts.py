"""A replica's figures are exact, whichever gateways the reports pass through."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.coordinator.monitoring.report_batches import decode_batch, encode_batch
from mirabel.scheduling.cohorts import WEIGHT_MAX, Candidacy
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import EarlierModelCounts, Report
from mirabel.wire.fleet import FleetSettings
from tests.support.batches import BatchEncoder
from tests.support.clusters import SMALL_SPEC

FLEET = FleetSettings(fleet_id="test", model=SMALL_SPEC)
BOX_IDS = [f"box-{index}" for index in range(20)]


def create_report(box_id, step):
    counts = [(step * factor, 2 * step * factor) for factor in (100, 3, 10, 1, 0)]
    labels = (step * 10, 0), (step, 0)
    return Report(
        box_id,
        DemandReport(1, step, 10.0 * step, *counts),
        *(2, 2.0 * step, 5.0 * step),
        late_count=step,
        model_labelled=labels[0],
        model_wrong=labels[1],
        earlier_counts=(EarlierModelCounts(2, 0, 0, *labels),),
    )


@pytest.fixture
def monitor():
    times_s = iter([0.0])
    monitor = FleetMonitor("coordinator-0", FLEET, lambda: next(times_s, 10_000.0))
    monitor.get_version = lambda: 2
    return monitor  # every box has booted after it


@pytest.mark.parametrize("seed", range(10))
def test_counts_survive_moves_restarts_and_lost_or_late_batches(monitor, seed):
    generator, settings, step_count = random.Random(seed), monitor.telemetry.settings, 40
    gateways, homes, delayed = [BatchEncoder() for _ in range(3)], dict.fromkeys(BOX_IDS, 0), []
    for step in range(1, step_count + 1):
        reports = [[] for _ in gateways]
        for box_id in BOX_IDS:
            indices = {homes[box_id]}
            if generator.random() < 0.2:  # the reply may have been lost, so both get the report
                homes[box_id] = generator.randrange(3)
                indices = {homes[box_id], *list(indices)[: generator.randrange(2)]}
            for index in indices:
                reports[index].append(create_report(box_id, step))
        for index in [index for index in range(3) if reports[index]]:
            batch = gateways[index].encode_reports(reports[index], settings)
            fault = generator.choice("-----dlr") if step < step_count else "-"
            if fault == "r":
                gateways[index] = BatchEncoder()
            if fault == "l":
                delayed.append(batch)
            elif fault != "d":
                monitor.observe_batch(decode_batch(batch))
        if delayed and generator.random() < 0.3:
            monitor.observe_batch(decode_batch(delayed.pop(generator.randrange(len(delayed)))))
    for batch in delayed:
        monitor.observe_batch(decode_batch(batch))
    totals, count = monitor.telemetry.get_totals(), len(BOX_IDS) * step_count
    assert (totals.serving_s, totals.late) == (2 * count, count)
    assert totals.offered.tolist() == [100 * count, 200 * count]
    (error,) = monitor.live_errors.list_errors(["a"])
    assert (error.labelled["a"], error.wrong["a"]) == (10 * count, count)
    box_count, rates = monitor.telemetry.measure_rates(monitor.clock())
    assert (box_count, rates.offered.tolist()) == (20, pytest.approx([200, 400]))
    assert monitor.telemetry.take_demand()[0].tolist() == pytest.approx([200, 400])


def test_replica_reads_only_the_reports_of_boxes_that_have_moved(monitor):
    gateways, settings = [BatchEncoder(), BatchEncoder()], monitor.telemetry.settings

    def send_reports(gateway_index, step, box_ids):
        reports = [create_report(box_id, step) for box_id in box_ids]
        batch = decode_batch(gateways[gateway_index].encode_reports(reports, settings))
        return [report.box_id for report in monitor.observe_batch(batch)[0]]

    assert send_reports(0, 1, BOX_IDS) == BOX_IDS
    assert send_reports(0, 2, BOX_IDS) == []
    assert send_reports(1, 3, BOX_IDS[:1]) == BOX_IDS[:1]
    assert send_reports(0, 4, BOX_IDS) == BOX_IDS[:1]


@pytest.mark.parametrize("value", [np.nan, np.inf, -1.0])
def test_batch_with_an_impossible_count_is_refused(monitor, value):
    reports = [create_report("box-0", 1)]
    batch = decode_batch(BatchEncoder().encode_reports(reports, monitor.telemetry.settings))
    batch.counts = np.full_like(batch.counts, value)
    with pytest.raises(ValueError, match="out of range"):
        decode_batch(encode_batch(batch))


@pytest.mark.parametrize(
    ("name", "value"),
    [("exponent", 32767), ("group", -2), ("variant", -1), ("alarm_duration_s", np.nan)],
)
def test_batch_with_a_status_that_no_report_gives_is_refused(monitor, name, value):
    reports = [
        replace(create_report(box_id, 1), candidacy=Candidacy(63, weight))
        for box_id, weight in zip(BOX_IDS, (1 / WEIGHT_MAX, WEIGHT_MAX), strict=False)
    ]
    batch = decode_batch(BatchEncoder().encode_reports(reports, monitor.telemetry.settings))
    batch.rows = batch.rows.copy()
    batch.rows["status"][name] = value
    with pytest.raises(ValueError, match="out of range"):
        decode_batch(encode_batch(batch))


@pytest.mark.parametrize("name", ["box_id", "upload_result"])
def test_batch_with_a_control_character_is_refused(monitor, name):
    reports = [replace(create_report("box-0", 1), **{name: "\x1b[2J"})]
    with pytest.raises(ValueError, match="matching regex"):
        decode_batch(BatchEncoder().encode_reports(reports, monitor.telemetry.settings))
