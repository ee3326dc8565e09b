"""A canary takes the number of no variant that a box serves, unless the operator forces it."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from mirabel.common.errors import OperationError
from mirabel.coordinator.api.change_checks import _has_old_gateway
from mirabel.coordinator.api.peer_client import PeerState
from mirabel.coordinator.fleet.gateways import GatewayTable
from mirabel.coordinator.protocol.publishing import VariantUsage, add_canary
from mirabel.coordinator.protocol.versions import VersionReader
from mirabel.learning.exchange.variants import Variant, VariantTable
from mirabel.learning.model.model_files import DETECTION_FORMAT
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from mirabel.wire.operator import GatewayStatus
from tests.coordinator.api.test_publishing import run_command, write_model


def create_table(variant_count):
    numbers = range(1, variant_count + 1)
    return VariantTable(
        tuple(Variant(variant=n, created_version=2, trained_version=1 + n) for n in numbers)
    )


@pytest.mark.parametrize(
    ("variant_count", "box_counts", "has_old_box", "expected"),
    [
        (3, {1: 1, 2: 1, 3: 1}, True, 4),
        (4, {1: 1, 2: 1, 3: 1, 4: 1}, False, 5),
        (4, {1: 1, 2: 1, 4: 1}, True, 3),
        (8, {1: 5, 2: 5, 3: 5, 4: 5, 5: 5, 6: 5, 8: 5}, False, 7),
        (4, {1: 5, 2: 2, 3: 5, 4: 5}, True, 2),
    ],
)
def test_canary_takes_a_free_number_or_that_in_least_use(
    variant_count, box_counts, has_old_box, expected
):
    usage = VariantUsage(box_counts, has_old_box)
    number, table = add_canary(create_table(variant_count), "ring=1", 20, usage)
    assert number == expected
    _, table = add_canary(table, "ring=2", 21, usage._replace(has_old_box=True))
    assert [item.canary_tag for item in table.variants if item.canary_tag] == ["ring=2"]


@pytest.fixture
def four_variants(monkeypatch):
    """Each publish finds variants 1 to 4, and commits only its canary."""

    read_details = VersionReader.read_details

    async def add_variants(self, version):
        details = await read_details(self, version)
        return replace(details, table=create_table(4)) if version.version == 1 else details

    def keep_only_canary(*arguments):
        number, table = add_canary(*arguments)
        return number, replace(table, variants=tuple(x for x in table.variants if x.canary_tag))

    monkeypatch.setattr(VersionReader, "read_details", add_variants)
    monkeypatch.setattr("mirabel.coordinator.protocol.operations.add_canary", keep_only_canary)


async def report_variant(replica, box_id, variant, model_format):
    demand = DemandReport(1, 1, 1, *[(0, 0)] * 5)
    report = Report(box_id, demand, 1, 0.0, 0.0, serving_variant=variant, model_format=model_format)
    return (await replica.create_client(box_id).send_report(report)).model


@pytest.mark.usefixtures("four_variants")
async def test_member_is_offered_a_high_canary_where_a_box_of_0_5_0_looks_for_it(replica):
    await report_variant(replica, "box-0", 0, DETECTION_FORMAT)
    await run_command(replica, "tag", "box-0", "ring=1")
    await run_command(replica, "publish", write_model(replica, "next")[1], "--canary", "ring=1")
    pointer = await report_variant(replica, "box-0", 0, DETECTION_FORMAT)
    assert [(item.variant, item.canary) for item in pointer.variants] == [(5, True)]
    assert pointer.assigned_variant == 5


@pytest.mark.usefixtures("four_variants")
@pytest.mark.parametrize(
    ("release", "state", "expected"),
    [("0.5.0", "ready", 1), ("0.5.0", "silent", 1), ("0.5.0", "revoked", 5), ("0.6.1", "ready", 5)],
)
async def test_canary_takes_no_high_number_beside_an_older_gateway(
    replica, monkeypatch, release, state, expected
):
    status = GatewayStatus(id="gateway-0", url="https://g0", state=state, software_version=release)
    monkeypatch.setattr(GatewayTable, "list_statuses", lambda _: (status,))
    arguments = ("publish", write_model(replica, "next")[1], "--canary", "ring=1")
    assert (await run_command(replica, *arguments))["variant"] == expected


@pytest.mark.parametrize(("release", "expected"), [("0.5.0", True), (None, True), ("0.6.1", False)])
def test_canary_takes_no_high_number_beside_an_older_or_unknown_replica(release, expected):
    states = {
        "coordinator-1": PeerState("url", software_version=release),
        "down": PeerState("url", software_version="0.6.1"),
    }
    node = Mock(peers=Mock(states=states), gateways=Mock(list_statuses=tuple))
    assert _has_old_gateway(node) == expected


@pytest.mark.usefixtures("four_variants")
async def test_canary_needs_force_to_replace_a_variant_in_use(replica, monkeypatch):
    usage = VariantUsage({1: 2, 2: 1, 3: 2, 4: 2}, True)
    monkeypatch.setattr("mirabel.coordinator.api.publishing_routes.measure_usage", lambda _: usage)
    arguments = ("publish", write_model(replica, "next")[1], "--canary", "ring=1")
    with pytest.raises(OperationError, match=r"variant 2, which boxes serve \(1\)"):
        await run_command(replica, *arguments)
    assert (await run_command(replica, *arguments, "--force"))["variant"] == 2
