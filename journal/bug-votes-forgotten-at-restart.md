# After every replica had restarted, nothing contradicted a wrong `trust-disk`

**Found by.** A review of the journal (a model), in the limits of [own-copy.md](own-copy.md).

**Symptom.** In the simulation, a trusted old disk and a lagging peer that had restarted seeded without a confirmed write.

**Cause.** The peers' votes were only in memory.

**Fix.** They are saved in the header page of `metadata.copy` with each write, and within 0.5 s if no write follows.

**Cost.** At most two more appends a second while the store is written, and none when it is idle. A vote of the last 0.5 s before a crash can be forgotten.

**Test.** The planted bug `votes are not saved` in `tests/coordinator/consensus/test_store_simulation.py`, and
`test_memory_of_the_disks_is_saved_with_each_write_and_survives_a_torn_one`.
