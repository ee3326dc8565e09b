# With several workers, an overload of a high priority left no time for learning

**Found by** an independent test of admission (a model), in virtual time.

**Symptom.** A box with a drift, whose priority-1 task offered 1.3 times its capacity, never left a core to the trainer. With the default priority, or with one worker, it did.

**Cause.** A worker was withheld only if the queue kept a reserve for every priority above the default. The overloading priority was its own reserve, which never fits.

**Fix.** The reserve covers only the priorities above the one that overloads. One of two cores is then free for 24% of a drift's first 20 s, as with the default priority, and 9 points more are refused.

**Test.** `test_overload_of_the_highest_priority_gives_the_trainer_its_allowance`.
