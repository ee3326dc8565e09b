"""The dashboard of a real replica with TLS and 1,000 boxes, in a browser."""

import asyncio
import json
from importlib import resources

import pytest
from msgspec.structs import replace
from selenium.webdriver.support.expected_conditions import alert_is_present
from selenium.webdriver.support.wait import WebDriverWait

from mirabel.cluster.publishing import change_rollout
from mirabel.coordinator import node
from mirabel.coordinator.monitoring.routes import CACHE_DURATION_S
from mirabel.coordinator.protocol import failures
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import CameraStatus, DriftStatus, Report
from tests.coordinator.api.test_publishing import run_command
from tests.coordinator.api.test_rollouts import EmulatedBoxes, start_rollout
from tests.support.browser import list_console_errors, open_browser
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas


def operate_fleet(url, credential):
    with open_browser(accepts_any_certificate=True) as browser:

        def wait_for_text(element_id, expected):
            WebDriverWait(browser, 30, 0.05).until(
                lambda _: expected in browser.find_element("id", element_id).text
            )

        def confirm_click(selector):
            browser.find_element("css selector", selector).click()
            WebDriverWait(browser, 30, 0.05).until(alert_is_present()).accept()

        browser.get(url)
        wait_for_text("notice", "Sign in")
        for text, expected in ((f"{credential}x", "was refused"), (credential, "Using the")):
            browser.find_element("id", "credential").send_keys(text, "\n")
            wait_for_text("sign-in-message", expected)
        wait_for_text("boxes-message", "1,000 boxes")
        first_row = browser.find_element("css selector", "#boxes tr + tr")
        assert first_row.text.startswith("box-0777 not serving")
        browser.find_element("id", "search").send_keys("099")
        wait_for_text("boxes-message", "11 boxes")
        browser.find_element("id", "variant").send_keys("1")
        wait_for_text("boxes-message", "5 boxes")
        browser.find_element("id", "camera").send_keys("camera frozen")
        wait_for_text("boxes-message", "1 box")
        wait_for_text("boxes", "rear frozen")
        wait_for_text("rounds", "Roll back to this")
        confirm_click("[data-action=roll-back]")
        wait_for_text("command-message", "Version 4 has the weights of version 2")
        browser.find_element("id", "version").send_keys("1")
        confirm_click("#roll-back button")
        wait_for_text("command-message", "Version 5 has the weights of version 1")
        confirm_click("#freeze")
        wait_for_text("command-message", "Rounds have resumed")


async def test_participants_have_the_reason_that_a_box_gave_after_the_close(replica):
    def read_participants():
        with open_browser(accepts_any_certificate=True) as browser:
            browser.get(replica.urls[0])
            credential = replica.issue_credential("operator", "operator")
            browser.find_element("id", "credential").send_keys(credential, "\n")
            wait = WebDriverWait(browser, 30, 0.05)
            wait.until(lambda _: browser.find_element("id", "rounds").text)
            browser.find_element("id", "round").send_keys("1\n")
            return wait.until(lambda _: browser.find_element("id", "participants").text)

    zeros = (0,) * len(replica.config.fleet.model.tasks)
    demand, client = DemandReport(1, 1, 1, *[zeros] * 5), replica.create_client("box-a")
    await client.send_report(Report("box-a", demand, 1, 0, 0))
    await replica.decide_round(1)
    await client.send_report(Report("box-a", demand, 1, 0, 0, 1, "unreachable"))
    expected = "box-a absent: no attempt; reported later: unreachable"
    assert expected in await asyncio.to_thread(read_participants)
    await replica.decide_round(2)
    assert expected in await asyncio.to_thread(read_participants)


async def test_operator_finds_a_box_rolls_back_and_resumes(tmp_path, monkeypatch):
    monkeypatch.setattr(node, "is_loopback", lambda _: False)
    async with run_embedded_replica(tmp_path, tls=True) as replica:
        for number in (1, 2):
            await replica.send_upload(replica.create_upload("box-a", number, number, seed=number))
            await replica.decide_round(number)
        zeros = (0,) * len(replica.config.fleet.model.tasks)
        demand = DemandReport(1, 1, 1, zeros, zeros, zeros, zeros, zeros)
        for index in range(1000):
            version, variant = 0 if index == 777 else 3, int(index >= 995)
            report = Report(f"box-{index:04}", demand, version, 0, 0, serving_variant=variant)
            camera = CameraStatus("rear", "frozen" if index == 998 else "ok", variant)
            report = replace(report, drift=DriftStatus(cameras=(camera,)))
            await replica.create_client(report.box_id).send_report(report)
        credential = replica.issue_credential("operator", "operator")
        await asyncio.to_thread(operate_fleet, replica.urls[0], credential)
        status = await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])
        assert (status.fleet.model.version, status.fleet.frozen) == (5, False)


def sign_in(browser, replica, role):
    browser.find_element("id", "credential").send_keys(replica.issue_credential(role, role), "\n")


async def test_sign_in_removes_the_participants_that_another_credential_read(replica):
    def read_participants():
        with open_browser(accepts_any_certificate=True) as browser:
            browser.get(replica.urls[0])
            sign_in(browser, replica, "operator")
            wait = WebDriverWait(browser, 30, 0.05)
            wait.until(lambda _: browser.find_element("id", "rounds").text)
            browser.find_element("id", "round").send_keys("1\n")
            wait.until(lambda _: "box-a" in browser.find_element("id", "participants").text)
            sign_in(browser, replica, "viewer")
            return browser.find_element("id", "participants").text

    await replica.send_upload(replica.create_upload("box-a", 1, 1))
    await replica.decide_round(1)
    assert "box-a" not in await asyncio.to_thread(read_participants)


async def test_tile_shows_every_digit_of_a_restored_version(replica):
    script = """
        const value = document.querySelector(".tile b");
        value.textContent = "1799472156";
        return value.scrollWidth - value.clientWidth;
    """

    def measure_overflows():
        with open_browser(accepts_any_certificate=True) as browser:
            browser.get(replica.urls[0])
            sign_in(browser, replica, "operator")
            WebDriverWait(browser, 30, 0.05).until(
                lambda _: browser.find_element("id", "tiles").text
            )
            overflows = set()
            for width in range(700, 1700, 100):
                browser.set_window_size(width, 900)
                overflows.add(browser.execute_script(script))
            return overflows

    assert await asyncio.to_thread(measure_overflows) == {0}


async def test_rollback_waits_while_the_replica_renews_its_lease(replica):
    # Runs operator.js on a simulated clock, and returns the seconds until it aborts the command.
    script = """
        const [command, lastRenewalS, returnResult] = arguments;
        let nowMs = 0, nextId = 0, abortedAtS = null;
        const timers = new Map();
        const addTimer = (callback, delayMs, periodMs = Infinity) => {
          timers.set(++nextId, { callback, dueMs: nowMs + delayMs, periodMs });
          return nextId;
        };
        const globals = {
          performance: { now: () => nowMs },
          setTimeout: addTimer,
          setInterval: (callback, periodMs) => addTimer(callback, periodMs, periodMs),
          clearTimeout: (id) => timers.delete(id),
          clearInterval: (id) => timers.delete(id),
          AbortSignal: { timeout(delayMs) {
            const controller = new AbortController();
            addTimer(() => controller.abort(), delayMs);
            return controller.signal;
          } },
          confirm: () => true,
          showMessage() {},
          fetch: (path, { signal }) => new Promise((resolve) => {
            if (path.includes("revision=")) signal.onabort = () => (abortedAtS = nowMs / 1000);
            else if (nowMs <= 1000 * lastRenewalS) {
              resolve({ ok: true, json: async () => 1, headers: new Headers() });
            }
          }),
        };
        (async () => {
          const { performance, setTimeout, setInterval, clearTimeout, clearInterval } = globals;
          const { AbortSignal, confirm, showMessage, fetch } = globals;
          OPERATOR_SOURCE
          credential = "v1.operator.";
          ({ rollBack, freezeRounds })[command](1);
          for (; abortedAtS === null && nowMs < 700000; nowMs += 1000) {
            for (const timer of [...timers.values()].filter((item) => item.dueMs <= nowMs)) {
              timer.dueMs += timer.periodMs;
              timer.callback();
            }
            for (let count = 0; count < 100; count++) await null; // runs the pending microtasks
          }
          returnResult(abortedAtS);
        })();
    """
    source = resources.files("mirabel.coordinator.monitoring") / "static/operator.js"
    script = script.replace("OPERATOR_SOURCE", source.read_text("utf-8"))
    cases = [("rollBack", 700), ("rollBack", 0), ("rollBack", 50), ("freezeRounds", 700)]

    def measure_timeouts():
        with open_browser(accepts_any_certificate=True) as browser:
            browser.get(replica.urls[0])
            return [browser.execute_async_script(script, *case) for case in cases]

    assert await asyncio.to_thread(measure_timeouts) == [600, 30, 80, 30]


@pytest.mark.cluster
@pytest.mark.untimed
async def test_replica_whose_two_peers_are_down_is_waiting_and_not_faulty(tmp_path, monkeypatch):
    async def read_replicas():
        reply = await survivor.send_request("GET", "/dashboard/data.json")
        return [item["health"] for item in json.loads(reply[1])["replicas"]]

    monkeypatch.setattr(failures, "FAILURE_DURATION_MIN_S", 0.0)
    async with run_embedded_replicas(tmp_path, 3) as (survivor, *peers):
        await asyncio.gather(*(peer.stop() for peer in peers))
        assert (await survivor.send_request("GET", "/v1/admin/freeze"))[0] == 503
        await asyncio.sleep(2 * CACHE_DURATION_S)
        assert await read_replicas() == ["waiting", "unreachable", "unreachable"]


async def test_operator_follows_advances_and_aborts_a_rollout(replica):
    def operate_rollout():
        with open_browser(accepts_any_certificate=True) as browser:
            wait = WebDriverWait(browser, 30, 0.05)

            def wait_for_text(expected):
                wait.until(lambda _: expected in browser.find_element("id", "rollout-card").text)

            def open_dialog(button_id):
                browser.find_element("id", button_id).click()
                return wait.until(alert_is_present())

            browser.get(replica.urls[0])
            credential = replica.issue_credential("operator", "operator")
            browser.find_element("id", "credential").send_keys(credential, "\n")
            wait_for_text("Waiting: no labels have arrived")
            wait_for_text("refusals 0% of")
            open_dialog("advance").accept()
            wait_for_text("stage 2 of 4")
            assert list_console_errors(browser) == []

            dialog = open_dialog("advance")
            assert "50% of the boxes" in dialog.text
            change_rollout(replica.operator, "advance")  # as the leader would
            dialog.accept()
            wait_for_text("is now at stage 3 of 4")
            open_dialog("abort").accept()
            wait_for_text("was aborted at stage 3")
            assert all("409" in error for error in list_console_errors(browser))

    boxes = EmulatedBoxes(replica)
    boxes.has_labels = False
    await boxes.wait_for_status(lambda status: status["box_counts_by_version"] == {"1": 20})
    await start_rollout(replica, "1%,25%,50%,100%")
    operation = asyncio.create_task(asyncio.to_thread(operate_rollout))
    await boxes.wait_for_status(lambda _: operation.done())
    await operation
    assert (await run_command(replica, "status"))["fleet"]["model"]["variants"] == []
