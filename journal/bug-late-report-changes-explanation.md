# A box's late report changed what `explain` said about a decided round

**Found by** an independent test of the fixes of monitoring (a model).

**Symptom.** The reason went from "no attempt" to the box's result. Until the next round was decided, it also depended on the replica.

**Cause.** A result that arrived after the decision replaced the manifest's reason.

**Fix.** The reason comes from that round's manifest alone. The late result is a separate line, and the field `later_report`.
Dropping it would have hidden why an upload was cut off, and a decision cannot wait for a box that has no coverage.
On real processes, that alone left healthy boxes with `no_attempt`, so a box now reports its result at its next tick.

**Cost.** Up to one more report (1 kB) in a round without an update. A program that wants the late result reads one more field. The command of 0.3.0 does not print it.

**Test.** `tests/coordinator/api/test_inventory.py::test_explanation_of_a_decided_round_never_changes` and `tests/box/agent/test_result_reports.py`
