# One oversized message ended a gRPC stream

**Found by.** An independent test of the clients and connectors (a model).

**Symptom.** The valid requests behind a message of 9 MiB got no response.

**Cause.** Every error of the framing ended the stream's input.

**Fix.** The message gets an error with its `id`, and its remaining bytes are discarded as they arrive.

**Test.** `tests/box/serving/test_grpc_isolation.py`:
`test_oversized_message_gets_its_own_error_and_the_stream_continues`.
