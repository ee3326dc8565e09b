# A refused frame's label was stored with another frame that had its id

**Found by** an independent test of the clients (a model).

**Symptom.** A camera restarted its counter during an overload. The labels of all 565 frames that got 503 were
`accepted`, with the pixels of the earlier frames.

**Cause.** Only a 200 recorded an id.

**Fix.** A request that gets a 503, a 504, a 500 or an error in decoding leaves its id, its model's name and a checksum
of its input in memory. A label is `ambiguous` unless each such checksum is that of an answered frame, so a retry keeps
its label. The id is found without decoding, in a bounded time. The record has its own bound of a million entries, so
refusals evict no answered id. An answered JSON or image request takes one entry, and one more per task.

**What remains.** Only unique ids prevent these. tests/known_issues/test_unrecorded_refusals.py shows the first two.

- *The id was not read.* A limit on connections, buffers or sizes refuses a request before its body. Two runs whose
  unread bodies differ only in the id leave the same state, and one must accept the label that the other must refuse.
  Reading on is what the limit forbids. Likewise an overloaded box cannot refuse in time if it decompresses or parses
  every body. It searches 2 KiB at each end of JSON over 32 KiB, and of a compressed body's first 32 KiB. A 404 for an
  unknown task is not recorded either.
- *A restart, or a million entries, between the refusal and the label.* For a power cut and for bounded memory, the
  [proofs for answered ids](bug-late-label-reaches-reused-id.md) apply. A clean restart with stored frames could be
  fixed, and was not attempted: refusals in the frames' index would let a flood evict frames, so it needs a new file.
- *The checksums are equal.* They have 32 bits, and cover 256 KiB of a larger input, in 64 evenly spaced blocks.

**Cost.** Up to 22 MB. An entry takes 3 µs. Finding the id and the checksum takes 1 µs for a binary 28x28 frame, 43 µs
for 224x224x3, and 95 to 145 µs for the largest bodies. An answered binary tensor that matches a template pays
neither. A label becomes `ambiguous` if an unanswered request had its id and another encoding of its frame, or an
encoded frame whose only answer preceded a restart. For a compressed body, or JSON over 32 KiB, any change counts.

**Test.** tests/box/serving/test_unanswered_ids.py.
