# A failed model load exhausted the server's descriptors

**Found by:** independent test of the box under disk and link faults (a model).

**How it showed:** One damaged base file caused 98,017 failed loads in two minutes and leaked 4,084
descriptors. At the limit the server accepted no connection.

**Cause:** Every wake-up retried, and each failure woke the loop. The exception's traceback held the
model's copy in a cycle, which the server never collects.

**Fix:** The loading thread returns the error as text. A retry follows a repair or a new
announcement at once, and otherwise a backoff from 2 s to a minute.

**Cost:** A transient failure delays the swap by a few seconds.

**Test:**
`tests/box/serving/test_model_loading.py::test_failed_load_is_retried_with_a_backoff_and_leaks_no_descriptor`.
