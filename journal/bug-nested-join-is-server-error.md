# A deeply nested join got 500

**Found by:** An independent test of access control (a model).

**How it showed:** An anonymous request with 8,000 nested arrays logged an error.

**Cause:** The decoder's `RecursionError` was not expected.

**Fix:** It gets 400.

**Cost:** None.

**Test:** `tests/security/test_joins.py::test_deeply_nested_join_is_a_bad_request`
