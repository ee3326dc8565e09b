# A commit counted a replaced credential's update

**Found by:** An independent test of access control (a model).

**How it showed:** With slow links between the replicas, a round counted a box 3 s after `enroll`
had replaced its credential.

**Cause:** Only `revoke` wrote the key that fails a close in progress.

**Fix:** `enroll` advances that fence before it returns. A write in each enrollment's transaction
would let a bulk `enroll` starve every close, so concurrent ones share a write, at most one in 0.1
s. A close whose updates are all still valid repeats only its swap.

**Cost:** A bulk `enroll` waits up to 0.1 s for each group of 16 boxes.

**Test:**
`tests/coordinator/api/test_replaced_credentials.py::test_enrollment_during_a_close_removes_only_its_own_update`
