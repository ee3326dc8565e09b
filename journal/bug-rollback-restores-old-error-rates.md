# A rollback after `gate-data` raised a drift alarm on every box

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** After a rollback to a version from before `gate-data`, boxes got the error rates of the replaced data. All four alarmed, and moved to a variant.

**Cause.** A replica measured the stable model only if it had no reference, or the data had changed since the last measurement. The rollback restored an old reference.

**Fix.** A rollback drops a reference of other data, so its manifest has no accuracies. If it comes before the new data is measured,
the replica measures any reference that describes other data than its last measurement did.

A restore that repeats a rollback gave boxes the old rates too, until its first measurement: for 0.1 s with the reference model, in which no box alarmed.
It now drops that version's reference if `gate-data` has ever run.

**Test.** `test_rollback_gives_boxes_the_error_rates_of_the_current_gate_data`, `test_repeated_rollback_gives_no_error_rates_of_replaced_gate_data`.
