# A replica never exited if SIGTERM arrived as its database check ended

**Found by.** An independent test of the fixes to the replicas' restart (a model).

**Symptom.** The replica closed its API port, started its etcd member and kept running until SIGKILL. No data was lost.

**Cause.** The cancellation interrupted the check's cleanup while a task still read etcd's stderr. `EtcdProcess.close` read
it too, and its `RuntimeError` replaced the cancellation. The supervisor retries after any error. Python 3.11's
`asyncio.wait_for` also drops a cancellation that coincides with its result, which could keep a member's monitors running.

**Fix.** The cleanup is one `gather`, which passes a cancellation to the reader and waits for it. The supervisor does not
retry after `stop`. It uses a flag, since `Task.cancelling` also counts a task group's cancellations. The package uses
`asyncio.timeout` instead of `wait_for`, as does the resolver that its requests call.

**Cost.** None.

**Test.** `tests/coordinator/consensus/test_cancellation.py` and `test_call_is_cancelled_as_its_lookup_ends`.
