"""Damaged input and files that a box takes for intact ones."""

import contextlib
from types import SimpleNamespace

import msgspec

from mirabel.box.agent.concurrency import DiskThread
from mirabel.box.agent.witness import WitnessStore
from mirabel.box.encoded_images import EncodedImages
from mirabel.common.errors import InputError
from mirabel.learning.datasets.jpeg import MOTION_JPEG_SEGMENT
from mirabel.wire.boxes import ModelPointer, Witness
from tests.box.serving.test_encoded_images import JPEG, SHAPE
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the unused bytes that a deletion leaves look like a webcam's padding")
def test_motion_jpeg_frame_that_lacks_16_bytes_is_rejected():
    frame, accepted_offsets = JPEG[:2] + MOTION_JPEG_SEGMENT + JPEG[2:], []
    for offset in range(1000, len(frame) - 100, 10):
        with contextlib.suppress(InputError):
            images = EncodedImages(SHAPE)
            images.add_file(frame[:offset] + frame[offset + 16 :])
            images.decode_rows()
            accepted_offsets.append(offset)
    assert accepted_offsets == []


@mark_known_issue("witness.json has no checksum, and only a newer version replaces it")
async def test_witness_with_a_damaged_version_is_replaced(tmp_path):
    path = tmp_path / "witness.json"
    path.write_bytes(msgspec.json.encode((1, Witness(912, "0" * 64, "a" * 32))))  # was 112
    store = WitnessStore(tmp_path, DiskThread())
    for version in (113, 114, 115):
        directive = SimpleNamespace(model=ModelPointer(version, "0" * 64), signature="b" * 32)
        await store.observe_directive(directive)
    assert b"b" * 32 in path.read_bytes()
