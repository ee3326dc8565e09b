import asyncio

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from selenium.webdriver.support.wait import WebDriverWait

from mirabel.wire.manifest import CountedUpdate, RejectedUpdate
from tests.support.browser import list_console_errors, open_browser
from tests.support.histories import create_digest, create_manifest

MARKUP = "<img src=x onerror=alert(1)></script>"
MANIFEST = create_manifest(
    4,
    reason=MARKUP,
    updates=tuple(CountedUpdate(f"box-{i:04}", create_digest(i), i / 1e7) for i in range(5999)),
    rejected=(RejectedUpdate("box-5999", MARKUP),),
)


@pytest.fixture(scope="module")
def browser():
    with open_browser() as driver:
        yield driver


def wait_for_text(browser, element_id, expected):
    WebDriverWait(browser, 30, 0.05).until(
        lambda _: expected in browser.find_element("id", element_id).text
    )


async def list_manifests(request):
    if request.headers["Authorization"] != "Bearer secret":
        return web.json_response({"error": "invalid credential"}, status=401)
    return web.Response(body=msgspec.json.encode([MANIFEST]))


async def test_dashboard_shows_a_fleet_of_6000_boxes(fleet, application, browser):
    for uptime_s in (10, 20):
        fleet.now_s += 10
        for index in range(6000):
            fleet.send_report(f"box-{index:04}", uptime_s, version=5 - (index < 600))
        fleet.send_status()
    fleet.send_status("coordinator-1", ready=False, waiting_reason=MARKUP)
    fleet.monitor.observe_replica("coordinator-2", None)
    fleet.monitor.observe_manifest(MANIFEST)
    application.router.add_get("/v1/manifests", list_manifests)

    def inspect_page(url):
        browser.get(url)
        for element_id, expected in (
            ("health", "No quorum: 1 of 3 replicas ready"),
            ("tiles", "180,000"),
            ("tiles", "on 90% of boxes"),
            ("accuracy", "crowding 75%"),
            ("refusals", "crowding 10%"),
            ("weights", "hazards 25%"),
            ("compute", "training 50%"),
            ("lag", "1 behind 600"),
            ("rounds", "5,999"),
            ("rounds", MARKUP),
            ("replicas", MARKUP),
            ("replicas", "unreachable"),
        ):
            wait_for_text(browser, element_id, expected)
        assert list_console_errors(browser) == []  # includes any outside asset that was blocked

        for credential, expected in (("wrong", "invalid credential"), ("secret", "5,999 counted")):
            field = browser.find_element("id", "credential")
            field.clear()
            field.send_keys(credential, "\n")
            wait_for_text(browser, "lookup-message", expected)
        wait_for_text(browser, "participants", f"box-5999 rejected: {MARKUP}\nbox-5998")
        assert browser.find_elements("tag name", "img") == []
        assert len(browser.find_elements("css selector", "*")) < 1000

    async with TestServer(application) as server:
        await asyncio.to_thread(inspect_page, str(server.make_url("/")))
    wait_for_text(browser, "health", "the figures are stale")


async def test_dashboard_of_a_replica_that_knows_nothing_renders(client, browser):
    def inspect_page():
        browser.get("about:blank")
        list_console_errors(browser)
        browser.get(str(client.make_url("/")))
        wait_for_text(browser, "uploads", "none yet")
        assert list_console_errors(browser) == []

    await asyncio.to_thread(inspect_page)
