# The memory limit could end a whole gRPC connection

**Found by** a failure of `test_memory_limit_ends_only_the_incomplete_call` on busy cores (a model).

**Symptom.** GOAWAY in place of one call's `refused: memory`.

**Cause.** If the connection's time slice had ended before it parsed the call's data, no stream held the bytes.

**Fix.** It parses on until one does.

**Test.** `test_memory_limit_spares_a_connection_whose_time_slice_has_ended`.
