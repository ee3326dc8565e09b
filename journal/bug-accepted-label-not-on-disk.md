# An accepted label was lost by a crash or a power cut

**Found by.** The project's own documentation, which admitted it.

**Symptom.** A label that got `accepted` was lost by a crash within 12.5 s, or a power cut within about 30 s more.

**Cause.** The server replied once the label was in shared memory. The agent appended it later, with no fsync.

**Fix.** A thread of the server appends and fsyncs the label before the reply. Labels that arrive during one fsync
share the next. A failed append is undone and gives `dropped`. A slow one gives 504, which claims nothing, and the
repeat waits for the same write. The trainer reads only up to the last confirmed record, since a later one may be
undone. With stored frames, a crash can come between the append and the frame's mark, so records now carry a hash of
each label's id, task and frame, and the server reads those at its start.

Replies leave a connection in order, so a waiting label would delay the answers behind it, and with them a swap. It
gets its 504 after 10 ms if a complete reply waits behind it, and at once at a swap.

Rejected on paper: leaving the append in the agent, whose death would make outcomes unknown; and pausing the
connection as other jobs do, which delays the admission of the requests behind the label. A first version also moved
late labels to the next round in the trainer's process, which `TrainerCore` already does.

That version dated labels by their append, which is before the agent sees them. The labels that raised an alarm were
then older than its onset, so trials ignored them, and a test of switching failed now and then. The agent now publishes
the time and the log position of each flush, and the trainer reads and dates labels by those.

**Cost.** Label records have format 3, which 0.3.0 skips. Clients must post again after a 504.

One box with the reference model at 250 requests/s, on three cores and a virtual disk whose fsync takes 0.3 ms;
three alternating runs of 10 s. No request was late or refused in either version.

| | Every label alone: before | After | A fifth, in bodies of 25: before | After |
| --- | --- | --- | --- | --- |
| Label request, median, ms | 0.6-0.7 | 2.1-2.2 | 1.6-1.8 | 4.4-4.6 |
| Label request, slowest, ms | 4-6 | 9-69 | 3-5 | 8-255 |
| Inference, 99th percentile, ms | 2.0-2.7 | 2.6-2.9 | 2.1-2.5 | 2.4-2.9 |
| Bytes written per label | 825 | 5,590 | 835-917 | 1,032-1,073 |
| CPU of server and agent, s | 3.1-3.6 | 6.1-6.4 | 2.5-2.7 | 2.7-2.8 |

**Test.** tests/box/serving/test_label_durability.py.
