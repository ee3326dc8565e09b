# Serving threads inherited the loader's niceness

**Found by:** independent check of request histories (a model).

**How it showed:** After a swap in a surge, a box with two cores answered 32 to 61 of 5,000 requests
late beside busy processes.

**Cause:** ONNX Runtime creates its pool in the thread that builds the session, which had niceness
+10.

**Fix:** With several cores, such a runtime is prepared at the server's priority. A box with one
core has no pool, and keeps the lower priority.

**Cost:** On several cores, a load competes with batches as an equal.

**Test:**
`tests/box/serving/test_model_loading.py::test_thread_pool_is_created_at_the_priority_of_the_server`.
