# Two databases that differed in one revision waited for a third

**Found by.** The developers of earlier fixes (models).

**Symptom.** With one replica down, a flipped bit in a key's `mod_revision` stopped the other two, and neither
could say which database was wrong.

**Cause.** A record that was newer than its checksum passed for a write by release 0.2.0.

**Fix.** Such a write also raises etcd's count of the key's writes. A newer record is damaged if that count, its
creation revision and its value all match the checksum's. A key that 0.2.0 ever wrote has other counts or no
checksum, so either database could be the right one, and the replicas still wait.

Knowing the damaged one does not resume the rounds. Its replacement needs a quorum of the others, so it
[waits for the dead replica](bug-limits-of-a-minority.md), as after any other damage.

**Cost.** None.

**Test.** `test_slightly_raised_revision_is_detected_without_a_third_replica`.
