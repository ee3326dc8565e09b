# Under a CPU quota, requests waited on training

**Found by** an independent check of clients' requests (a model).

**How it showed.** With a quota of one core on two, a running trainer raised the mean latency from 7 to 33 ms, and
7.5% of the requests were refused.

**Cause.** Idle priority orders threads on one core, but a quota charges idle-priority time, and then stops the whole
cgroup.

**Fix.** A native box, and a local cluster of them, shrinks its affinity mask to the quota's whole cores, so that it
cannot exhaust the quota. The finder's control measured that arrangement: no shift, and no refusal. The fix was tested
with quota files, not in a real cgroup.

Below one core, the trainer runs only at the end of a period, once the unused quota covers the rest of it, so that the
cgroup cannot be stopped on its account. A step cannot interrupt itself, so the supervisor sends SIGSTOP and SIGCONT. It
finds the periods from `nr_periods` in `cpu.stat`. A fixed share was rejected: the server's next burst is unknown.
It repeats the SIGSTOP: an independent test (a model) found the trainer unpaced after a SIGCONT to the whole box.

This too has not run in a real cgroup. A real box on half a core got 175 requests/s beside a trainer that only spins,
while a program imitated the kernel's counters and stops:

| Trainer | Throttled periods of 150 | Mean latency | 99th percentile | Trainer's share of the core |
| --- | --- | --- | --- | --- |
| Idle | 0 | 1.7 ms | 2.8 ms | 0 |
| Not paced | 150 | 13.6 ms | 48.5 ms | 41.5% |
| Paced | 0 | 1.5 ms | 2.7 ms | 27.1% |

**Cost.** The fraction of a quota above its whole cores is unused. Below one core, the trainer lost a third of its time in
that run, and the supervisor took 1.7% of the core. It also continues a trainer that an operator has stopped.

**Tests.** `tests/box/test_quota_pacer.py`, and in `tests/box/test_box_processes.py`,
`test_native_box_uses_no_more_cores_than_its_quota` and `test_trainer_is_stopped_while_the_server_uses_the_quota`.
