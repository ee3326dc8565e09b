# Boxes that boot together fail their first install

**Found by** the [timelines of 6,000 boxes](where-the-time-goes.md), in which 119 and 134 boxes logged `model_install_failed` at the start.

**Symptom.** Those runs kept no error text, so the cause is inferred from a smaller one. With `mirabel up --tls --boxes 100` on one core, 86 boxes logged that `GET /v1/model`
had timed out on all three replicas, and the last served after 29.9 s. A full link alone did not do it: at 136 and 60 Mbit/s, with a queue of 10 ms, 100 ms or 1 s, no install failed,
and the last box served within 20% of the time that the bytes need.

**Cause.** The first read had the 2 s of any small request, but it also needs a connection, a handshake and the check of a credential, and all boxes queue for those at once.
A timeout discarded the handshake, and began another at the back of the next replica's queue.

**Fix.** The read continues for 10 s, as a queued download does, and the next replica is asked after 2 s as well. The first reply wins, so a dead replica still costs 2 s.
In the same run no install failed, and the last box served after 21.9 s. Each figure is of one run. A quarter of the boxes still log a first report that timed out, and repeat it.
The download of 44 s in the first timeline was not reproduced.

**Test.** `test_first_read_outlasts_a_queue_at_every_replica`.
