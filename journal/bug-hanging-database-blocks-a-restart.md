# After all replicas restart, one database that hangs etcd can block the fleet (open)

**Found by** an independent test of the replicas (a model).

**Symptom.** Three replicas with no second record were killed under load, and one bit was flipped in the database beside the longest log.
No majority was ready in 240 s (2 of 2 runs, and one of 0.3.0). Beside the shortest log, it took 3 s. No status names the damage.
An unconfirmed `backup` succeeded, and no loss of data was shown.

**Cause.** By the code, only one lagging member may run while the damaged replica reports the longest log. That replica takes a hang
for a defect only once its peers have a quorum.

**Fix.** None was tried. After repeated timeouts of its check, it could record the defect if an empty member runs.

**Test.** `test_files_that_hang_etcd_are_a_defect_without_a_quorum` is expected to fail. It mocks etcd, and shows only that no defect is recorded.
