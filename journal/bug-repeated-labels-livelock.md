# Pipelined labels that were posted again got 504 indefinitely

**Found by.** An independent test of the durable labels (a model), before their release.

**Symptom.** With stored frames, clients that pipelined labels with frames and repeated them after a 504 got
135,930 such replies for 4,844 accepted labels.

**Cause.** A request that had had its 504 kept its position in the queue. Once the queue was longer than the 10 ms
that a pipelined label may wait, every repeat timed out and lengthened it.

**Fix.** Such requests run only when no other waits. That alone left a backlog of copies, so each distinct body is
now kept once. They are not discarded, since a client of 0.3.0 does not post again.

**Cost.** None measured. While the disk itself takes over 10 ms, pipelined labels still get 504.

**Test.** tests/box/serving/test_label_durability.py::test_timed_out_labels_are_applied_after_those_that_await_a_reply.
