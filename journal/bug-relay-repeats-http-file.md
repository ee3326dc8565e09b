# The relay repeated a file at an HTTP URL, unpaced

**Found by** an independent comparison with specifications (a model).

**Symptom.** A raw H.264 file of 25 frames gave 500 requests in 6 s.

**Cause.** It had no duration, and so counted as live.

**Fix.** A known size makes a recording.

**Test.** `test_only_a_source_with_an_end_plays_once`.

**Cost.** None measured.
