# A signature from a restore drill of 0.2.0 halted the original fleet

**Found by.** The developers of earlier fixes (models).

**Symptom.** Every replica stopped with `the disks are old`.

**Cause.** Release 0.2.0 did not name the restore in what it signed.

**Fix.** A fleet that was never restored ignores versions from 10^9, which only a restore's default numbering
reaches. Two cases remain: a drill with a low `--first-version`, and an original that was itself restored. There the
same bytes may be real evidence of old disks, so the fleet halts.

**Cost.** None.

**Test.** `test_signature_from_a_restore_drill_of_release_0_2_0_halts_nothing`.
