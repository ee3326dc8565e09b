# A live error counted labels twice beside older replicas

**Found by.** An independent test of [the fix for late labels](live-error.md) (a model).

**Symptom.** An upgraded replica counted 920 of 698 labels.

**Cause.** Release 0.3.0 relays a report without the counts of earlier models, so the next direct report's counts were all added again.

**Fix.** After a report that lacks the field, those counts are only a baseline.

**Test.** `test_report_that_an_older_replica_relayed_causes_no_second_count`.
