# A returning replica reported old late requests as new

**Found by.** A reading of the journal against the code (a model)

**Symptom.** After an outage of an hour, one replica listed boxes as `late` and fired `MirabelFleetLate`.

**Cause.** It compared a box's counter with its own old report, if the new one came before a peer's table.

**Fix.** After over 5 minutes of the replica's own absence, by a restart, a pause or a partition, the late requests of a
report that covers over 5 minutes are not counted. The peers have counted them. Labels and the other counters still
count, and so do the late requests of a box that was away itself. If every replica was away, only the box's `late_count`
has them, since no report dates them.

**Test.** The three tests of late requests in `tests/coordinator/monitoring/test_restarts.py`.
