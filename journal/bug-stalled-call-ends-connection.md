# One stalled gRPC call ended the others on its connection

**Found by.** An independent test of the clients and connectors (a model).

**Symptom.** Behind a proxy that shares connections, a healthy stream ended after 352 of 500 responses.

**Cause.** The oldest incomplete message's time was that of the whole connection. The limit on memory also refused
whole connections.

**Fix.** Both end only the incomplete call. The connection's timeout remains for an incomplete frame.

**Test.** `tests/box/serving/test_grpc_isolation.py`: `test_stalled_call_times_out_alone` and
`test_memory_limit_ends_only_the_incomplete_call`.
