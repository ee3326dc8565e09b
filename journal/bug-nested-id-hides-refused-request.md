# A nested "id" key hid the id of a refused request

**Found by** an independent test of the fixes to stored frames and ids (a model).

**Symptom.** With reused ids and `{"camera": {"id": "front"}}` in the parameters, the labels of 255 refused frames
were stored with earlier frames.

**Cause.** The search of a compressed or large body took the first "id" at any depth.

**Fix.** It counts the braces outside strings, from the start or to the end, and takes only the outermost object's
field.

**Test.** `test_only_the_outermost_id_identifies_a_large_request` and
`test_refusal_of_a_compressed_body_allows_only_a_retry`.
