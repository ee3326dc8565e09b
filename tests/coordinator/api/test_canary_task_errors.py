"""The figures of a task that only a canary has."""

import json

from mirabel.learning.model.spec import TaskSpec
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from tests.coordinator.api.test_publishing import read_directive, run_command, write_model
from tests.support.waiting import wait_until_async


async def read_snapshot(replica):
    return json.loads((await replica.send_request("GET", "/dashboard/data.json"))[1])


async def test_new_task_of_a_canary_has_a_live_error_and_an_alarm(replica):
    _, path = write_model(replica, "wider", TaskSpec("doors", 2))
    await read_directive(replica, "north-1")
    await run_command(replica, "tag", "north-1", "depot=north")
    await run_command(replica, "publish", path, "--canary", "depot=north")

    async def has_canary():
        snapshot = await read_snapshot(replica)
        return snapshot["rounds"] and len(snapshot["variant_errors"]) == 2

    await wait_until_async(has_canary)
    demand = DemandReport(1, 2, 2.0, *[(0, 0, 0)] * 5, alarm_task_indices=(2,))
    counts = {"model_labelled": (0, 0, 200), "model_wrong": (0, 0, 150)}
    report = Report("north-1", demand, 2, 0.0, 0.0, serving_variant=1, **counts)
    await replica.create_client("north-1").send_report(report)

    async def read_snapshot_with_report():  # the route caches its reply
        snapshot = await read_snapshot(replica)
        return snapshot["live_errors"] and snapshot

    snapshot = await wait_until_async(read_snapshot_with_report)
    status = await run_command(replica, "status")
    for errors in (status["live_errors"], snapshot["live_errors"], snapshot["variant_errors"]):
        assert (errors[-1]["labelled"]["doors"], errors[-1]["wrong"]["doors"]) == (200, 150)
    _, metrics = await replica.send_request("GET", "/metrics")
    for period in (b"current", b"canary_trial"):
        assert b'model_wrong{period="%b",task="doors",variant="1"} 150' % period in metrics
    assert "doors" in json.dumps(await run_command(replica, "boxes"))
