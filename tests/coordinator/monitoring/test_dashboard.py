import asyncio

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from selenium.webdriver import ActionChains
from selenium.webdriver.support.expected_conditions import alert_is_present, staleness_of
from selenium.webdriver.support.wait import WebDriverWait

from mirabel.coordinator.monitoring.routes import create_monitoring_routes
from mirabel.coordinator.monitoring.snapshot import build_snapshot
from mirabel.wire.boxes import CameraStatus, DriftStatus, ModelPointer
from mirabel.wire.manifest import CountedUpdate, RejectedUpdate, VariantRecord
from mirabel.wire.operator import BoxPage, BoxSummary, FleetState, GatewayStatus
from tests.support.browser import list_console_errors, open_browser
from tests.support.histories import create_digest, create_manifest

MARKUP = "<img src=x onerror=alert(1)></script>"
CREDENTIAL = "v1.operator.operator.0.secret"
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
    if request.headers["Authorization"] != f"Bearer {CREDENTIAL}":
        return web.json_response({"error": "invalid credential"}, status=401)
    return web.Response(body=msgspec.json.encode([MANIFEST]))


async def list_absences(_):
    return web.json_response({})


async def list_boxes(_):
    page = BoxPage(1, [BoxSummary(id="box-0042", state="late", tags={"depot": MARKUP})])
    return web.Response(body=msgspec.json.encode(page))


async def freeze_fleet(request):
    is_valid = request.method == "GET" or request.query["revision"] == "7"
    state = {"frozen": True, "model": {"version": 5}}
    reply = 7 if request.method == "GET" else state
    return web.json_response(reply, status=200 if is_valid else 409)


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
    application.router.add_get("/v1/boxes", list_boxes)
    application.router.add_get("/v1/absences/4", list_absences)
    application.router.add_route("*", "/v1/admin/freeze", freeze_fleet)

    def inspect_page(url):
        browser.get(url)
        for element_id, expected in (
            ("health", "Rounds have stopped · 1 of 3 replicas ready"),
            ("tiles", "180,000"),
            ("tiles", "on 90% of boxes"),
            ("accuracy", "crowding 75%"),
            ("refusals", "crowding 10%"),
            ("weights", "hazards 25%"),
            ("compute", "training 50%"),
            ("lag", "1 behind 600"),
            ("rounds", "5,999"),
            ("rounds", MARKUP.replace("_", " ")),
            ("replicas", MARKUP),
            ("replicas", "unreachable"),
        ):
            wait_for_text(browser, element_id, expected)
        assert list_console_errors(browser) == []  # includes any outside asset that was blocked

        for credential, field_id, text, expected in (
            ("v1.operator.wrong", "round", "", "Cannot look that up: invalid credential"),
            (CREDENTIAL, "round", "9", "round 9 is not decided"),
            (CREDENTIAL, "box", "a b", "a box id has 1 to 64 letters"),
            (CREDENTIAL, "round", "", "5,999 counted"),
        ):
            browser.find_element("id", "credential").send_keys(credential, "\n")
            for name in ("round", "box"):
                browser.find_element("id", name).clear()
            browser.find_element("id", field_id).send_keys(text, "\n")
            wait_for_text(browser, "lookup-message", expected)
        wait_for_text(browser, "boxes", "box-0042 late")
        browser.find_element("id", "freeze").click()
        browser.switch_to.alert.accept()
        wait_for_text(browser, "command-message", "Rounds are frozen")
        # The fleet's own state is not frozen, as after `mirabel resume`.
        WebDriverWait(browser, 20, 0.05).until(
            lambda _: not browser.find_element("id", "command-message").text
        )

        # A redraw keeps the pointer's value and the keyboard focus.
        button = browser.find_element("css selector", "#rounds button")
        browser.execute_script("arguments[0].focus({preventScroll: true})", button)
        chart = browser.find_element("css selector", "#demand svg")
        ActionChains(browser).move_to_element(chart).perform()
        WebDriverWait(browser, 30, 0.05).until(staleness_of(chart))
        assert browser.execute_script("return document.querySelector('.cursor-time').textContent")
        assert browser.switch_to.active_element == button
        wait_for_text(browser, "participants", f"box-5999 rejected: {MARKUP}\nbox-5998")
        assert browser.find_elements("tag name", "img") == []
        assert len(browser.find_elements("css selector", "*")) < 1500

    async with TestServer(application) as server:
        await asyncio.to_thread(inspect_page, str(server.make_url("/")))
    wait_for_text(browser, "health", "does not answer")
    assert "leader" not in browser.find_element("id", "replicas").text
    assert "stale" in browser.find_element("id", "figures").get_attribute("class")


async def read_page(client, browser):
    """Return the texts of the first screen, once it has figures."""

    def read_texts():
        browser.get(str(client.make_url("/")))
        wait_for_text(browser, "replicas", "coordinator-0")
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.innerText)"
        selectors = ("#health", "#health.good", "#notice", ".tile.bad")
        return {key: " ".join(browser.execute_script(script, key)) for key in selectors}

    return await asyncio.to_thread(read_texts)


async def test_isolated_replica_does_not_claim_that_rounds_have_stopped(fleet, client, browser):
    fleet.send_status(ready=False, waiting_reason="no majority")
    for peer_id in ("coordinator-1", "coordinator-2"):
        fleet.monitor.observe_replica(peer_id, None)
    assert (await read_page(client, browser))["#health"].startswith("Cannot tell")
    assert "stopped" not in browser.find_element("id", "tiles").text


async def test_fleet_in_which_every_box_is_silent_gets_a_notice(fleet, client, browser):
    fleet.send_report("box-0", 10)
    fleet.now_s += 30
    fleet.send_status()
    texts = await read_page(client, browser)
    assert "No box reports" in texts["#notice"]
    assert "Boxes reporting" in texts[".tile.bad"]
    assert not texts["#health.good"]


async def test_late_tile_counts_the_requests_of_the_boxes_beside_it(fleet, client, browser):
    fleet.send_status()
    for uptime_s, late_count in ((10, 0), (20, 208), (30, 208)):
        fleet.now_s += 1
        fleet.send_report("box-0", uptime_s, fields={"late_count": late_count})
    text = " ".join((await read_page(client, browser))[".tile.bad"].split())
    assert text == "Late requests 208 in 5 minutes, on 1 box"


@pytest.mark.parametrize("status", [401, 503])
async def test_replica_that_refuses_the_request_is_not_unreachable(fleet, browser, status):
    statuses = []

    @web.middleware
    async def refuse_request(request, handler):
        return web.json_response({}, status=status) if statuses else await handler(request)

    fleet.send_status()
    application = web.Application(middlewares=[refuse_request])
    application.add_routes(create_monitoring_routes(fleet.monitor))
    async with TestServer(application) as server:
        await read_page(server, browser)
        statuses.append(status)
        expected = "Not signed in" if status == 401 else "no quorum"
        await asyncio.to_thread(wait_for_text, browser, "health", expected)
        assert "coordinator-0 unknown" in browser.find_element("id", "replicas").text


async def test_row_and_rollback_dialog_name_the_canary(fleet, application, browser):
    async def get_version(_):
        return web.json_response({"version": 3, "variants": [{"variant": 2, "canary": True}]})

    def inspect_page(url):
        browser.get(url)
        wait_for_text(browser, "rounds", "version 3")
        text = browser.find_element("id", "rounds").text
        assert "with canary 2" in text
        assert "canary 2: crowding 1%" in " ".join(text.split())
        browser.find_element("id", "credential").send_keys(CREDENTIAL, "\n")
        browser.find_element("id", "version").send_keys("3\n")
        dialog = WebDriverWait(browser, 30, 0.05).until(alert_is_present())
        text = dialog.text
        dialog.dismiss()
        assert "canary 2" in text

    canary = VariantRecord(
        variant=2,
        created_version=3,
        model_digest=create_digest(9),
        canary_tag="bus=box-7",
        gate_accuracies={"crowding": 0.01},
    )
    fleet.send_status()
    fleet.monitor.observe_manifest(create_manifest(2, variants=(canary,)))
    assert "box-7" not in str(build_snapshot(fleet.monitor))
    application.router.add_get("/v1/versions/3", get_version)
    async with TestServer(application) as server:
        await asyncio.to_thread(inspect_page, str(server.make_url("/")))


async def test_dashboard_of_a_replica_that_knows_nothing_renders(client, browser):
    def inspect_page():
        browser.get("about:blank")
        list_console_errors(browser)
        browser.get(str(client.make_url("/")))
        wait_for_text(browser, "uploads", "none yet")
        assert list_console_errors(browser) == []

    await asyncio.to_thread(inspect_page)


async def read_element(client, browser, element_id):
    await read_page(client, browser)
    return " ".join(browser.find_element("id", element_id).text.split())


async def test_live_error_omits_the_version_that_was_rolled_back(fleet, client, browser):
    for version, wrong_count in ((5, 90), (6, 10)):
        model = ModelPointer(version, create_digest(version), command_version=6 * (version == 6))
        fleet.send_status(fleet=FleetState(5, 75.0, False, model))
        counts = {"model_labelled": (100, 0), "model_wrong": (wrong_count, 0)}
        fleet.send_report("box-0", version, version, fields=counts)
    assert "crowding 10% of 100" in await read_element(client, browser, "models")


def test_chart_of_refusals_has_a_burst_that_ended_between_two_samples(fleet):
    for uptime_s, refused_count in ((10, 0), (20, 0), (21, 20), (22, 20), (32, 20)):
        fleet.now_s = uptime_s
        fleet.send_report("box-0", uptime_s, refused=(refused_count, 0))
        fleet.send_status()
    assert max(filter(None, build_snapshot(fleet.monitor)["series"]["refusal_rate"][0])) == 0.5


async def test_notice_shows_the_warnings_and_names_boxes_only_to_the_operator(
    fleet, application, browser
):
    async def get_status(_):
        return web.Response(body=msgspec.json.encode(fleet.monitor.get_status()))

    def inspect_page(url):
        browser.get(url)
        wait_for_text(browser, "notice", "cameras are frozen")
        assert "box-7" not in browser.page_source
        browser.find_element("id", "credential").send_keys(CREDENTIAL, "\n")
        wait_for_text(browser, "notice", f"cameras are frozen: box-7/{MARKUP}")

    fleet.send_status(warnings=(f"cameras are frozen: box-7/{MARKUP}",))
    application.router.add_get("/v1/status", get_status)
    async with TestServer(application) as server:
        await asyncio.to_thread(inspect_page, str(server.make_url("/")))


async def test_gate_accuracies_name_their_tasks(fleet, client, browser):
    fleet.send_status()
    accuracies = {"crowding": 0.81, "hazards": 0.62}
    fleet.monitor.observe_manifest(create_manifest(2, gate_accuracies=accuracies))
    assert "crowding 81% hazards 62%" in await read_element(client, browser, "rounds")


async def test_page_shows_cameras_and_gateways(fleet, client, browser):
    states = {"front": "ok", "rear": "frozen", "door": "ok"}
    cameras = tuple(CameraStatus(name, state, 0) for name, state in states.items())
    fleet.send_report("box-0", 10, fields={"drift": DriftStatus(cameras=cameras)})
    fleet.send_status()
    fleet.monitor.list_gateways = lambda: (
        GatewayStatus(id="north", url="https://north", state="ready", box_count=1200),
        GatewayStatus(id="south", url="https://south", state="silent", last_contact_age_s=300),
    )
    assert await read_element(client, browser, "cameras") == "frozen 1 ok 2"
    text = await read_element(client, browser, "gateways")
    assert "north ready 1,200" in text
    assert "south silent \u2013 5 min ago" in text
