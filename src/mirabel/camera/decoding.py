"""Decode packets, and decide which pictures are intact and how many frames are missing.

A picture is intact if no packet from its keyframe's to its own, in decoding order, was damaged or
lost. FFmpeg's decoders conceal damage, and flag only some of it on the picture.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass

import av
from av.codec.context import Flags
from av.video.frame import PictureType

from mirabel.camera.packets import LogRecords
from mirabel.camera.timing import Timeline

_DEFAULT_FRAMES_PER_S = 25
# Damage can add pictures, so the last dropped frames await the next intact one's timestamp.
_DEFERRED_COUNT_MAX = 16
# Not every error: many cameras' metadata causes one at each intact frame.
_DAMAGE_PATTERN = re.compile(
    "concealing |error while decoding MB|Skipping invalid undecodable NALU|Error parsing NAL unit"
    "|The cu_qp_delta |CABAC_MAX_BIN|Error constructing the frame RPS|First slice in a frame"
    "|.*mismatching checksum"
)
_MISSING_REFERENCE_PATTERN = re.compile("Frame num gap|Could not find ref with POC")


@dataclass(frozen=True)
class DecodedFrame:
    picture: av.VideoFrame | None  # None if it is damaged or lost
    position_s: float
    is_discontinuous: bool = False  # the timestamps have restarted
    display_matrix: bytes | None = None
    delay_count: int = 0  # the packets that followed its own before it could be shown


class FrameDecoder:
    def __init__(self, stream: av.VideoStream, timeline: Timeline, records: LogRecords) -> None:
        """`records` receives FFmpeg's log, down to its debug level."""
        self.picture_count = 0  # including damaged ones
        self._context, self._time_base = stream.cctx, stream.time_base
        self._context.flags |= Flags.output_corrupt
        if self._context.name == "mjpeg":  # it would return a truncated frame as an intact one
            self._context.options = {"err_detect": "explode"}
        elif self._context.name == "hevc":  # only a picture's MD5, if it has one, shows all damage
            self._context.options = {"err_detect": "crccheck"}
        self._timeline = timeline
        self._records = records
        # Each index is a packet's, in decoding order.
        self._index = -1
        self._keyframe_index = self._refresh_index = -1
        self._damaged_indices = {-1}  # nothing is intact before the first keyframe
        self._lost_indices: set[int] = set()  # the damaged ones that may hide other packets
        self._pending_indices: set[int] = set()  # of packets that have given no picture yet
        self._loss_index: int | None = None  # of the last loss that no keyframe has followed
        self._dropped_count = 0  # of frames that were not yielded yet
        self._display_matrix: bytes | None = None
        self._follows_keyframe = False  # one with no display matrix

    def decode_packet(
        self, packet: "av.Packet[av.VideoStream]", has_loss: bool
    ) -> Iterator[DecodedFrame]:
        """Yield frames in display order: one for each frame of the source."""
        self._index += 1
        # A picture inherits its packet's duration. PyAV's `opaque` would do, but its finalizer
        # discards any exception that is being raised.
        packet.duration = 2 * (self._index + 1) + packet.is_keyframe
        if not packet.is_discard:
            self._pending_indices.add(self._index)
        elif packet.is_keyframe:  # an edit list hides its picture
            self._keyframe_index = self._index
        if has_loss:
            self._add_loss(self._index)
        yield from self._decode(packet)

    def flush(self) -> Iterator[DecodedFrame]:
        yield from self._decode(None)
        if self._has_damage(self._index):
            yield from self.drop_remaining_frames()
        yield from self._drop_frames(self._dropped_count)

    def drop_remaining_frames(self) -> Iterator[DecodedFrame]:
        self._dropped_count += len(self._pending_indices)
        self._pending_indices.clear()
        yield from self._drop_frames(self._dropped_count)

    def _add_loss(self, index: int) -> None:
        self._damaged_indices.add(index)
        self._lost_indices.add(index)
        self._loss_index = max(index, self._loss_index or 0)

    def _has_damage(self, index: int) -> bool:
        start = self._keyframe_index
        return index < start or any(start <= other <= index for other in self._damaged_indices)

    def _decode(self, packet: "av.Packet[av.VideoStream] | None") -> Iterator[DecodedFrame]:
        self._records.clear()
        try:
            pictures = self._context.decode(packet)
        except av.FFmpegError:
            pictures = []
            self._damaged_indices.add(self._index)
        for _, _, text in self._records:
            if _DAMAGE_PATTERN.match(text):
                self._damaged_indices.add(self._index)
            elif _MISSING_REFERENCE_PATTERN.match(text):
                self._add_loss(self._index - 1)
        for picture in pictures:
            yield from self._check_picture(picture)

    def _check_picture(self, picture: av.VideoFrame) -> Iterator[DecodedFrame]:
        self.picture_count += 1
        count, is_key_packet = divmod(picture.duration, 2)
        index = count - 1 if count else self._index
        self._pending_indices.discard(index)
        if picture.is_corrupt or picture.decode_error_flags:
            self._damaged_indices.add(index)
        if picture.key_frame or (is_key_packet and picture.pict_type == PictureType.NONE):
            self._start_group(index, index)
            # In an open GOP, pictures that are decoded after the keyframe but shown before it
            # refer to the previous group. No later picture refers to them.
            self._damaged_indices &= {index, *self._pending_indices, *self._lost_indices}
        elif is_key_packet and self._context.name == "h264":
            # A gradual refresh begins here, so the previous one is complete.
            self._start_group(max(self._refresh_index, self._keyframe_index), index)
            self._refresh_index = index
        self._update_display_matrix(picture)
        if self._has_damage(index):
            if index >= self._keyframe_index:  # the rest of the group may come in any order
                self._damaged_indices.add(self._keyframe_index)
            self._dropped_count += 1
            yield from self._drop_frames(self._dropped_count - _DEFERRED_COUNT_MAX)
            return
        timestamp = picture.best_effort_timestamp
        if self._loss_index is not None and picture.pts is not None:
            timestamp = picture.pts  # FFmpeg distrusts it once a loss has reordered pictures
        timestamp_s = None if timestamp is None else float(timestamp * self._time_base)
        if self._loss_index is not None:
            self._dropped_count = self._timeline.count_missing_frames(
                timestamp_s, self._dropped_count
            )
            if self._loss_index < self._keyframe_index:
                self._loss_index = None
        yield from self._drop_frames(self._dropped_count)
        is_discontinuous = self._timeline.add_frame(timestamp_s, self._get_interval_s())
        position_s, delay_count = self._timeline.position_s, self._index - index
        yield DecodedFrame(picture, position_s, is_discontinuous, self._display_matrix, delay_count)

    def _update_display_matrix(self, picture: av.VideoFrame) -> None:
        """An orientation in the bitstream lasts until a keyframe, but only one picture has it."""
        # FFmpeg's own H.264 filter writes it after the keyframe, so the next picture has it.
        has_expired = self._follows_keyframe if self._context.name == "h264" else picture.key_frame
        matrix = picture.side_data.get("DISPLAYMATRIX")
        if matrix or has_expired:
            self._display_matrix = bytes(matrix) if matrix else None
        self._follows_keyframe = picture.key_frame and not matrix

    def _start_group(self, keyframe_index: int, index: int) -> None:
        """Count the frames before packet `index` that damage has left with no picture."""
        missing_indices = {other for other in self._pending_indices if other < index}
        self._pending_indices -= missing_indices
        if self._has_damage(index):  # without damage, such packets are second fields
            self._dropped_count += len(missing_indices)
        self._keyframe_index = keyframe_index
        self._damaged_indices = {i for i in self._damaged_indices if i >= keyframe_index}
        self._lost_indices &= self._damaged_indices

    def _drop_frames(self, count: int) -> Iterator[DecodedFrame]:
        for _ in range(count):
            self._dropped_count -= 1
            self._timeline.add_frame(None, self._get_interval_s())
            yield DecodedFrame(None, self._timeline.position_s)

    def _get_interval_s(self) -> float:
        return float(1 / (self._context.framerate or _DEFAULT_FRAMES_PER_S))
