# The backlog of a link that nearly stalled got the present time

**Found by** an independent test of the relay's fixes (a model).

**Symptom.** An MJPEG camera's link fell to 12% of the stream's rate for 4.5 s. Then 34 frames, up to 4 s old, were answered under their arrival times.

**Cause.** A [fix for slowed cameras](bug-relay-drops-healthy-frames.md) took the third stall in a row for a lower frame rate, and forgot the backlog.

**Fix.** That rule is gone. The two cases have the same arrival times until the link recovers, and only a new connection ends a backlog for certain.

**Test.** `test_backlog_of_a_link_that_nearly_stalls_keeps_its_capture_times`.

**Cost.** A camera without timestamps that falls to about one frame a second again loses its frames for `--timeout`, and is reconnected once.
That is better than answers with a wrong time.

**Why both stay open.** Without timestamps the relay has only bytes and their arrival times. A camera of 10 frames a second, behind a link that passes one frame each second, gives the
same bytes at the same times as a camera that has fallen to one. Likewise a link at 60% of the rate equals a camera that paces 6 frames a second. One must be dropped and the other answered, so no rule is right for both.
The link of `test_backlog_of_a_link_that_nearly_stalls_keeps_its_capture_times` is such a case, so that test and the expected failure of a lower frame rate cannot both pass.
A real MJPEG camera that fell from 10 frames a second to one had 102 lines for 113 frames, against 122 for 123 in 0.5.0.
A saturated link could often be guessed from the arrival of single bytes, but that gives no capture time, and would drop every frame of a camera that skips frames to fit its link.

Reconnecting after 1.5 s of stale frames, in place of `--timeout`, was tried on real relays. The slowed camera then lacked 7 lines, not 10, and was still reconnected. A link that dipped to 5% for 4.5 s
cost 166 frames, not 103, and a reconnection. It was not adopted.
