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

**Open.** Timestamps that run slow cannot be told from a slow link. At 4% slow the relay sent 182 frames against 251 in 0.5.0, and at 60% slow 45 against 245.
Forgiving that lag would bring back the wrong times. B-frames hold back more frames than `AgeLimit` allows for.
It also takes stalls for fragments if they are longer than the time between them: on a link that was down for 3 s in every 4, MP4 frames
were sent up to 3.2 s old, with their true times.
