"""Each frame of a file is intact, with its true index and position, or is dropped."""

import random

import av
import pytest

from mirabel.camera.source import VideoSource
from tests.support.videos import (
    FRAMES_PER_S,
    add_numbered_stream,
    create_numbered_frame,
    read_frame_number,
    write_numbered_video,
)

TS_PACKET_BYTES = 188


@pytest.fixture(autouse=True)
def disable_pacing(monkeypatch):
    monkeypatch.setattr("time.sleep", lambda _: None)
    monkeypatch.setattr("mirabel.camera.source.STALE_AGE_S", 60.0)


def list_intact_indices(path, first_number=0):
    """Assert that each picture has the number and position of its index."""
    indices = []
    for index, frame in enumerate(VideoSource(str(path), 5.0, print).generate_frames()):
        if frame.picture is not None:
            assert read_frame_number(frame.picture) == first_number + index
            assert frame.position_s == pytest.approx(index / FRAMES_PER_S, abs=0.002)
            indices.append(index)
    return indices


def read_packets(path):
    with av.open(path) as container:
        return [(packet.pos, bytes(packet)) for packet in container.demux() if packet.size]


@pytest.mark.parametrize("b_frame_count", [0, 3])
@pytest.mark.parametrize(
    ("codec", "extension"),
    [
        *(("libx264", name) for name in ("avi", "mpg", "asf", "mp4", "mkv", "ts", "flv", "h264")),
        *(("libx265", name) for name in ("mpg", "mp4", "hevc")),
        ("mpeg4", "avi"),
        ("mpeg2video", "vob"),
        ("libvpx-vp9", "webm"),
    ],
)
def test_intact_file_has_every_frame(tmp_path, codec, extension, b_frame_count):
    path = tmp_path / f"clip.{extension}"
    write_numbered_video(path, range(30), codec, b_frame_count=b_frame_count)
    assert list_intact_indices(path) == list(range(30))


def test_position_includes_a_long_gap(tmp_path):
    path = write_numbered_video(tmp_path / "clip.mkv", [0, 1, 2500, 2501])
    frames = list(VideoSource(str(path), 5.0, print).generate_frames())
    assert [frame.position_s for frame in frames] == pytest.approx([0, 0.04, 100, 100.04])


@pytest.mark.parametrize("b_frame_count", [0, 2])
@pytest.mark.parametrize("codec", ["libx264", "libx265", "mpeg4", "mpeg2video"])
def test_lost_transport_packets_drop_frames_until_a_keyframe(tmp_path, codec, b_frame_count):
    path = write_numbered_video(tmp_path / "clip.ts", range(60), codec, b_frame_count=b_frame_count)
    content, packets, generator = path.read_bytes(), read_packets(path), random.Random(0)
    for _ in range(12):
        start = generator.randrange(packets[8][0], packets[25][0], TS_PACKET_BYTES)
        path.write_bytes(content[:start] + content[start + 7 * TS_PACKET_BYTES :])
        indices = list_intact_indices(path)
        assert 30 <= len(indices) < 60 and indices[-1] == 59


@pytest.mark.parametrize("codec", ["libx264", "libx265"])
def test_frames_without_their_reference_are_dropped_and_counted(tmp_path, codec):
    with (
        av.open(write_numbered_video(tmp_path / "clip.mkv", range(30), codec)) as source,
        av.open(path := tmp_path / "lossy.mkv", "w") as target,
    ):
        stream = target.add_stream_from_template(source.streams.video[0])
        for index, packet in enumerate(source.demux()):
            if packet.size and index != 15:
                packet.stream = stream
                target.mux(packet)
    indices = list_intact_indices(path)
    assert set(range(30)) - set(indices) == set(range(15, 20))


def test_frames_before_the_first_keyframe_are_dropped(tmp_path):
    path = write_numbered_video(tmp_path / "clip.m4v", range(20), "mpeg4")
    with av.open(path) as container:
        header = container.streams.video[0].cctx.extradata
    path.write_bytes(header + b"".join(content for _, content in read_packets(path)[4:]))
    assert list_intact_indices(path, first_number=4) == list(range(6, 16))


def test_stream_with_gradual_refresh_recovers_with_no_keyframe(tmp_path):
    path = write_numbered_video(
        tmp_path / "clip.h264", range(60), x264_parameters="intra-refresh=1"
    )
    packets = [content for _, content in read_packets(path)]
    packets[15] = packets[15][:-20]
    path.write_bytes(b"".join(packets))
    assert list_intact_indices(path) == [*range(15), *range(30, 60)]


def test_edit_list_may_hide_the_first_keyframe(tmp_path):
    with (
        av.open(write_numbered_video(tmp_path / "clip.mp4", range(20))) as source,
        av.open(path := tmp_path / "trimmed.mp4", "w") as target,
    ):
        stream = target.add_stream_from_template(source.streams.video[0])
        for packet in source.demux():
            if packet.size:
                packet.pts = packet.dts = packet.pts - 4 * packet.duration
                packet.stream = stream
                target.mux(packet)
    assert list_intact_indices(path, first_number=4) == list(range(16))


def test_file_continues_after_its_video_moves_to_another_pid(tmp_path):
    parts = [
        write_numbered_video(tmp_path / "part.ts", indices, muxer_options=options).read_bytes()
        for indices, options in [(range(150), {}), (range(150, 180), {"mpegts_start_pid": "300"})]
    ]
    (path := tmp_path / "clip.ts").write_bytes(b"".join(parts))
    assert list_intact_indices(path)[-10:] == list(range(170, 180))


def test_segments_may_restart_their_continuity_counters(tmp_path):
    for start in (0, 130):  # the opening reads 5 s ahead
        write_numbered_video(tmp_path / f"{start}.ts", range(start, start + 130))
    segments = "#EXTINF:5.2,\n0.ts\n#EXTINF:5.2,\n130.ts\n"
    path = tmp_path / "video.m3u8"
    path.write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:6\n{segments}#EXT-X-ENDLIST\n")
    assert list_intact_indices(path) == list(range(260))


def test_first_group_of_an_open_gop_stream_is_intact(tmp_path):
    path = write_numbered_video(
        tmp_path / "clip.ts", range(30), b_frame_count=3, x264_parameters="open-gop=1"
    )
    with av.open(path) as container:
        offsets = [packet.pos for packet in container.demux() if packet.is_keyframe]
    path.write_bytes(path.read_bytes()[offsets[1] :])
    frames = VideoSource(str(path), 5.0, print).generate_frames()
    numbers = [read_frame_number(frame.picture) for frame in frames if frame.picture]
    assert numbers == list(range(10, 30))


@pytest.mark.parametrize("b_frame_count", [1, 3, 5])
def test_loss_in_an_open_gop_stream_gives_no_damaged_picture(tmp_path, b_frame_count):
    path = write_numbered_video(
        tmp_path / "clip.ts", range(60), b_frame_count=b_frame_count, x264_parameters="open-gop=1"
    )
    content, packets, generator = path.read_bytes(), read_packets(path), random.Random(0)
    for _ in range(12):
        start = generator.randrange(packets[8][0], packets[25][0], TS_PACKET_BYTES)
        path.write_bytes(content[:start] + content[start + 7 * TS_PACKET_BYTES :])
        assert list_intact_indices(path)[-20:] == list(range(40, 60))


def test_h265_damage_is_dropped_if_pictures_have_a_checksum(tmp_path):
    with av.open(path := tmp_path / "clip.hevc", "w") as container:
        stream = add_numbered_stream(container, "libx265")
        stream.cctx.options["x265-params"] += ":hash=1"
        for index in range(12):
            container.mux(stream.encode(create_numbered_frame(index)))
        container.mux(stream.encode())
    assert list_intact_indices(path) == list(range(12))
    keyframe, *others = (content for _, content in read_packets(path))
    for start in range(len(keyframe) - 1000, len(keyframe) - 100, 100):
        path.write_bytes(keyframe[:start] + keyframe[start + 50 :] + b"".join(others))
        assert list_intact_indices(path) == [10, 11]
