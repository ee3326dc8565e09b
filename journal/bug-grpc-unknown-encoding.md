# An unsupported gRPC encoding got the wrong status

**Found by.** An independent comparison with specifications (a model).

**Symptom.** zstd got `INVALID_ARGUMENT`.

**Cause.** `grpc-encoding` was ignored.

**Fix.** It gets `UNIMPLEMENTED`, with `grpc-accept-encoding`.

**Test.** `tests/box/serving/test_grpc_isolation.py`: `test_unknown_encoding_is_unimplemented`.
