# A refused frame's label was stored with another frame that had its id

**Found by** an independent test of the clients (a model).

**Symptom.** A camera restarted its counter during an overload. The labels of all 565 frames that got 503 were
`accepted`, with the pixels of the earlier frames.

**Cause.** Only a 200 recorded an id.

**Fix.** A request that gets a 503, a 504, a 500 or an error in decoding leaves its id, its model's name and a checksum
of its input in memory. A label is `ambiguous` unless each such checksum is that of an answered frame, so a retry keeps
its label. The id is found without decoding, in a bounded time. The record has its own bound of a million entries, so
refusals evict no answered id. An answered JSON or image request takes one entry, and one more per task.

With stored frames, a clean stop writes the record to `request_checksums`, and a start loads the entries that were first
saved within `expiry_s`. The hashes are the same SipHash as before, with a key that is the same in every process.

**What remains.** Only unique ids prevent these. tests/known_issues/test_unrecorded_refusals.py shows the first two.

- *The id was not read.* A limit on connections, buffers or sizes refuses a request before its body. Two runs whose
  unread bodies differ only in the id leave the same state, and one must accept the label that the other must refuse.
  Reading on is what the limit forbids. Likewise an overloaded box cannot refuse in time if it decompresses or parses
  every body. It searches 2 KiB at each end of JSON over 32 KiB, and of a compressed body's first 32 KiB. A 404 for an
  unknown task is not recorded either.
- *A crash, or a million entries, between the refusal and the label.* For a power cut and for bounded memory, the
  [proofs for answered ids](bug-late-label-reaches-reused-id.md) apply. A crash loses every refusal since the start;
  periodic writes would narrow that, and were not tried. A clean restart loses the record if the box has no stored frames,
  the file cannot be written or read, the clock is ahead by `expiry_s`, or Python's minor version changes.
  So does a stop on a slow disk, with exit status 0: the supervisor kills the server after 4 s, and the file is written last.
  In an independent test (a model) with fsyncs of 2.5 s, 20 of 20 labels reached the other frame.
- *The checksums are equal.* They have 32 bits, and cover 256 KiB of a larger input, in 64 evenly spaced blocks.

**Cost.** Up to 22 MB. An entry takes 3 µs. Finding the id and the checksum takes 1 µs for a binary 28x28 frame, 43 µs
for 224x224x3, and 95 to 145 µs for the largest bodies. An answered binary tensor that matches a template pays
neither. A label becomes `ambiguous` if an unanswered request had its id and another encoding of its frame, or an
encoded frame whose only answer preceded a restart. For a compressed body, or JSON over 32 KiB, any change counts.

**An open regression.** The file outlives the start that loads it. After a crash it has a refusal, but not the retry that was answered
since, so a JSON frame's label is `ambiguous` (20 of 20 in an independent test by a model). No fix was tried for this, or for the slow disk.
tests/known_issues/test_unrecorded_refusals.py shows both.

A full record is a file of 22 MB, and adds 0.27 s to a stop and 0.24 s to a start. With the fixed key, recording a
request and its answer takes 4.8 µs against 4.6 for 784 bytes, and 3.9 against 4.4 for 3 kB.

**Test.** tests/box/serving/test_unanswered_ids.py and tests/box/storage/test_checksum_file.py.
