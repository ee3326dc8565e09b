# A camera that confirms TCP with a UDP transport never played

**Found by** an independent pilot deployment (a model).

**Symptom.** `Invalid data found when processing input`, at every reconnection.

**Cause.** FFmpeg falls back to UDP only after status 461.

**Fix.** The relay also tries UDP after an invalid reply.

**Test.** `test_rtsp_falls_back_to_udp`.

**Cost.** One more connection for such a camera.
