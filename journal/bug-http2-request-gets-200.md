# A label post over HTTP/2 got status 200 and stored nothing

**Found by.** An independent comparison with specifications (a model).

**Symptom.** With `grpc = true`, any HTTP/2 request got status 200, including `POST /v1/labels` and the readiness of
an unknown model.

**Cause.** The session read only `:path`, and gRPC carries its errors in `grpc-status`, which other clients ignore.

**Fix.** Another content type gets 415, and another method 405. A call of a known gRPC method with no content type
is still accepted.

**Test.** `tests/box/serving/test_grpc_isolation.py`: `test_request_that_is_not_grpc_gets_an_http_error`.
