# 4 MiB of tags stopped every replica on etcd 3.4.16

**Found by.** An independent test of the coordinators (a model).

**Symptom.** Every replica waited with `received message larger than max`.

**Cause.** That version's JSON gateway relays at most 4 MiB, and every range was one request.

**Fix.** After that error, a range is read in pages of one revision, with fewer records until they fit. A
fixed page size could not bound the bytes.

**Cost.** On that version, a large read first makes some requests that fail.

**Test.** The first in tests/coordinator/consensus/test_etcd_client.py.
