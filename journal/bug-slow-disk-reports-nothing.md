# A slow disk reported nothing

**Found by.** A reading of the journal against the code (a model)

**Symptom.** A replica whose every write took 2 s looked healthy.

**Cause.** Only one operation of over 3 s was a fault.

**Fix.** A disk is slow once 8 of its last 15 probes took over 0.5 s. That is a warning, and sets `coordinator_fault`.
It is not the status's `fault`, as first planned: a replica with one takes no uploads, so slow disks on a majority would
have stopped a fleet that works.

**Test.** `tests/coordinator/monitoring/test_slow_disk.py`.
