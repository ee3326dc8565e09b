# A swap disconnected a client that read slowly

**Found by.** An independent test of the serving fixes (a model).

**Symptom.** A pipelining client stopped reading for less than `transfer_timeout_s` during a rollback. The box
reset its connection: it had answered 18 requests, and the client received 2 of those answers.

**Cause.** A swap waited 1 s for the kernel to take all queued output, and then closed the connections that
still had some. The manual and a test both required that.

**A fix that failed.** At first a swap ignored queued output. An old version's reply could then leave after
another connection's new one, which the manual had promised never happens.

**Fix.** A swap waits until the kernel has every reply that names the old version. The old version keeps serving,
pinned requests too. After 2 s the box refuses the requests whose replies could prolong the wait: pipelined ones,
and those that may not fit in their socket's send buffer.

**Cost.** A client that stops reading delays a swap by up to `transfer_timeout_s` plus 2 s.

**Test.** `tests/box/serving/test_connections.py`:
`test_swap_waits_for_a_slow_reader_and_serves_other_clients_meanwhile`.
