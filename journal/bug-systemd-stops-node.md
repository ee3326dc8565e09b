# The example units stopped a node for faults that it survives

**Found by:** independent reading of the code (a model).

**How it showed:** It was not run: no test machine has systemd as its init. `systemd-analyze verify`
accepts the new settings.

**Cause:** The default `OOMPolicy=stop` ends a service when the kernel kills any of its processes.
`RequiresMountsFor` ends it when the second record's mount stops.

**Fix:** `OOMPolicy=continue`, and `Wants` with `After` for the mount.

**Cost:** Operators must install the units again.

**Test:**
`tests/box/test_process_failures.py::test_systemd_does_not_stop_a_node_for_one_child_or_for_its_second_record`.
