# After an agent's restart, the labels of its zero update added weight to a second round

**Found by.** An independent test of the fixes to the box (a model).

**Symptom.** A busy box's trainer was stopped for two rounds, and its agent was then killed. The updates counted 1,166
labels of 952.

**Cause.** Only the agent's memory held the round whose labels it had counted, and the trainer outlives an agent.

**Fix.** The round is in the box's shared memory.

**Cost.** None.

**Test.** The end of `test_box_keeps_its_weight_if_serving_starves_the_trainer`.
