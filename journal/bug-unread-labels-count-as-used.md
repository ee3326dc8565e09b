# One read error lost a segment's labels

**Found by.** An independent test of labels and a box's boot (a model).

**Symptom.** 300 intact labels were neither counted nor reported, and nothing was logged.

**Cause.** The reader skipped the segment, and the next update used up every position that the trainer did not know.

**Fix.** What was not read is a [gap](label-gaps.md), in which all labels are unused. The trainer tries it again at each job, and
logs the error.

**Cost.** The stored update has a new field, which 0.5.0 ignores.

**Test.** `tests/box/agent/test_label_faults.py`: `fail_reads_of_a_segment`.
