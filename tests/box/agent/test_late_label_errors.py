import msgspec

from mirabel.box import live_counts
from mirabel.coordinator.monitoring.live_errors import LiveErrors


async def test_live_error_counts_each_label_once_for_the_model_that_answered(
    box, fleet, monkeypatch
):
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
    monkeypatch.setattr(live_counts, "RETENTION_S", 0.0)
    await box.wait_for_requests("/v1/reports", 2)
    box.state.set_serving_version(3)
    monkeypatch.setattr(live_counts, "RETENTION_S", 60.0)
    record_labels(1, 11)
    await box.wait_for_requests("/v1/reports", 3)

    errors = LiveErrors()
    for previous, report in zip([None, *fleet.reports], fleet.reports, strict=False):
        errors.observe_report(report, previous, 3)
    counts = [(e.version, e.labelled["b"], e.wrong["b"]) for e in errors.list_errors("abc")]
    assert counts == [(1, 21, 4), (2, 7, 1)]


async def test_counts_that_expire_and_restart_between_two_reports_are_added(
    box, fleet, monkeypatch
):
    await box.boot()
    box.state.set_serving_version(2)
    for _ in range(2):
        with monkeypatch.context() as patch:
            patch.setattr(live_counts, "RETENTION_S", 0.0)
            box.state.record_label(bytes(fleet.model.spec.input_bytes), 0, 0, True, 1)
        await box.wait_for_requests("/v1/reports", 3)
    errors = LiveErrors()
    for previous, report in zip([None, *fleet.reports], fleet.reports, strict=False):
        errors.observe_report(report, previous, 2)
    assert errors.get_error(1, 0, "a").wrong == {"a": 2}


async def test_report_that_an_older_replica_relayed_causes_no_second_count(box, fleet):
    await box.boot()
    box.state.set_serving_version(2)
    box.state.record_label(bytes(fleet.model.spec.input_bytes), 0, 0, True, 1)
    await box.wait_for_requests("/v1/reports", 3)
    report = fleet.reports[-1]
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(report))
    relayed = msgspec.msgpack.decode(msgspec.msgpack.encode(fields[:-1]), type=type(report))
    errors = LiveErrors()
    for previous, current in ((None, report), (report, relayed), (relayed, report)):
        errors.observe_report(current, previous, 2)
    assert errors.get_error(1, 0, "a").wrong == {"a": 1}
