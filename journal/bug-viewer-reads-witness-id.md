# The dashboard named a box to a viewer

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** On a halted fleet, the dashboard's data said which box had proved the disks old.

**Cause.** It copied the reasons of the operator's status.

**Fix.** It removes the id from them, as does `/v1/health`, which needs no credential.

**Cost.** None.

**Test.** `tests/coordinator/monitoring/test_halt_reason.py`.
