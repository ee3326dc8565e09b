import json
import re

import numpy as np
from selenium.webdriver import ActionChains

from mirabel.harness.history.events import ComputeSample, ResourceSample, TaskWeightSample
from mirabel.harness.results.writer import write_results
from tests.support.browser import list_console_errors, open_browser
from tests.support.histories import HistoryBuilder, create_manifest

MARKUP = "</script><img src=x onerror=alert(1)>"
TAP_CHART = """
const svg = document.querySelector("svg");
const { left, right, top } = svg.getBoundingClientRect();
const [clientX, clientY] = [(left + right + 44) / 2 - 1, top + 9]; // nearer 29.5 than 30.5 s
const tap = { bubbles: true, pointerType: "touch", clientX, clientY };
for (const type of ["pointerdown", "pointerleave"]) svg.dispatchEvent(new PointerEvent(type, tap));
const boxes = [...svg.querySelectorAll("rect + text")].map((text) => text.getBoundingClientRect());
const cut = boxes.filter((box) => box.left < left || box.right > right).length;
return { cut, time: svg.querySelector(".cursor-time").textContent };
"""


def test_report_draws_every_series_and_keeps_text_as_text(tmp_path):
    history = HistoryBuilder(tmp_path, scenario=MARKUP)
    history.add_injection("surge", 10, 50, task="crowding", rate_per_s=250)
    history.add_injection("drift", 10, 50, task="crowding")
    history.add_injection("crash", 15, 40, (), target="coordinator", replica_ids=(MARKUP,))
    history.add_rounds(create_manifest(1, reason=MARKUP))
    history.add_requests(np.arange(600) / 10, correct=np.arange(600) % 5)
    history.add_requests(5, box_index=1, latency_ms=200)
    history.add_requests(np.arange(50, 58), box_index=2, latency_ms=200)
    for time_s in (0, 60):
        history.events += [
            TaskWeightSample(time_s=time_s, weights=(0.75, 0.25)),
            ComputeSample(time_s=time_s, box_index=0, serving_s=time_s / 2, training_s=time_s / 4),
            ResourceSample(
                time_s=time_s, group="box", memory_bytes=3e7, descriptor_count=9, disk_bytes=1e6
            ),
        ]
    history.write_history()
    write_results(tmp_path)
    path = tmp_path / "report.html"
    assert not re.search(r'(src|href)="(?!data:)|url\(|@import', path.read_text())

    with open_browser() as browser:
        browser.get(path.as_uri())
        assert browser.find_element("id", "verdict").text == "Failed"
        assert "box-0001 at 5.000 s" in browser.find_element("id", "promises").text
        assert "8 from 50 to 58 s, 1 from 5 to 6 s" in browser.find_element("id", "promises").text
        assert browser.find_element("tag name", "h1").text == MARKUP
        assert browser.find_elements("tag name", "img") == []
        ActionChains(browser).move_to_element(browser.find_element("tag name", "svg")).perform()
        text = " ".join(browser.find_element("tag name", "body").text.split())
        metrics = {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": True}
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        browser.refresh()
        assert browser.execute_script(TAP_CHART) == {"cut": 0, "time": "0:29"}
        assert browser.find_element("css selector", "#promises td:last-child").size["width"] > 250
        assert list_console_errors(browser) == []
    for expected in (
        f"v2 surge: 1 box, crowding, 250/s drift: 1 box, crowding crash: {MARKUP}",
        "Outcomes, requests a second correct 8 wrong 2 refused 0",
        "Late or lost, requests a second",
        "Accuracy, surging boxes (1) crowding 80%",
        "Accuracy, quiet boxes (3)",
        "Latency of admitted requests, ms p50 10",
        "Task weights crowding 75% hazards 25%",
        "Device time, surging boxes (1) serving 50% training 25%",
        "Memory per node, MB box 30",
    ):
        assert expected in text


def test_accuracy_is_not_pooled_across_the_start_or_end_of_an_event(tmp_path):
    history, times_s = HistoryBuilder(tmp_path), np.arange(600) / 10
    history.add_injection("drift", 20, 40, task="crowding")
    history.add_requests(times_s, correct=(times_s < 20) | (times_s >= 40))
    history.write_history()
    write_results(tmp_path)
    data = re.search(r'id="data"[^>]*>(.*?)</script>', (tmp_path / "report.html").read_text(), re.S)
    assert json.loads(data[1])["groups"][0]["accuracy"][0] == [1] * 20 + [0] * 20 + [1] * 20


def test_reports_maximum_latency_agrees_with_its_late_refusals(tmp_path):
    history = HistoryBuilder(tmp_path)
    history.add_requests(np.arange(5), latency_ms=200, status=503)
    history.write_history()
    write_results(tmp_path)
    note = re.search(r">([^<]*max [^<]*deadline 150[^<]*)<", (tmp_path / "report.html").read_text())
    assert "200" in note[1]
