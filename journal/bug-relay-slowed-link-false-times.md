# The backlog of a link that nearly stalled got the present time

**Found by** an independent test of the relay's fixes (a model).

**Symptom.** An MJPEG camera's link fell to 12% of the stream's rate for 4.5 s. Then 34 frames, up to 4 s old, were answered under their arrival times.

**Cause.** A [fix for slowed cameras](bug-relay-drops-healthy-frames.md) took the third stall in a row for a lower frame rate, and forgot the backlog.

**Fix.** That rule is gone. The two cases have the same arrival times until the link recovers, and only a new connection ends a backlog for certain.

**Test.** `test_backlog_of_a_link_that_nearly_stalls_keeps_its_capture_times`.

**Cost.** A camera without timestamps that falls to about one frame a second again loses its frames for `--timeout`, and is reconnected once.
That is better than answers with a wrong time.
