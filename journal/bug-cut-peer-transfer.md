# A cut transfer between replicas restarted from its first byte

**Found by.** The developers of earlier fixes (models).

**Symptom.** A model or the gate's data never crossed a link whose connections broke more often than the transfer
took.

**Cause.** The receiver discarded a partial body.

**Fix.** The receiver keeps it for 60 s. A read names its offset, and the sender of 4 MB or more first asks for the
receiver's. The digest covers the joined content. Release 0.3.0 ignores the offset and lacks the route, and then the
whole file moves. Updates and sums still restart.

**Cost.** That memory, and one round trip for each large file.

**Test.** `test_cut_transfer_continues`.
