# A replica's catch-up took its peers to 4 GiB

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** When a replica fetched 740 MiB of gate data, its peers' peak memory rose from 1,600 MiB to 3,864 and 3,065 MiB.

**Cause.** Each reply held the blob three times: as read, joined to its header, and in the transport's buffer.

**Fix.** A reply of over 16 MiB is written in chunks. The peers' peaks then stayed at 1,600 MiB, and the fetching replica's was 2,360 MiB.

**Test.** `test_replica_holds_one_copy_of_a_blob_that_a_peer_reads`.
