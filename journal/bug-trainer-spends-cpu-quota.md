# Under a CPU quota, requests waited on training

**Found by** an independent check of clients' requests (a model).

**How it showed.** With a quota of one core on two, a running trainer raised the mean latency from 7 to 33 ms, and
7.5% of the requests were refused.

**Cause.** Idle priority orders threads on one core, but a quota charges idle-priority time, and then stops the whole
cgroup.

**Fix.** A native box, and a local cluster of them, shrinks its affinity mask to the quota's whole cores, so that it
cannot exhaust the quota. The finder's control measured that arrangement: no shift, and no refusal. The fix was tested
with quota files, not in a real cgroup. A quota below one core is still open: a step cannot be interrupted from within
the trainer.

**Cost.** The fraction of a quota above its whole cores is unused.

**Tests.** `tests/box/test_box_processes.py::test_native_box_uses_no_more_cores_than_its_quota`.
