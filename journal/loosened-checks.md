# Checks that were loosened before 0.4.0

A model that had made none of these changes reviewed them. Each existing test keeps its bounds, and each stricter form is a separate test.

## Made strict again

| Loosened | Now |
| --- | --- |
| The black-box check excused a late reply, and omitted throughput windows, for a stall of any core | Only the core of that server's main thread counts (`test_only_a_stall_of_the_servers_own_core_explains_a_late_reply`). The published runs were not repeated |
| `collapse` omitted shared cores and 15 s after a crash; P5 omitted a nearly full device | [All three are judged](bug-check-misses-collapses.md) |
| The chaos test passed on commits of private variants | `test_stable_commits.py` requires steps of the stable model under four fixed faults. It passed 3 of 4 runs; in the fourth the load generator lagged on a shared host |
| The main job halves the mean error, allows the quiet box 20%, and forces float32 | A second test requires each task, 15% and the default precision (3 of 3 runs) |
| `reserve_training` may refuse 10 points | A second test requires 7.5 |
| The test of slow uploads was replaced with the transport | It is back, with and without TLS |
| A box stays on its variant for 240 s, and trials end by 200 s | `test_long_drifts.py` requires 600 s, 1,500 s and 160 s |
| A run with faults waits for one more round | `test_stable_commits.py` requires a commit after the faults and before the traffic ends |
| `write_entries` retried timeouts for every test | Only the new tests of long logs retry |
| A camera's first frame in an outage only had to be among the stable tasks | The exact tasks are required |
| `no_model` was allowed at a change of precision | `test_box_answers_through_a_change_of_precision` allows none |
| A client that never reads no longer had to be disconnected | It must be |
| Reads beside a damaged log were checked only once its replica had started | They are checked while it starts, too |

## Stricter forms that fail

| Loosened | File in `tests/known_issues/` |
| --- | --- |
| A moving class mix may alarm, if not with certainty | `test_drift_alarms.py`: 2.7% against 0.1% |
| P1 exempts a slowdown's first second, and stops were tested without a latency target | `test_late_replies.py` |
| The default codec's error bound | `test_original_bounds.py`: 0.77 of a Gaussian vector against 0.5 |
| 50 idle units a second, on one seed | The same file: 39 on the worst of ten |
| The trainer's base is resident only while it is read | The same file: it keeps one verified copy, [of its own](whole-fleet.md) |
| A box downloads only the deltas of the variant that it serves | The same file: 5 deltas against 2, unless the variant is harmless |
| Two boxes that alarm stay in their variant if no number is free | The same file: that now takes three |
| In the lifecycle's random test, `no_free_variant` implies that every number is in use | `test_variant_rules.py`: a variant's last boxes evict no unused public one beside a private one |
| The expiry of frames with a doubtful time, a round's deadline after a reboot, labels in a disk stall, and connections to a booting box | `test_narrowed_promises.py`: [each is the cost of a fix](bug-fixes-narrow-promises.md) |

## Changes that stand

- **Throughput windows around `no_model` are omitted.** `stopped_serving` judges each such reply.
- **`benchmarks/late_requests.py` accepts any vCPU's stall.** Its records lack the server's core, and it gives no verdict. The manual says so.
- **A killed or paused box is exempt from P1.** It cannot reply, and its misses are still counted.
- **A damaged replica counts as a holder for 3 s.** The check itself removed that copy, and a repair needs a peer. The other six
  [corrections](independent-promise-check.md) of that time removed false reports, and `variant_evicted` is a documented rejection.
- **The simulator's agreement uses rounds of 6 s.** With 4 s, milliseconds decided a whole step. Its tolerance fell, and it compares device times too.
- **INT8's error may be as low as 1e-4.** That lower bound only shows that INT8 ran. The upper bound is unchanged.
- **The hung spool's test counts reads.** The buffers that it counted no longer exist.
- **Early commits give five rounds.** The test requires that exact count, and each round's duration.
- **The rounds benchmark omits 0.01% of a compressed round's parameters.** Rounding moves a few by a whole level. The markers that reveal
  a lost update are only in uncompressed rounds, which compare every parameter.
- **Signal tests run alone, test modules are frozen against collection, and two set-ups retry.** No assertion changed.
- **The manual's added limits** are true. Those that are bugs are in the README's known issues.

## Gaps that remain

The surviving mutations were not named, so they were not tried again. The suite's 200 seeds of the protocol simulation miss rare faults.
The black-box check's page lists what it does not cover.
