# A run's report gave a maximum latency under the deadline beside late replies

**Found by** an independent test of the dashboard (a model).

**Symptom.** The report said "max 135, deadline 150" beside 26 late replies.

**Cause.** That maximum is of admitted requests, and the late replies were refusals.

**Fix.** The tile also gives the refusals' maximum.

**Cost.** None.

**Test.** `test_reports_maximum_latency_agrees_with_its_late_refusals`.
