"""The end of a run: with every fault healed, the whole fleet must converge on one version."""

import asyncio
import math
import time
import urllib.error
import urllib.request
from collections.abc import Awaitable, Callable

import msgspec

from mirabel.cluster.coordinator_configs import read_coordinator_configs
from mirabel.cluster.layout import BoxNode, FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.common.errors import OperationError
from mirabel.harness.runner.observer import ReplicaObserver, UnreachableBoxError
from mirabel.harness.runner.stores import find_store_difference
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.wire.operator import FleetState

_TIMEOUT_S = 60.0
_POLL_INTERVAL_S = 0.2
# A round that ends this soon is allowed to close, so that its receipts can be checked.
_ROUND_WAIT_S_MAX = 10.0


class _ModelMetadata(msgspec.Struct):
    versions: tuple[str, ...] = ()


async def freeze_after_last_round(
    client: OperatorClient,
    observer: ReplicaObserver,
    round_period_s: float,
    had_faults: bool = False,
) -> int:
    """Close the last round, freeze the fleet and return its version.

    With `had_faults`, a short round always closes, which shows that rounds have resumed. One that
    is due already does not show that, since its updates may precede the faults.
    """
    state = await _wait_for_replicas(observer, lambda _state: True, "agree on a round")
    if state.remaining_s < min(_ROUND_WAIT_S_MAX, math.inf if had_faults else round_period_s / 2):
        is_due = state.remaining_s <= get_report_interval_s(round_period_s)
        open_round = state.round + (had_faults and is_due and round_period_s < _ROUND_WAIT_S_MAX)
        await _wait_for_replicas(
            observer, lambda state: state.round > open_round, f"close round {open_round}"
        )
    await asyncio.to_thread(client.freeze_fleet)
    state = await _wait_for_replicas(observer, lambda state: state.frozen, "freeze")
    return state.model.version


async def _wait_for_replicas(
    observer: ReplicaObserver, is_expected: Callable[[FleetState], bool], goal: str
) -> FleetState:
    """Wait until all replicas are ready, store the current model and report an expected state."""
    states: list[FleetState] = []

    async def find_problem() -> str | None:
        states.clear()
        for replica_id, status in observer.get_statuses().items():
            if status is None:
                return f"{replica_id} does not answer"
            if not status.ready or status.fleet is None:
                return f"{replica_id} is not ready: {status.waiting_reason}"
            if status.fleet.model.digest not in status.stored_models:
                return f"{replica_id} does not store version {status.fleet.model.version}"
            states.append(status.fleet)
            if status.fleet.round != states[0].round or not is_expected(status.fleet):
                return f"the replicas did not {goal}: {replica_id} is in round {status.fleet.round}"
        return None

    await _wait_for_no_problem(find_problem)
    return states[0]


async def wait_for_boxes(nodes: list[BoxNode], task_name: str, version: int) -> None:
    """Wait until every box serves `version`."""
    boxes = list(nodes)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    is_unreachable = False

    def find_problem() -> str | None:
        nonlocal is_unreachable
        is_unreachable = False
        while boxes:
            box = boxes[-1]
            try:
                with opener.open(f"{box.url}/v2/models/{task_name}", timeout=5) as response:
                    versions = msgspec.json.decode(response.read(), type=_ModelMetadata).versions
            except OSError as error:
                is_unreachable = True
                cause = error.reason if isinstance(error, urllib.error.URLError) else error
                return f"{box.id} does not answer: {getattr(cause, 'strerror', None) or cause}"
            if versions != (str(version),):
                return f"{box.id} serves versions {list(versions)}, expected {version}"
            boxes.pop()
        return None

    try:
        await _wait_for_no_problem(lambda: asyncio.to_thread(find_problem))
    except OperationError as error:
        if is_unreachable:
            raise UnreachableBoxError(str(error)) from None
        raise


async def wait_for_equal_stores(layout: FleetLayout) -> None:
    configs = list(read_coordinator_configs(layout).values())
    await _wait_for_no_problem(lambda: find_store_difference(configs))


async def _wait_for_no_problem(find_problem: Callable[[], Awaitable[str | None]]) -> None:
    deadline_s = time.monotonic() + _TIMEOUT_S
    while problem := await find_problem():
        if time.monotonic() > deadline_s:
            raise OperationError(f"{_TIMEOUT_S:g} s after every fault was healed, {problem}")
        await asyncio.sleep(_POLL_INTERVAL_S)
