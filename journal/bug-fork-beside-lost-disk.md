# A fork of etcd beside a lost disk could lose confirmed writes

**Found by.** A review of the fault model (a model), which listed it as a case that no replica can tell apart.

**Symptom.** In the simulation, etcd gave one replica a longer branch that nobody confirmed. The other two confirmed a shorter one, and one of them lost its disk. The seed took the longer.

**Cause.** With that disk gone, no branch had a majority, and the tie went to the length.

**Fix.** The peers now [remember each vote](disk-incarnations.md), so the vote also keeps its digest. A lost disk counts for every branch that its latest vote does not exclude.
The base must have everything that may then have had a majority. If no copy does, the replicas wait for a restore instead of guessing.

**Cost.** 18 bytes for each replica in each message. That wait is new; it needs a fork, a lost disk, and no remembered vote from after the fork.

**Test.** In `tests/coordinator/consensus/test_store_simulation.py`: the planted bug `lost disk counts for no branch`, and `test_fork_beside_a_lost_disk_whose_votes_nobody_remembers_waits_for_a_restore`.
