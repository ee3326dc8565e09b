# `backup` never succeeded if a file took over 3 s to read

**Found by** an independent test of the operator's tools (a model).

**How it showed.** With reads of 3.6 s on the replica's disk, or a link that stalled for 4 s in every 12, `backup` failed with "timed out".

**Cause.** Every attempt of a read had the same timeout of 3 s, which exists so that a hung replica costs little.

**Fix.** Each further attempt doubles it, up to the command's own timeout of 15 s. A test of that fix (a model) found that a
timeout while connecting ended the command at once, so that is now retried too.

**Cost.** A read from a fleet whose replicas all hang fails about 3 s later, and a command to one that drops all packets after about 20 s, not 3. A failed download still restarts from its first byte.

**Test.** `tests/cluster/test_slow_downloads.py`.
