# A stream of labels keeps the agent from its rounds

**Found by.** An independent test of the fixes of labels (a model).

**Symptom.** A box with one core was sent 600 labelled frames of 224 pixels a second, for 30 s. Its agent heard of no round for
32 s, in 0.5.0 too. At 250 a second the longest gap was 8 s, and on crowded cores 18 s.

**Cause.** A flush observed labels until the server's ring was empty, on the agent's event loop, and the server kept filling it.
Ending each flush with the labels that were there at its start did not help, since that still took seconds.

**Fix.** `LabelObserver` notes the log's end and the ring's length when a flush starts. It observes those rows 4 MiB at a time, and
pauses for a tenth of each slice's duration. Only then does it release that end to the trainer, dated with the flush's start. So the
trainer still gets no label that the agent has not judged, and the ring needs no positions.

The agent's cost for each label also set how many a box accepts, since a full ring makes the reply `dropped`. The runs had rounds of 3 s and 18,000 labels:

| Build, each adding to the last | Longest gap between rounds | Accepted at the first post |
| --- | --- | --- |
| Before (two runs) | 37.0 s, 35.1 s | 9,744, 9,736 |
| Slices, with a pause of a half | 3.2 s | 5,280 |
| A pause of a tenth (two runs) | 3.8 s, 3.3 s | 7,100, 6,424 |
| Large blocks are reused within a slice: 91,000 page faults for 8.4 million | 3.2 s | 15,640 |
| Frames are described once, 1 MiB at a time (two runs) | 3.1 s, 4.1 s | 18,000, 18,000 |

The core is nearly full then, so most of those rounds end as `trainer_late`, and their labels wait.

**Tests.** `test_agent_runs_other_tasks_while_it_observes_many_labels` and `test_label_is_released_after_it_was_observed_and_with_that_time`
