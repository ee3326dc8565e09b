# A model's live error omitted the labels that followed the next commit

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** With rounds of 5 s and labels 7 s late, `status` counted 46 of a canary's 284 labels.

**Cause.** A box counted labels only for the version that it served, and each swap reset the counts.

**Fix.** A box counts by version and variant. A new last field of its report has the counts of earlier models, for 60 s after their last label. Older replicas ignore it.

**Cost.** About 15 bytes of a report for each such model with three tasks.

**Open.** A box keeps the counts of eight models, so a backlog of labels for more is counted in part, and an outage of over 60 s loses those of earlier models. `MirabelModelWorse` compares
the current version with the previous one, and cannot fire if every label is a whole round late.

**Test.** `test_live_error_counts_each_label_once_for_the_model_that_answered`.
