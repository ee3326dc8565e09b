# A corrupt record lost the rest of its segment, unreported

**Found by.** An independent reading of the code and the journal (a model).

**Symptom.** Up to an eighth of the log was skipped and then taken as used. FP32 outliers were counted although no step drew them.

**Cause.** The reader stopped at the first bad checksum, and nothing compared the log with the waiting labels.

**Fix.** The reader finds the next intact record. The agent audits the waiting labels, and reports those without a record as
`damage`. An update reports its outliers.

**Cost.** A box with waiting labels checksums their segments every fourth round.

**Test.** `tests/box/agent/test_label_faults.py`: `test_flipped_bit_loses_only_its_record_which_is_reported`,
`test_waiting_labels_of_a_lost_segment_are_reported`.
