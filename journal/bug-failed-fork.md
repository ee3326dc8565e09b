# A failed fork stopped a serving box

**Found by:** independent reading of the code (a model).

**How it showed:** In a unit test, ENOMEM at an agent's restart ended the supervisor.

**Cause:** The error was not handled.

**Fix:** A failed start of the agent or the trainer logs `child_start_failed`, and is retried with
the usual backoff.

**Cost:** None.

**Test:**
`tests/box/test_process_failures.py::test_failed_fork_is_retried`.
