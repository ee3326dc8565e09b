# With many tasks, the gate took 1.75 GB and stalled every replica

**Found by** an independent test of the limits (a model).

**Symptom.** With one task of 4,096 classes and 63 of 64, each replica peaked at 1,750 MB. `/v1/health` took up to 1.55 s, about a heartbeat's timeout, and commits came 3.5 to 8.5 s late.

**Cause.** A batch of the gate had 256 inputs for any model, and each task of an input computes the logits of all tasks.

**Fix.** A batch has about four million logits at most. In one run of that fleet, a replica peaked at 240 MB, `/v1/health` took up to 0.04 s, and the last commit came 2.4 s late.

**Test.** `test_memory_is_bounded_with_many_tasks_and_one_of_many_classes`.
