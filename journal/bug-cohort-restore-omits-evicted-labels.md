# After a restore, a box in a cohort reported too few of its lost labels

**Found by.** An independent test of the fixes of labels (a model).

**Symptom.** 13 real boxes trained in cohorts of 8, with small label logs. A restore undid 55 to 60 labels on each that its log had evicted.
The boxes reported 0 to 36 of them.

**Cause.** [The rewind](bug-restore-uses-up-labels.md) takes the evicted labels as the difference of two totals, and those summed the updates' `example_counts`.
A box that was not invited lowers those counts to a tenth for each round of waiting, since they set its weight.

**Fix.** The total counts the positions in `label_index/` that the update uses up. It does so when the update is stored, and again at the agent's start.
The update's own count remains the minimum, for segments with no index.

**Cost.** One more read of the unused segments' indices for each update, on the disk thread.

**Test.** `test_box_of_a_cohort_reports_every_undone_label_that_it_evicted`.
