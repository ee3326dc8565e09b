# A machine that was replaced while it had no network forked the fleet

**Found by.** An independent test of the replicated store (a model).

**Symptom.** A new machine took a replica's name while the old one ran without a network. In a later partition the old machine seeded a generation
with one peer, and both sides committed version 16, with different models (4 runs of 5).

**Cause.** A vote and a promise named only the replica's id. The old machine was recovered by its own account, and a seed counted it.

**Fix.** Each recovery of a disk takes an [incarnation](../src/mirabel/coordinator/consensus/README.md#incarnations), which a majority of the others saves first.
[disk-incarnations.md](disk-incarnations.md) has the options.

**Cost.** Each message between the stores has about 120 bytes more for each replica, and a join takes one more round of votes.

**Test.** In `tests/coordinator/consensus/test_store_simulation.py`: the two tests of replaced machines, and the planted bugs `superseded disk takes part`,
`incarnation is not announced` and `incarnations are not saved`.
