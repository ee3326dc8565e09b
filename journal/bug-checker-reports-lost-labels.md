# The promise check reported lost labels and a missing export in an upgrade

**Found by.** A developer's rerun of the upgrade stage on two cores, with its recorder paused. An independent tester (a model) repeated it and kept the record.

**Symptom.** `labels lost` for 3,560 labels of one box, and `export_differs` with 4,012 `uncommitted_version` for one version. That record was deleted.
Of two complete reruns, one reported 3,601 lost labels of the same box. A third ended early, when the starved fleet of 0.4.0 committed no round for 45 s.

**Causes.** All are in the check.

1. The 3,601 were exactly the log's first four segments, which the box had evicted while it ran 0.4.0. That release reports no eviction. After the upgrade the box reported each of the 3,555 labels that it evicted.
   A starved box of 0.4.0 has no counted update, so the first new update has no used label, and the check judged every label since the start.
2. The recorder read the manifests of only the last four rounds. If it missed more, it never exported their versions, and their answers looked uncommitted. `export_differs` names only versions that a manifest
   lists, so the version was committed. That this gap occurred in the deleted record is an inference.
3. The final drain did not wait for a box that had no update yet, and lasted 15 periods at most. A box reports an eviction at its ninth review, which takes 18 periods if rounds are slow.

**Fix.** Labels that had left the log when the box of 0.4.0 stopped are not judged. The kept record then balances exactly. The recorder reads on from the last manifest that it has. The drain also waits for a box with no update, for up to 30 periods.

**What remains.** The recorder polls each box's stored update. A pause of 20 s made it miss two, and report them as `never_sent`. A disk with no update of this release is not judged.

**Test.** In tests/tools/test_promise_check.py, `test_only_labels_that_0_4_0_evicted_need_no_report`, `test_recorder_that_missed_several_rounds_still_reads_every_manifest`
and `test_drain_awaits_the_report_of_a_starved_box`.
