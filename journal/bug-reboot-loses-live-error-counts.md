# The live error omitted the labels that a box had not reported when it rebooted

**Found by.** A reading of the journal (a model).

**Symptom.** Labels that arrived during an outage, or just before a stop, never reached the live error if the box rebooted first.

**Cause.** The counts were only in shared memory.

**Fix.** The label log has each label's version, variant and outcome. When a report fails, and at a stop, the agent stores the log's position as of the last
acknowledged report. The next boot counts the labels after it, and its first acknowledged report deletes the file.

**Rejected.** Storing the position after each report: an fsync for each, or else a power cut repeats up to 30 s of labels.

**Cost.** One unsynced write for each outage. A power cut while reports succeed still omits the labels since the last one, and a report whose reply was lost is repeated.
With its only replica paused across two reboots, a real box's 60 labels showed as 80. Only the replicas could tell, if the next boot named the earlier one's counts.

**Test.** `tests/box/agent/test_unreported_labels.py`. The limit is `test_report_with_no_reply_before_a_reboot_counts_its_labels_once`.
