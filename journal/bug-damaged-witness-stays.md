# A box kept a witness with a damaged version

**Found by.** The developers of earlier fixes (models).

**Symptom.** The box never stored another signature, so it could not expose old disks.

**Cause.** Only a higher version replaced the witness.

**Fix.** A box that presents its witness also requests a signature. A replica halts on a valid witness, so a reply
shows that it was invalid, and the box stores the new one. A checksum would not have covered existing files.

**Cost.** None. Replicas of earlier releases answer in the same way.

**Test.** `test_witness_with_a_damaged_version_is_replaced`.
