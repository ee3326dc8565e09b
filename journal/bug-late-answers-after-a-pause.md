# After a pause, old gRPC and pipelined frames got 200

**Found by** the independent check of a box's request history (a model).

**Symptom.** After a SIGSTOP of 0.6 s, a box answered frames that were 611 ms old, and did not count them as late: 8 of 60 pauses at random times.

**Cause.** The kernel stamps only the newest bytes of a read. Earlier requests are dated by the last time at which the socket was known to be empty, and that time was taken too late in three places:
- The clock was read after the poll, so a pause between the two moved it past the pause.
- The same held for the time of a connection's last read.
- A backlog of several reads took the timestamp of the previous read. The kernel merges waiting segments and keeps the newest timestamp, so that can be later than the arrival of bytes that are still unread.

**Fix.** Both times are taken before the system call. A backlog of several reads is dated by its size at earlier reads (`UnreadInput`).

A cgroup's freezer sends no SIGCONT, so a long poll that it paused seemed to have blocked. It does interrupt `epoll_wait`, which Python retries silently, so long polls now call the C function. With a buffer for 1,024 events that cost a dense host 2 us an answer, so boxes with a target at first did it only after a pipeline, and misdated their very first one. Every box now does it, with a buffer for 16. That still costs about 1% of a server's CPU time: 0, 0.9 and 2.6% in three runs of 20 boxes beside the old poll. A preallocated buffer saved nothing.

Dating a first pipeline from the poll's start would cost nothing, but would refuse it, and count it as late, with no pause at all. If the poll had already collected an event, that request's timestamp shows the pause (`record_arrival`).

**Tests.** `tests/box/serving/test_pauses.py` pauses before every line of a loop iteration. See also its `test_first_pipeline_of_a_box_with_a_target_is_dated_from_before_a_freeze`.
