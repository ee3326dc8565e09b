# A damaged model file passed into later versions

**Found by** an independent test of installs (a model).

**Symptom.** A bit of a box's model file flipped, with no change of its mtime. Two versions with the same model followed. After a boot without coverage,
the box had no model. Before [hard links](cheaper-agent.md), the first of those versions repaired the file.

**Cause.** An unchanged model was linked without a read if its inode, size and mtime were the same, and it had been verified within ten minutes.
A failing disk changes none of those, and the server and the trainer no longer read an unchanged model either.

**Fix.** The agent hashes the file before each link. That takes about 0.5 ms for each MB: `benchmarks/box/installs.py` gives 4.9 ms for an unchanged model of 2 MB,
against 4.7 ms in the run before, and 15 ms for one of 23 MB, whose changed versions take 118 ms. Each figure is of one run.

**Test.** `test_damaged_file_does_not_reach_the_next_version`.
