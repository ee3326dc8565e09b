# In a surge, the calls of one gRPC connection waited unread

**Found by** the independent check of a box's request history (a model).

**Symptom.** With a surge on the same connection, 192 to 442 of 600 frames of priority 1 were answered, against 595 over HTTP. Beside an HTTP surge, calls were refused up to 1.3 s late.

**Cause.** A connection got one read of 152 KiB for each poll, however many requests it held. Its unread megabytes did not count as a backlog, so batches were not postponed for them. Deferred work also got only half of a time slice when nothing else wanted the rest.

**Fix.** A read that leaves input behind defers the next one. Deferred work is a backlog, runs between the events for up to half of a slice, and gets whatever the events leave. A pipeline with over 512 unsent replies still waits for a poll: reading it faster only ran into the limit of 8,192.

With it, 592 of 600 were answered.

**Test.** `test_requests_of_a_shared_connection_go_before_later_ones_of_others`.
