# A stream of labels keeps the agent from its rounds

**Found by.** An independent test of the fixes of labels (a model).

**Symptom.** A box with one core was sent 600 labelled frames of 224 pixels a second, for 30 s. Its agent heard of no round for
32 s, in 0.5.0 too. At 250 a second the longest gap was 8 s, and on crowded cores 18 s.

**Cause.** A flush observes labels until the server's ring is empty, on the agent's event loop, and the server keeps filling it.

**Open.** Ending each flush with the labels that were there at its start did not help: the gap was 33.5 s, and the change was
undone. A flush needs a bound in time. But it also releases its labels to the trainer, which must not get a late label before the
agent has judged it, so the ring would have to carry each label's position.

**Test.** `test_agent_runs_other_tasks_while_it_observes_many_labels`, which is expected to fail
