# An agent that restarted late in a round lost that round's update

**Found by** a model that followed up an independent test's suspicion: with agents killed during coordinator outages, the
manifests' updates counted 807 of 1,305 accepted labels.

**The suspicion.** No accepted label was lost. Each release ran at the same time, on the same cores, with rounds of 6 s,
10 labels a second and six pauses of the only replica. One box's agent was killed in each pause. One run each, before this fix:

| Pauses | Release | Accepted, and in the log | In the manifests' updates | With no kill |
| --- | --- | --- | --- | --- |
| 2 to 5 s | 0.3.0 | 642 | 329 | 290 of 642 |
| 2 to 5 s | 0.4.0 | 637 | 514 | 544 of 636 |
| 6 to 10 s | 0.3.0 | 923 | 384 | 518 of 922 |
| 6 to 10 s | 0.4.0 | 921 | 558 | 554 of 921 |

Against 0.4.0's 123 and 363 uncounted labels, its log had 116 and 346 with no round. Labels that arrive over half a round
after an overdue round's end are trained on, but [add no weight](../docs/box.md#a-round). With no fault, 260 of 260 counted.

**Symptom.** A related fault did lose weight. An agent that was paused, and killed 0.7 s before the end of three rounds,
reported `trainer_late` in each. The updates counted 128 of 489 labels.

**Cause.** The trainer sent each checkpoint once. The earlier agent had it, or the new one dropped it before its first directive.

**Fix.** A job identifies its agent, and the trainer sends a new agent the newest checkpoint. 491 of 491 labels then counted.
Beside a busy test suite, one of the three updates was still late.

**Cost.** One more encoding of the update per restart.

**Test.** `test_restarted_agent_gets_the_newest_checkpoint`, `test_job_identifies_a_restarted_agent`.
