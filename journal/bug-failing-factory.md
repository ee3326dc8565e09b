# A model factory that raised did not stop the box

**Found by:** independent test of the box under disk and link faults (a model).

**How it showed:** The box stayed live and served nothing, while its agent was restarted without
limit.

**Cause:** The server called the factory only as part of a load, whose errors are not fatal.

**Fix:** It builds the backbone at start-up, and an exception there ends it.

**Cost:** None.

**Test:**
`tests/box/test_process_failures.py::test_failing_model_factory_ends_the_server`.
