"""Damaged input and files that a box takes for intact ones."""

import contextlib

from mirabel.box.encoded_images import EncodedImages
from mirabel.common.errors import InputError
from mirabel.learning.datasets.jpeg import MOTION_JPEG_SEGMENT
from tests.box.serving.test_encoded_images import JPEG, SHAPE
from tests.support.known_issues import mark_known_issue


@mark_known_issue("JPEG has no checksum, and these deletions leave a valid file")
def test_motion_jpeg_frame_that_lacks_16_bytes_is_rejected():
    frame, accepted_offsets = JPEG[:2] + MOTION_JPEG_SEGMENT + JPEG[2:], []
    for offset in range(1000, len(frame) - 100, 10):
        with contextlib.suppress(InputError):
            images = EncodedImages(SHAPE)
            images.add_file(frame[:offset] + frame[offset + 16 :])
            images.decode_rows()
            accepted_offsets.append(offset)
    assert accepted_offsets == []
