# An agent with no free descriptor discarded its updates

**Found by:** independent test of the box's clients (a model).

**How it showed:** It reported `nothing_new` in every round.

**Cause:** It ignored `MSG_CTRUNC`, leaked the received descriptor if `mmap` failed, and only logged
exceptions in callbacks.

**Fix:** A dropped descriptor is an error, a received one is always closed, and an exception in a
callback restarts the agent.

**Cost:** None.

**Test:**
`tests/box/test_process_failures.py::test_checkpoint_whose_descriptor_was_dropped_is_not_taken_for_an_empty_one`.
