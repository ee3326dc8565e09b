# `rotate authority` omitted the boxes from `enroll --output-dir`

**Found by** an independent test of the operator's tools (a model).

**Symptom.** After `promote` such a box failed TLS verification, and answered nothing once it restarted. Another `enroll` did not repair it.

**Cause.** `rotate` knew only the fleet's directory, and `enroll` wrote `ca.pem` only for a new box.

**Fix.** `enroll` always writes `ca.pem`, and records its path in `operator/ca-files/`. `rotate` writes and lists each recorded file that still
has one of the fleet's authorities. A copy of the fleet's directory ignores the original's records.

**Limit.** The path is unknown if 0.3.0 enrolled the box, or either directory has moved. The runbook has the step for those.

**Test.** tests/cluster/test_external_box_directories.py.
