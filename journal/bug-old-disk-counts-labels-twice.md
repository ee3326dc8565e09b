# A box that returned with an old disk counted labels twice

**Found by.** The project's own known issues.

**Symptom.** Labels that waited when a disk was copied, and counted afterwards, counted again once the copy was put back.

**Cause.** Only the box's disk recorded which labels had counted.

**Fix.** Each segment of the log has a random id. An update names the segments that its first unused position has passed, with their offsets, and the
manifest keeps those `label_marks`. A box that starts with unused labels asks once for the marks of its counted updates after the stored one, before it trains.
It uses up its labels to the last mark whose id it knows. A replica keeps each box's last counted round in memory, so an ordinary boot reads no manifest.

| Option | Why not |
| --- | --- |
| The used position in the manifest | Two copies give one position to different labels. A copy that took labels with no coverage, or the original after a week with a spare, would lose them |
| The same, below the position of the first boot that no replica has confirmed | That still loses the labels of an original that returns after its copy |
| The position in the version floor | Most boxes have none |
| The exceptions too | Up to 30 kB for each update in a manifest |

**Cost.** About 25 bytes in each update and its entry in the manifest, one copy of the payload, and one request at a start with unused labels.
Training waits for the reply for at most a quarter of a period. After its own start, a replica reads the last 2,048 manifests at the first such request.

**Limits.** No mark passes a label that still waits, and segments from before 0.8.0 have no id. Those labels train again, and the box logs `label_use_unknown`.
It cannot tell that its disk is old if the request fails, a replica or gateway is of 0.7.0 or earlier, or its last counted update is over 2,048 rounds old.

**Test.** `test_labels_of_an_old_disk_count_once`, `test_random_swaps_of_disks_use_up_no_label_that_has_not_counted`, `tests/coordinator/api/test_label_marks.py`.
