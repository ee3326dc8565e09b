# Twelve suspected faults, tried on real processes

An independent test of the operator's tools (a model) tried these before 0.4.0, on three cores of a loaded host. It showed five bugs:

- [A rollback left a bad model's alarms](variant-rules.md). The suspicion was a false alarm after `publish`, but a model that was 11 to 36 points worse raised none on four boxes in about 20 s.
- [A `publish` revealed a small fleet's step](small-steps.md). Private variants were not run.
- [A canary could not be withdrawn after 32 versions](bug-canary-cannot-be-withdrawn.md).
- [`rotate authority` omitted the boxes from `enroll --output-dir`](bug-rotation-omits-output-directories.md).
- [The dashboard cancelled a rollback after 30 s](bug-dashboard-cancels-slow-rollback.md).

The other seven did not appear in these attempts, which does not exclude them.

| Suspicion | Attempt | Result |
| --- | --- | --- |
| A paused etcd leader gives a stale read | Twelve pauses of 0.4 to 1.9 s, of each replica or its etcd in turn, with a commit through a peer and reads queued meanwhile | None of 72 reads was stale. Which member led was not recorded |
| `Embedding(max_norm)` breaks deltas | Five trained commits of the whole model, and five of scales | Both boxes followed with equal answers, and logged no `delta_unusable` |
| Two rejoining replicas remove each other's learner | Two of five were emptied together, four times | Each rejoin added one learner, and all were ready in 9 to 16 s |
| One alarmed box ends a restarted leader's round early | The only replica was killed, and of six boxes only the alarmed one ran for the next 10 s | The round kept its end, in one run |
| A replica with no free descriptor stops the fleet | The leader of three had a limit of 10 for 127 s | Rounds committed, `status` showed it as unreachable, and it recovered. It logged 42 tracebacks and 1,183 `accept_failed` |
| `up` times out after 180 s | Ten starts of three replicas on busy cores | Each took 4 to 52 s. That is too few to exclude a rare hang |
| `rollback` or `publish` fails between a restore and `resume` | Plain and anchored models, a canary, a first version of five billion, and four restores that were killed as they started | The answers were unchanged, the fleet stayed frozen, and it trained after `resume` |
