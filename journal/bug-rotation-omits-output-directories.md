# `rotate authority` omitted the boxes from `enroll --output-dir`

**Found by** an independent test of the operator's tools (a model).

**Symptom.** After `promote` such a box failed TLS verification, and answered nothing once it restarted. Another `enroll` did not repair it.

**Cause.** `rotate` knew only the fleet's directory, and `enroll` wrote `ca.pem` only for a new box.

**Fix.** A successful `enroll` writes `ca.pem`, unless the operator or the template names another authority, and records its path in `operator/ca-files/`. `rotate` writes and lists each recorded file that still
has one of the fleet's authorities. A copy of the fleet's directory ignores the original's records.

An independent test of a first version (a model) showed that it overwrote a company's authority, also in a failed `enroll`, and kept one path for each box.
Two more showed that an earlier copy of `operator/` removed an added authority. So `enroll` keeps a file that contains its own, and only `retire` shortens it.

**Limit.** The path is unknown if 0.3.0 enrolled the box, or either directory has moved. The runbook has the step for those.

**Test.** tests/cluster/test_external_box_directories.py.
