# A kill or a full disk lost the report of dropped labels

**Found by.** The independent promise check (a model), and a reading of the journal (a model).

**Symptom.** A killed box once failed to report 237 labels.

**Cause.** The agent deleted tombstones and then logged their sum. On a full disk the writer emptied a segment before it wrote
the tombstone. The count past 8,192 exceptions was written after the update, and deleted before its report.

**Fix.** Each report precedes its deletion, and has a position by which a repeat is known. On a full disk the segment is renamed
to be its own tombstone. The count is in the update's header.

**Cost.** A crash can repeat a report. On a full disk, an eviction of unused labels frees its space only at the agent's next
review.

**Test.** `tests/box/agent/test_label_faults.py`: `kill_agent_at_a_report` and `test_faults_at_a_step_lose_no_label`.
