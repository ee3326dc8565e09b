# An unread gRPC stream kept a rollback from a box

**Found by.** An independent test of the clients and connectors (a model).

**Symptom.** A client opened a stream every 4 s and read nothing. After 60 s, other clients were still answered by
the withdrawn version.

**Cause.** Every blocked stream counted as holding a reply of the old version. The refusals that should have ended
the delay filled the next stream's window.

**Fix.** A stream tracks the end of its last response that names a version, and admission leaves room in the window
for the calls that are pending. That alone gives no bound: a refusal can still fill the window between a call's
admission and its answer. So `transfer_timeout_s` plus 2 s after a swap became due, the box closes whatever still
holds the old version, over either protocol. The tester's load now delays the swap by 8 s.

**Cost.** A reader that first blocks during an overdue swap gets less than `transfer_timeout_s`.

**Test.** `tests/box/serving/test_grpc_isolation.py`: `test_unread_errors_do_not_delay_a_swap` and
`test_succession_of_unread_streams_delays_a_swap_only_once`.
