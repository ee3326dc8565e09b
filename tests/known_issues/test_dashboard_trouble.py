"""The dashboard shows trouble as health, or is hard to read."""
# The imported fixtures are also the names of parameters.
# ruff: noqa: F811

import asyncio
import re
from datetime import UTC, datetime
from pathlib import Path

import msgspec
import numpy as np
from aiohttp import web
from aiohttp.test_utils import TestServer
from selenium.webdriver.support.expected_conditions import alert_is_present
from selenium.webdriver.support.wait import WebDriverWait

from mirabel.coordinator import monitoring
from mirabel.coordinator.monitoring.box_states import summarize_boxes
from mirabel.learning.exchange.variants import VariantPointer
from mirabel.wire.boxes import CameraStatus, DriftStatus, EarlierModelCounts, ModelPointer
from mirabel.wire.operator import BoxPage, FleetState, GatewayStatus
from tests.coordinator.monitoring.conftest import application, client, fleet  # noqa: F401
from tests.coordinator.monitoring.test_dashboard import (
    CREDENTIAL,
    browser,  # noqa: F401
    read_element,
    read_page,
    wait_for_text,
)
from tests.coordinator.monitoring.test_model_regressions import commit_version
from tests.support.histories import create_digest
from tests.support.known_issues import mark_known_issue


def report_camera(fleet, state, name="front"):
    fields = {"drift": DriftStatus(cameras=(CameraStatus(name, state, 0),))}
    fleet.send_report("box-0", 10, refused=(0, 0), fields=fields)


def summarize_box(fleet):
    monitor, now = fleet.monitor, datetime.now(UTC)
    states = monitor.classify_boxes()
    return summarize_boxes(
        monitor.telemetry, np.array([0]), states, monitor.task_names, fleet.now_s, now, [{}]
    )[0]


def publish_canary(fleet, version):
    canary = VariantPointer(2, version, create_digest(9), canary=True)
    model = ModelPointer(version, create_digest(1), variants=(canary,))
    fleet.now_s += 2  # the snapshot is cached
    fleet.send_status(fleet=FleetState(version, 75.0, False, model))


def compute_luminance(color):
    linear = np.where(color <= 0.04045, color / 12.92, ((color + 0.055) / 1.055) ** 2.4)
    return linear @ [0.2126, 0.7152, 0.0722]


@mark_known_issue("only the alert rule compares a version's error with its baseline")
def test_model_that_is_wrong_on_most_labels_gets_a_warning(fleet):
    commit_version(fleet, 2, 0.1)
    commit_version(fleet, 3, 0.93, is_command=True)
    assert "version 3" in " ".join(fleet.monitor.list_warnings())


@mark_known_issue("a box's state ignores its cameras")
def test_box_whose_only_camera_is_blank_is_in_trouble(fleet):
    fleet.send_status()
    report_camera(fleet, "blank")
    assert summarize_box(fleet).state != "serving"


@mark_known_issue("a box's cameras keep the states of its last report")
def test_silent_box_has_no_camera_that_is_ok(fleet):
    report_camera(fleet, "ok")
    for _ in range(60):
        fleet.now_s += 1
        fleet.send_status()
    assert "ok" not in [item.state for item in summarize_box(fleet).cameras]


@mark_known_issue("a box's error counts only the labels of the variant that it has installed")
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


@mark_known_issue("only `mirabel status` warns of a silent gateway")
async def test_silent_gateway_gets_a_notice(fleet, client, browser):
    gateway = GatewayStatus(id="south", url="https://south", state="silent")
    fleet.monitor.list_gateways = lambda: (gateway,)
    fleet.send_status(warnings=fleet.monitor.list_warnings())
    assert "silent" in (await read_page(client, browser))["#notice"]


@mark_known_issue("the card has only a button that withdraws the canary")
async def test_card_of_a_canary_names_its_variant_and_the_next_step(fleet, client, browser):
    publish_canary(fleet, 5)
    text = (await read_element(client, browser, "rollout-card")).lower()
    assert "promote" in text
    assert re.search("(canary|variant) 2", text)


@mark_known_issue("a refused command's message stays for 30 s, whatever changes")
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


@mark_known_issue("a badge never wraps")
async def test_table_of_boxes_fits_a_camera_name_of_60_characters(fleet, application, browser):
    async def list_boxes(_):
        return web.Response(body=msgspec.json.encode(BoxPage(1, [summarize_box(fleet)])))

    def measure_overflow():
        browser.find_element("id", "credential").send_keys(CREDENTIAL, "\n")
        wait_for_text(browser, "boxes", "box-0")
        script = "return arguments[0].offsetWidth - arguments[0].parentElement.clientWidth"
        return browser.execute_script(script, browser.find_element("id", "boxes"))

    fleet.send_status()
    report_camera(fleet, "frozen", name="w" * 60)
    application.router.add_get("/v1/boxes", list_boxes)
    async with TestServer(application) as server:
        await read_page(server, browser)
        assert await asyncio.to_thread(measure_overflow) <= 0


@mark_known_issue("the light theme's colours suit a white background, and a badge tints it")
def test_badges_have_the_contrast_that_wcag_requires_of_text():
    style = (Path(monitoring.__file__).parent / "static/style.css").read_text()
    share = int(re.search(r"currentColor (\d+)%", style)[1]) / 100
    contrasts = {}
    for name, code in re.findall(r"--(good|warning|bad): light-dark\(#(\w{6})", style):
        color = np.frombuffer(bytes.fromhex(code), np.uint8) / 255
        background = share * color + 1 - share
        contrasts[name] = (compute_luminance(background) + 0.05) / (compute_luminance(color) + 0.05)
    assert min(contrasts.values()) >= 4.5, contrasts
