# Three disk faults in turn lost 512 of 802 manifests

**Found by.** An independent test of the replicated store (a model).

**Symptom.** One replica returned with damaged files, then the second and the third with empty disks. The fleet reported health before each fault.

**Cause.** A replica listed its histories without reading them. One that recovered skipped every file that a majority listed, so it counted the damaged ones.
A running replica also never read a file again unless somebody asked for it.

**Fix.** Recovery copies everything that the replica lacks, and so counts no listing. That also covers peers of 0.5.0, and damage after a peer's start, which a flag
for unverified files would not. A replica that starts beside a ready majority reads every history before it is ready. After a power cut, where rounds wait
for it, it reads 32 MB first and the rest afterwards, with a warning. It then reads every file from the device in turn.

**Cost.** An emptied replica is ready only once it has every file, and a restarted one once it has read its histories. A running one reads at most one file, and on average 256 kB, a second.

**Test.** The planted bug `recovery_counts_unverified_copies` in `tests/coordinator/protocol/test_simulation.py`, the last two tests of
`tests/coordinator/protocol/test_recovery.py`, and `tests/coordinator/storage/test_blobs.py`.
