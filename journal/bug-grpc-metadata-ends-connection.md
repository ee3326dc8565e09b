# One call's oversized metadata ended a whole gRPC connection

**Found by** the developers of that code (a model), who listed it as a known issue.

**Symptom.** Metadata over `header_bytes_max` ended every call of the connection.

**Cause.** The limit was the HPACK decoder's, whose error leaves the connection's table out of step.

**Fix.** The call gets `RESOURCE_EXHAUSTED`. Decoding a large block in Python would block the loop, so only the fields that change the table are decoded, and one that is too long for the table is replaced by a short one that empties it too.

**Tests.** `test_metadata_over_header_bytes_max_ends_only_its_call`, `test_oversized_header_blocks_keep_the_table_of_the_other_streams`.
