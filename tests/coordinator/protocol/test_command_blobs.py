from unittest.mock import AsyncMock

import pytest

from mirabel.coordinator.protocol.command_blobs import CommandBlobs


@pytest.mark.parametrize(
    ("kind", "expected_rounds"),
    [("base", [10, 15, 40]), ("dataset", [10, 15, 40]), ("model", [10, 11, 12, 15, 16])],
)
async def test_large_blob_is_sent_again_only_after_its_round_is_decided(kind, expected_rounds):
    archive = AsyncMock()
    command_blobs = CommandBlobs(archive)
    for round_number in (10, 11, 12, 15, 16):
        blobs = command_blobs.start_attempt(round_number)
        blobs.add_blob(kind, b"content")
        await command_blobs.replicate_blobs(blobs)
    calls = archive.replicate_blobs.call_args_list
    assert [key.round for call in calls for key in call.args[0]] == expected_rounds
