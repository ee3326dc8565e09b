from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from mirabel.coordinator.protocol.records import VersionDetails
from mirabel.coordinator.protocol.versions import VersionReader
from mirabel.learning.exchange.variants import GateReference, VariantTable


@pytest.mark.parametrize(
    "old",
    [
        GateReference("old", (1.0,), (1.0,)),
        GateReference("new", (1.0,), (1.0,), (), (), b""),  # release 0.5.0 stored no class mix
    ],
)
async def test_each_version_with_a_reference_of_replaced_data_is_measured(old):
    new = GateReference("new", (0.5,), (0.5,), (), (), b"", class_mix=())
    archive, aggregator = AsyncMock(), Mock()
    archive.read_blob.return_value = msgspec.json.encode(
        VersionDetails(table=VariantTable((), old))
    )
    aggregator.measure_stable_model.return_value = new
    reader = VersionReader(archive, aggregator)
    reader.read_base = AsyncMock()
    for name in ("current", "rolled back", "rolled back"):
        version = SimpleNamespace(model=name, details=name)
        await reader.prepare_gate(SimpleNamespace(current=version))
        assert (await reader.read_details(version)).table.error_rates == (0.5,)
    assert aggregator.measure_stable_model.call_count == 2
