"""Times the operator's dashboard in Chromium, during a rollout in a fleet of emulated boxes.

    python -m benchmarks.rounds.dashboard [--boxes N] [--screenshot FILE.png]

The replica is a real process. Every box reports each 10 s, in batches as a gateway sends them.
"""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

from selenium.webdriver.support.wait import WebDriverWait

from mirabel.cluster.publishing import publish_model
from mirabel.coordinator.api.gateway_messages import REPORTS_PATH
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import CameraState, CameraStatus, DriftStatus, Report
from mirabel.wire.rollouts import Rollout
from tests.support.batches import BatchEncoder
from tests.support.browser import open_browser
from tests.support.clusters import run_cluster
from tests.support.coordinators import FleetAccess

BATCH_ROW_COUNT, REPORT_INTERVAL_S, LOAD_COUNT = 1000, 10, 5


def create_report(index: int, uptime_s: int, rollout: Rollout | None) -> Report:
    box_id, rate = f"box-{index:05}", 5 + index % 40
    offered, labelled = (rate * uptime_s, 5 * uptime_s), (uptime_s, 0)
    wrong = (uptime_s // 5, 0)
    demand = DemandReport(1, uptime_s, uptime_s, offered, (0, 0), labelled, wrong, (0, 0))
    state: CameraState = "frozen" if index % 997 == 0 else "drifted" if index % 53 == 0 else "ok"
    return Report(
        box_id,
        demand,
        rollout.version if rollout else 1,
        0.3 * uptime_s,
        0.2 * uptime_s,
        serving_variant=int(rollout is not None and rollout.includes_box(box_id)),
        model_labelled=labelled,
        model_wrong=wrong,
        drift=DriftStatus(cameras=(CameraStatus("front", state, 0), CameraStatus("door", "ok", 0))),
    )


def time_page_loads(fleet: FleetAccess, screenshot: Path | None) -> None:
    with open_browser() as browser:

        def wait_for_text(element_id: str, expected: str) -> float:
            wait = WebDriverWait(browser, 30, 0.01)
            wait.until(lambda _: expected in browser.find_element("id", element_id).text)
            return time.monotonic()

        for _ in range(LOAD_COUNT):
            start_s = time.monotonic()
            browser.get(fleet.urls[0])
            drawn_s = wait_for_text("comparisons", "refusals")
            credential = fleet.issue_credential("operator", "operator")
            browser.find_element("id", "credential").send_keys(credential, "\n")
            listed_s = wait_for_text("boxes-message", "are listed")
            print(f"figures {drawn_s - start_s:.2f} s, then the boxes {listed_s - drawn_s:.2f} s")
            time.sleep(2.3)
        if screenshot:
            browser.set_window_size(1360, 2100)
            time.sleep(1)
            browser.save_screenshot(screenshot)


async def run_benchmark(directory: Path, box_count: int, screenshot: Path | None) -> None:
    fleet, encoder, rollout, loads = FleetAccess(directory), BatchEncoder(), None, None
    settings = FleetMonitor("", fleet.config.fleet).telemetry.settings
    for uptime_s in range(REPORT_INTERVAL_S, 30 * REPORT_INTERVAL_S, REPORT_INTERVAL_S):
        next_s = time.monotonic()
        for start in range(0, box_count, BATCH_ROW_COUNT):
            indices = range(start, min(start + BATCH_ROW_COUNT, box_count))
            reports = [create_report(index, uptime_s, rollout) for index in indices]
            batch = encoder.encode_reports(reports, settings)
            await fleet.send_request("POST", REPORTS_PATH, fleet.config.id, "replica", data=batch)
            next_s += REPORT_INTERVAL_S * len(indices) / box_count
            await asyncio.sleep(next_s - time.monotonic())
        if uptime_s == 2 * REPORT_INTERVAL_S:
            start_s, path = time.monotonic(), fleet.config.initial_model_file
            assert path is not None
            rollout = publish_model(fleet.operator, path, stages="1%,10%,100%").fleet.rollout
            print(f"publish --stages {time.monotonic() - start_s:.2f} s")
        elif uptime_s == 4 * REPORT_INTERVAL_S:
            loads = asyncio.create_task(asyncio.to_thread(time_page_loads, fleet, screenshot))
        elif loads and loads.done():
            break
    await fleet.session.close()
    if loads:
        await loads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--boxes", type=int, default=50_000)
    parser.add_argument("--screenshot", type=Path)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as name,
        run_cluster(Path(name), box_count=0, round_period_s=120.0),
    ):
        asyncio.run(run_benchmark(Path(name), options.boxes, options.screenshot))


if __name__ == "__main__":
    main()
