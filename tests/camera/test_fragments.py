"""The duration of a live container's fragments, from the offsets of its packets."""

import contextlib
import io
import types

import av
import numpy as np
import pytest

from mirabel.camera.packets import PacketReader
from mirabel.camera.timing import FragmentMeter

FRAME_COUNT = 90  # at 10 frames/s


def encode_stream(format_name, video_codec, audio_codec, frame_count, has_durations):
    """Return fragments of `frame_count` frames. With `has_durations`, Matroska has block groups."""
    options = {"movflags": "empty_moov", "frag_duration": str(frame_count * 100_000)}
    if format_name != "mp4":
        options = {
            "cluster_time_limit": str(frame_count * 100 - 1),
            "cluster_size_limit": "9999999",
        }
    content, picture = (
        io.BytesIO(),
        np.random.default_rng(0).integers(64, size=(32, 32, 3), dtype="u1"),
    )
    file = types.SimpleNamespace(write=content.write)
    with av.open(file, "w", format_name, container_options=options) as container:
        video = container.add_stream(video_codec, 20 if has_durations else 10)
        video.cctx.width = video.cctx.height = 32
        video.cctx.gop_size, video.cctx.max_b_frames = FRAME_COUNT, 0
        audio = audio_codec and container.add_stream(audio_codec, 48_000)
        for index in range(FRAME_COUNT + 1):
            frame = av.VideoFrame.from_ndarray(np.roll(picture, index, axis=1))
            frame.pts = index * (1 + has_durations)
            for packet in video.encode(frame if index < FRAME_COUNT else None):
                packet.duration = 1 + has_durations
                container.mux(packet)
            if audio:
                samples = av.AudioFrame.from_ndarray(np.zeros((1, 9600), np.int16))
                samples.rate, samples.pts = 48_000, 4800 * index
                container.mux(audio.encode(samples))
    return content.getvalue()


@pytest.mark.parametrize("frame_count", [1, 20])
@pytest.mark.parametrize(
    ("format_name", "video_codec", "audio_codec", "has_durations"),
    [
        ("mp4", "libx264", None, False),
        ("mp4", "libx264", "aac", False),
        ("matroska", "libx264", "aac", False),
        ("matroska", "libx264", None, True),
        ("webm", "libvpx", None, False),
        ("webm", "libvpx", None, True),
    ],
)
def test_stalls_count_for_the_duration_of_a_fragment(
    format_name, video_codec, audio_codec, has_durations, frame_count
):
    content = encode_stream(format_name, video_codec, audio_codec, frame_count, has_durations)
    container = av.open(types.SimpleNamespace(read=io.BytesIO(content).read), "r")
    reader, meter = (
        PacketReader(container, container.streams.video[0], [], True, 5),
        FragmentMeter(),
    )
    with contextlib.closing(reader):
        for index, received in enumerate(reader.generate_packets()):
            meter.add_packet(10.0 * index, received.timestamp_s, received.header_bytes)
    assert meter.get_duration_s() == pytest.approx(frame_count / 10, abs=0.11)
