# A pause made an intact member look hung

**Found by.** An independent test of the fixes to the replicas (a model).

**Symptom.** A replica behind a cut link was paused for 32 s while it ran a copy of its files. It then discarded its
intact log and its vote.

**Cause.** The 30 s after which the copy counts as hung were read from the clock, which also runs during a pause or
a stall of the disk.

**Fix.** The replica counts 30 separate seconds, each followed by a synced write beside the copy, and repeats the
read until then.

**Cost.** One fsync a second while a copy runs.

**Test.** `test_pause_during_the_run_of_a_copy_is_no_hang`.
