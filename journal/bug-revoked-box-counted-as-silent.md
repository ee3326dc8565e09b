# `fleet_boxes` counted revoked boxes as silent

**Found by.** A lead from an independent test of the coordinators (a model).

**Symptom.** With one parked and one revoked box, the metric had two silent boxes, and `mirabel boxes` one.

**Cause.** The metric counted every box with an old report.

**Fix.** It uses the states of `mirabel boxes`.

**Cost.** None.

**Test.** `test_revoked_box_is_not_counted_as_silent`.
