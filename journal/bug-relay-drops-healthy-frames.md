# The relay dropped healthy frames as stale

**Found by** an independent test of the relay's fixes (a model).

**Symptom.** Live MP4 with fragments of 2 s gave 58 lines, where 0.5.0 gave 225. A camera that fell from 10 frames a second to one lost
every frame for 5 s and was reconnected, over RTSP, MPEG-TS and MJPEG.

**Cause.** The fix of [stale frames](bug-relay-stale-frames.md) took every delay for a backlog. But a fragment arrives only after its last frame,
and FFmpeg returns a frame only once the next has begun. Without timestamps, each long interval looked like another stall.

**Fix.** `AgeLimit` allows for a recurring gap between fragments, and for a longer frame interval. The fix for sources without timestamps
[was undone](bug-relay-slowed-link-false-times.md). The same MP4 source now gives 228 lines against 235, each with its capture time, which 0.5.0 put 2 s late.

**Tests.** `test_only_a_stall_makes_frames_of_long_fragments_stale` and
`test_frames_that_await_their_successors_are_fresh_after_the_frame_rate_falls`.

**Cost.** Such frames can be over 0.5 s old, as their `time` shows. A connection's first two fragments still lose their older frames.

## Four more cases

- **Slow timestamps** looked like a slow link. But on a saturated link arrivals follow the bytes, so a keyframe delays the next frames, and on an idle one they follow the timestamps.
  `DriftEstimator` fits both lines, and forgives the measured rate if the second fits four times better. It never raises that rate, so a link that slows later still shows.
  A first version added each packet's size to its offset, and took a slow link with constant-rate MPEG-TS for a slow clock: times were 1.3 s late.
- **B-frames** hold back more frames than the three that `AgeLimit` allowed for. The decoder now reports how many, and a reconnection waits until a new frame rate could have shown.
- **Open GOPs:** a picture that is decoded after the keyframe and shown before it marked the whole group as damaged. No later picture refers to it, so only a loss there counts now.
- **A flapping link's** stalls counted as fragments. A gap now counts for no more than the recent fragments' timestamps span, and for nothing once a fragment's packets have arrived steadily.
  FFmpeg reports no boundaries, but the packets' offsets show each fragment's header. A first version took the shortest regular gaps for the fragments. An independent test (a model) found that
  it dropped half of the frames for good once a camera's keyframe interval grew from 1 to 3 s (75 of 150 sent, now 150).

Real `mirabel camera` processes with numbered H.264 frames, for 40 s, one run each:

| Source | Before | Now |
| --- | --- | --- |
| RTSP, 4% slow: lines of 1,014, reconnections | 672, 2 | 960, 0 |
| MPEG-TS, 60% slow: lines of 400, reconnections | 36, 3 | 383, 0 |
| RTSP with three B-frames, 10 to 1 frame/s: lines of 137, reconnections, latest `time` | 82, 1, +6.0 s | 99, 0, +0.65 s |
| MP4 and Matroska by frame, down for 3 s in 4: the oldest frame sent | 3.0 s | 0.54 s |
| MP4 in fragments of 1 s, on that link | 3.3 s | 1.5 s, also if it flaps from the start |

**Tests.** tests/camera/test_timing.py, from `test_camera_with_b_frames_may_lower_its_frame_rate` on, tests/camera/test_fragments.py, and `test_first_group_of_an_open_gop_stream_is_intact`.

**Open.** If all frames have one size, a slow clock and a slow link give the same bytes at the same times, and a wrong `time` is worse than a dropped frame.

Conversely, a queue that grows at an even rate from a connection's start passes for a slow clock, if it is not the stream's own bytes that fill it. Behind a transcoder that forwarded 23 of 25 frames a second,
`time` was 3.0 s late after 36 s (3.1 s in 0.5.0). Without `DriftEstimator` the relay dropped over half of the frames, and the others had true times only if a new connection emptied the queue: behind
an RTSP server they were 2.4 s late. Such a transcoder sends the same bytes at the same times as a camera with slow timestamps, so no rule is right for both.
