# A cut transfer between replicas restarted from its first byte

**Found by.** The developers of earlier fixes (models).

**Symptom.** A model or the gate's data never crossed a link whose connections broke more often than the transfer
took.

**Cause.** The receiver discarded a partial body.

**Fix.** The receiver keeps it for 60 s. A read names its offset, and the sender of 4 MB or more first asks for the
receiver's. The digest covers the joined content. Release 0.3.0 ignores the offset and lacks the route, and then the
whole file moves.

A sum has no digest in advance, and may be rounded differently when it is computed again. So a read names the digest of
the part that it has, and gets the rest only if that matches. It is repeated at once for as long as it advances. An update
of 512 kB or more takes the resumable route from its second attempt on. A store of that size is also repeated at once
while it advances, since an independent test (a model) found that the default model of 2 MB still never crossed.

**Cost.** That memory, at most 256 MB or one file, and one round trip for each large file. A repeated update bypasses
the workers.

**Test.** `tests/coordinator/transport/test_cut_transfers.py`.
