# With one cut link, two replicas preempted each other's seeds

**Found by.** An independent test of the replicated store (a model).

**Symptom.** Two replicas had no route to each other, and the third's etcd member died. With round trips of 45 ms, no round was decided for 40 s, in one attempt of four.

**Cause.** Each proposer saw one running member of the newest generation, took that for no majority, and seeded at once. The third replica promised each time, which stopped its starting member.

**Fix.** A replica whose member of a new seed is starting refuses a promise for up to the stall timeout, and says so in its status. A random delay would only have made the collision rarer.

**Cost.** If a member of a seed dies before the seed works, the next seed starts up to 5 s later.

**Test.** The planted bug `seed preempts a starting seed` in `tests/coordinator/consensus/test_store_simulation.py`.
