"""The dashboard shows trouble as health, or omits a figure."""
# The imported fixtures are also the names of parameters.
# ruff: noqa: F811

import asyncio

from selenium.webdriver.support.expected_conditions import alert_is_present
from selenium.webdriver.support.wait import WebDriverWait

from mirabel.wire.boxes import CameraStatus, DriftStatus, EarlierModelCounts
from tests.coordinator.monitoring.conftest import application, client, fleet  # noqa: F401
from tests.coordinator.monitoring.test_dashboard import (
    CREDENTIAL,
    browser,  # noqa: F401
    read_page,
    wait_for_text,
)
from tests.support.dashboard_states import publish_canary, report_camera, summarize_box
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a box's state ignores its cameras")
def test_box_whose_only_camera_is_blank_is_in_trouble(fleet):
    fleet.send_status()
    report_camera(fleet, "blank")
    assert summarize_box(fleet).state != "serving"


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
