# The relay exited for good when a live MP4 stream was interrupted

**Found by** an independent test of the clients (a model), and the comparison with specifications.

**Symptom.** Exit status 2, which the unit does not restart.

**Cause.** Any HTTP source with a duration was a recording, and fragmented MP4 has the duration of its first fragments.

**Fix.** A recording has a size, or a duration and no fragments. A source that was once live stays live. A failed download exits
with 1.

**Test.** `test_only_a_source_with_an_end_plays_once`.

**Cost.** None measured.
