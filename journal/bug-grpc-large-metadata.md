# Metadata over 16 KiB ended a connection, whatever the limit

**Found by.** An independent comparison with specifications (a model).

**Symptom.** With `header_bytes_max` at 64 KiB, a header of 30 kB caused GOAWAY.

**Cause.** The box advertised frames of 1 MiB, but allowed that only for DATA.

**Fix.** It applies to all frames but SETTINGS.

**Test.** `tests/box/serving/test_grpc_isolation.py`: `test_metadata_may_fill_header_bytes_max`.
