"""The dashboard shows trouble, the next step and readable tables."""
# The imported fixture is also the name of parameters.
# ruff: noqa: F811

import asyncio
import re
from pathlib import Path

import msgspec
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from selenium.webdriver.support.expected_conditions import alert_is_present
from selenium.webdriver.support.wait import WebDriverWait

from mirabel.cli.fleet_views import StatusSummary, print_status
from mirabel.coordinator import monitoring
from mirabel.coordinator.monitoring.snapshot import build_snapshot
from mirabel.wire.boxes import CameraStatus, DriftStatus, EarlierModelCounts
from mirabel.wire.operator import TROUBLE_STATES, BoxPage, GatewayStatus
from mirabel.wire.rollouts import CanaryStatus, Rollout
from tests.coordinator.monitoring.test_dashboard import (
    CREDENTIAL,
    browser,  # noqa: F401
    read_element,
    read_page,
    wait_for_text,
)
from tests.coordinator.monitoring.test_model_regressions import commit_version
from tests.support.dashboard_states import publish_canary, report_camera, summarize_box


@pytest.mark.parametrize(
    ("error_rate", "label_count", "expected"),
    [
        (0.93, 1000, ["version 3 is wrong on 93% of the labels of crowding, against 10% before"]),
        (0.19, 1000, []),
        (0.93, 100, []),
    ],
)
def test_model_that_is_clearly_worse_gets_a_warning(fleet, error_rate, label_count, expected):
    commit_version(fleet, 2, 0.1)
    commit_version(fleet, 3, error_rate, is_command=True, label_count=label_count)
    assert build_snapshot(fleet.monitor)["page_warnings"] == expected


async def test_silent_gateway_gets_a_notice(fleet, client, browser):
    fleet.monitor.list_gateways = lambda: (
        GatewayStatus(id="north", url="https://north", state="ready"),
        GatewayStatus(id="south", url="https://south", state="silent"),
    )
    fleet.send_status()
    notice = (await read_page(client, browser))["#notice"]
    assert ("south is silent" in notice, "north" in notice) == (True, False)


@pytest.mark.parametrize("verdict", ["passed", "worse"])
async def test_card_of_a_canary_names_its_variant_and_the_next_step(
    fleet, client, browser, verdict
):
    publish_canary(fleet, 5)
    fleet.monitor.canary.status = CanaryStatus(
        verdict=verdict, reason="", box_count=1, comparisons=()
    )
    text = await read_element(client, browser, "rollout-card")
    assert text.startswith("Canary 2")
    assert ("mirabel promote" in text) == (verdict == "passed")


@pytest.mark.parametrize(
    ("stage_index", "reason"), [(0, "rounds are frozen"), (1, "it has passed")]
)
async def test_card_of_a_rollout_names_promote_only_at_its_last_stage(
    fleet, client, browser, stage_index, reason
):
    publish_canary(
        fleet, 5, Rollout(version=5, digest="", stages=(30, 60), stage_index=stage_index)
    )
    fleet.monitor.canary.status = CanaryStatus(
        verdict="passed", reason="", box_count=1, comparisons=(), waiting_reason=reason
    )
    text = await read_element(client, browser, "rollout-message")
    assert (reason in text, "mirabel promote" in text) == (True, stage_index == 1)


async def read_table_of_boxes(fleet, application, browser):
    """Return its text, and by how many pixels it exceeds its container."""

    async def list_boxes(_):
        return web.Response(body=msgspec.json.encode(BoxPage(1, [summarize_box(fleet)])))

    def read_table():
        browser.find_element("id", "credential").send_keys(CREDENTIAL, "\n")
        wait_for_text(browser, "boxes", "box-0")
        table = browser.find_element("id", "boxes")
        script = "return arguments[0].offsetWidth - arguments[0].parentElement.clientWidth"
        return table.text, browser.execute_script(script, table)

    application.router.add_get("/v1/boxes", list_boxes)
    async with TestServer(application) as server:
        await read_page(server, browser)
        return await asyncio.to_thread(read_table)


@pytest.mark.parametrize(("silence_s", "expected"), [(1, True), (60, False)])
async def test_only_a_box_that_reports_has_cameras_that_are_ok(
    fleet, application, browser, silence_s, expected
):
    report_camera(fleet, "ok")
    for _ in range(silence_s):
        fleet.now_s += 1
        fleet.send_status()
    text, _ = await read_table_of_boxes(fleet, application, browser)
    assert ("1 ok" in text) == expected


async def test_table_of_boxes_fits_a_camera_name_of_60_characters(fleet, application, browser):
    fleet.send_status()
    report_camera(fleet, "frozen", name="w" * 60)
    _, overflow = await read_table_of_boxes(fleet, application, browser)
    assert overflow <= 0


def compute_luminance(color):
    linear = np.where(color <= 0.04045, color / 12.92, ((color + 0.055) / 1.055) ** 2.4)
    return linear @ [0.2126, 0.7152, 0.0722]


def test_badges_have_the_contrast_that_wcag_requires_of_text():
    style = (Path(monitoring.__file__).parent / "static/style.css").read_text()
    share = int(re.search(r"currentColor (\d+)%", style)[1]) / 100
    contrasts = {}
    for name, code in re.findall(r"--(good|warning|bad): light-dark\(#(\w{6})", style):
        color = np.frombuffer(bytes.fromhex(code), np.uint8) / 255
        background = share * color + 1 - share
        contrasts[name] = (compute_luminance(background) + 0.05) / (compute_luminance(color) + 0.05)
    assert min(contrasts.values()) >= 4.5, contrasts


def test_box_whose_only_camera_is_blank_is_in_trouble(fleet):
    fleet.send_status()
    report_camera(fleet, "blank")
    assert summarize_box(fleet).state != "serving"


def test_box_whose_cameras_have_left_its_variant_shows_their_error(fleet):
    fleet.send_status()
    fields = {
        "serving_variant": 2,
        "drift": DriftStatus(cameras=(CameraStatus("front", "ok", 0),)),
        "model_labelled": (0, 0),
        "model_wrong": (0, 0),
        "earlier_counts": (EarlierModelCounts(5, 0, 0, (300, 0), (60, 0)),),
    }
    fleet.send_report("box-0", 10, fields=fields)
    assert summarize_box(fleet).error_rate == 0.2


async def test_refusal_of_a_withdrawal_ends_with_the_next_canary(fleet, client, browser):
    def withdraw_canary():
        browser.find_element("id", "credential").send_keys(CREDENTIAL, "\n")
        browser.find_element("id", "abort").click()
        WebDriverWait(browser, 30, 0.05).until(alert_is_present()).accept()
        wait_for_text(browser, "rollout-command-message", "Not confirmed")

    publish_canary(fleet, 5)
    await read_page(client, browser)
    await asyncio.to_thread(withdraw_canary)
    for version in (77, 78):  # the second snapshot is newer than the command
        publish_canary(fleet, version)
        await asyncio.to_thread(wait_for_text, browser, "tiles", str(version))
    assert browser.find_element("id", "rollout-command-message").text == ""


@pytest.mark.parametrize("state", ["frozen", "corrupt", "absent", "ok"])
async def test_page_counts_a_box_with_a_faulty_camera_as_in_trouble(fleet, client, browser, state):
    fleet.send_status()
    cameras = (CameraStatus("front", "ok", 0), CameraStatus("door", state, 0))
    fleet.send_report("box-0", 10, refused=(0, 0), fields={"drift": DriftStatus(cameras=cameras)})
    assert f"{int(state != 'ok')} in trouble" in await read_element(client, browser, "tiles")


@pytest.mark.parametrize("state", ["frozen", "blank", "corrupt", "absent"])
def test_box_whose_cameras_are_all_absent_is_idle_and_only_a_warning(fleet, state):
    fleet.send_status()
    report_camera(fleet, state)
    assert summarize_box(fleet).state == ("serving" if state == "absent" else "camera_fault")
    assert f"cameras are {state}: box-0/front" in fleet.monitor.list_warnings()


def test_status_and_the_page_count_the_same_states_as_trouble(capsys):
    script = (Path(monitoring.__file__).parent / "static/dashboard.js").read_text()
    assert (
        tuple(re.findall(r'"(\w+)"', re.search("TROUBLE_STATES = .*", script)[0])) == TROUBLE_STATES
    )
    print_status(StatusSummary([], box_counts_by_state={"hung": 2, "late": 0, "serving": 5}))
    assert "Boxes in trouble: 2 hung. " in capsys.readouterr().out
