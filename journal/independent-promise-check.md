# An independent check of the promises

The author of this check wrote none of the product. It is `tools/promise_check`, described in
docs/promises.md. Only its PyTorch model imports `mirabel`. The last section has the newest runs.

## What is promised, and the rule that checks it

| Source | Promise | Rule |
| --- | --- | --- |
| P1 | An answer or a refusal within 150 ms; nothing dropped, outside the box's own kill or pause | `late`, `lost` |
| P1 | The answer names the version that it used | `uncommitted_version`, `wrong_output` |
| box-api.md | `timeout` shortens the deadline; a pinned version is honoured or gets 404; `id` is echoed; a malformed request fails alone; labels are accepted | `late`, `pinned_version_ignored`, `wrong_id`, `unexpected_status`, `labels_not_accepted` |
| labelling.md | A label reaches the frame of its token or UUID and no other, and is stored once however often it is posted | `wrong_frame`, `stored_twice`, `accepted_twice`, `accepted_by_another_box`, `accepted_but_not_stored` |
| box.md | Only a counted update that trained on a label uses it up; any other that leaves the box is logged as dropped | `labels lost`, `labels counted_twice` |
| scheduling.md, models.md | A box with a worker for each core gives the same answers, in INT8 and from PNG too | The rules of P1 and P3 |
| gateways.md | A gateway may be killed, paused or cut off at any time. It names no old version and passes on no private model | `not_recovered`, the rules of P3, P4 and privacy |
| promises.md | A partition costs time only, and a majority keeps committing | `not_recovered`, the rules of P2 to P4 |
| CHANGELOG.md | What 0.4.0 stored opens; boxes serve through the upgrade; those of 0.4.0 keep serving, training and getting versions | Every rule, over one record of both releases |
| box.md | SIGTERM answers what was admitted; a running box serves through any coordinator outage | `lost`, `stopped_serving` |
| P2 | A commit is on a majority and survives; versions only rise | `not_on_majority`, `round_lost`, `export_differs`, `manifests_differ`, `broken_chain`, `version_decreased`, `version_reused` |
| replicas.md | A minority of old or empty disks, or a restart of everything, needs no operator | `not_recovered` |
| P3 | No older version after a newer one, across restarts and within a pipelined connection | `version_decreased` |
| P4 | At most once; a receipt is honoured; task weights are recorded | `counted_twice`, `receipt_dropped`, `never_sent`, `invalid_weights`, `weights_differ_from_manifest` |
| coordinator.md | A slow or cut upload continues through the spool; a cut or corrupt body gets no receipt | `wrong_receipt`, `receipt_dropped` |
| P5 | Service does not depend on the trainer | `service_depends_on_trainer`; trainer and agent faults excuse nothing under P1 |
| coordinator.md, security.md | Freeze, rollback, revoke and enroll take effect, and a stale replica undoes none | `freeze_ignored`, `rollback_ignored`, `unrequested_commit`, `revoke_ignored`, `enroll_ignored` |
| replicas.md, box.md | A damaged file of one replica or of a box loses nothing, even while a peer is down or hangs; the stores converge | The rules of P2 to P4, `stores_differ`, `blob_missing` |
| box.md | Without the second record a node waits, and then recovers by itself | `not_recovered`, `version_decreased` |
| models.md | The named version and variant reproduce an answer, in PyTorch, INT8 and with scales; INT8 is stated | `wrong_output`, `export_differs` |
| variants.md | No box gets a step that fewer than three made, unless it is one of them; a rejected step is never carried over; a variant stays until its number is needed | `small_stable_step`, `private_model_disclosed`, `weights_differ_from_manifest`, `changed_without_update`, `variant_dropped` |
| publishing.md | `publish`, `promote` and `rollback` commit exactly the named models, once; a canary goes by tag and is never trained | `publish_ignored`, `promote_ignored`, `unrequested_commit`, `canary_misassigned`, `counted_in_canary` |
| runbook.md | A restore has the backup's models and credentials, and reuses no number | `restore_ignored`, `broken_chain`, `enroll_ignored` |
| scheduling.md | No state sustains itself once its cause has gone | `collapse`, `stopped_serving` |
| coordinator.md | A dead or hung worker is replaced; no receipt depends on one; workers die with their replica | `not_recovered`, the rules of P2 and P4 |
| variants.md | A split counts each update once, in a copy of the variant that it trained, and discloses no small step | `weights_differ_from_manifest`, `receipt_dropped`, `private_model_disclosed` |

Not covered: power loss (a kill keeps the page cache), slow links, throttles, clock steps, full disks, an etcd member that
needs a snapshot, witnesses, `gate-data`, staged rollouts, joins, new tasks or classes, `_all` requests, named cameras, JPEG,
gRPC, detection, adaptation, the refusal allowance, covered lenses, cohorts, and fleets of more than four boxes.

## Design

- **A manifest is only a claim.** One pixel of every image is 128, which the model scales to 0, so its
  weights get no gradient. Each of the check's updates is zero except for one of those weights, chosen
  by box and round. The difference of two exported versions then shows how often each was summed. My
  first rule required the other entries to be exactly zero, and failed on two that were one
  quantisation step (0.001, against 0.1 for an update); the limit is now 0.01.
- **P5 is a randomised experiment.** One surging box's trainer is stopped in one of each pair of 1 s
  slots. Unpaired slots gave a standard error of 3 to 6 ms, because the batching mode persists.
- **Stalls need evidence.** A process at real-time priority 50 on each core records when it could not
  run. Another samples each server's run-queue wait and kernel state, and the client records its own
  lag. A late reply counts against the product unless one of these is long enough to explain it.

## Findings

1. **A paused replica executed abandoned commands.** `rollback` and `enroll` timed out on it, failed over
   and succeeded. When it resumed, it read them from its socket, rolled the fleet back again, discarding
   later rounds, and invalidated the new credential. A stale `resume` could undo a freeze in the same
   way. Each command now names the revision that it changes (036fb6d). Cancelling a handler when its
   client disconnects would not cover a partition, in which the FIN does not arrive.
2. **Garbage collection broke P1.** Single servers stalled for 65 to 76 ms while no core, run queue or
   page fault explained it, always about 16,000 requests after boot. `gc.callbacks` showed collections
   of 61 and 68 ms that freed 32,000 objects. Each HTTP head that missed the cache left a parser in a
   reference cycle, and JSON bodies vary in length. The cycle is gone and collections are small
   (62a112c). My first guess, a background thread holding the GIL at low priority, was wrong.
3. **The harness's P5 check said "held" without the power to fail.** Its placebo standard errors are
   sound, but they only widened the passing region. With the noise model of promise-checkers.md, a
   planted wait of 25 ms passed in 40 of 40 runs with an 8 s trainer pause, and in 32 of 40 with 20 s.
   A pass now needs the shift plus two standard errors to be within the limit (1fc1eab).
4. **The harness's P4 check had another tie-break than the product** for a wiped box's two updates,
   and excused that box in every round. It now accepts either update, only around the wipe (1fc1eab).
   I reviewed the replacement tests of 3 and 4.
5. **`cluster.json` listed a pid of 0** while a trainer or agent awaited its restart, so a script that
   signalled it would hit its own process group. It now keeps the previous pid (9b3e0fb).
6. **A test had been shortened until it failed.** The key rotation test restarted one replica of three
   after the `add` step. It restarts all three again.

Reading the commit, receipt, recovery, rejoin and swap code gave no other schedule that breaks P2, P3
or P4. In the diffs of modified tests up to 1fc1eab, I found no limit that was loosened after a failure,
apart from the P5 rule above. Fourteen cases of bad usage exit with status 2 and no traceback, and the
result files, manifests and `cluster.json` have the documented fields.

Two runs are not evidence about latency or recovery. They shared three cores with other programs, and
in one a resumed replica did not report ready within 45 s. That run found the first defect. The same
seed on four cores of its own recovered after every fault. Copying etcd's log with `cp` also stalled
cores for 50 ms, so the check now copies without readahead.

## Results

`python -m tools.promise_check --seed 2` at 9b3e0fb, on 4 cores of a busy 32-core AMD EPYC virtual
machine, in 6 min 15 s. It reported no violation.

| Replicas | 1 | 3 | 5 |
| --- | --- | --- | --- |
| Coordinator fault steps; box restarts | 4; 10 | 16; 32 | 4; 10 |
| Requests | 56,171 | 144,795 | 53,664 |
| Excused by the box's kill, restart or pause | 4,546 | 11,161 | 4,797 |
| Answers compared with exported weights | 39,034 | 102,790 | 37,604 |
| Late answers within the client's own lag | 4 | 8 | 0 |
| Model swaps | 48 | 164 | 60 |
| Receipts held | 67 | 270 | 89 |
| Latency with the trainer stopped, ms | +3.0 ± 3.1 | +1.6 ± 1.7 | +3.2 ± 2.0 |

All 11 planted violations were reported, and the negative control broke 10 rules, of P1 to P4 and of
the freeze. The client uses 60% of a core and stamps replies in user space, so it cannot tell whether
the 12 late answers, none of them a 504, left the box in time. Only the run with three replicas is long
enough to say much about P5: there, four standard errors are 7 ms.

## The repeat after the last fixes

`--seed 4419` at fbe528a failed with 3 and with 5 replicas. A restarted replica found its etcd peer port
in use and exited, so those stages ended early, and the final lists lacked a round and a receipt. That
machine's ephemeral ports were 16384-32767, and the launcher assumed that they begin at 32768. The
same build and seed passed on a machine with the default range. The launcher now reads the range.

With that fix, the same seed passed every stage on the first machine: 169,430 answers and 409 receipts,
and the negative control failed as it should. Eight answers were late, each within a measured stall of
the client or its core. We did not catch the connection that held the port.

## The changes after v0.1.0

I read the changes to the coordinator's transport and forwarding, the box's JSON conversion and
untimed reads, and the trainer's and agent's memory. Each defect below was confirmed on real
processes, on two cores of the same machine.

1. **Converting JSON after admission broke P1** (b329989). The scheduler did not plan for that work.
   Of a burst of 60 images of 224x224x3, up to 20 were admitted and then got a 504. With one value
   written as `1.0`, which needs the JSON library, 59 did; so did 118 of 4,000 pipelined 28x28 images.
   v0.1.0 refused the excess of the same bursts. Long texts are converted before admission again, and
   at most 32,768 values wait (b0a07b3). Those bursts then gave no 504.
2. **Two invalid inputs were admitted.** Two values with a shape of 40 rows reserved 40 rows until
   their 400. And `"data": [-1]` equalled the parser's marker, so another array named `data` was taken
   for the input. I saw both in the decoder; a real server now answers both with 400 (b0a07b3).
3. **A rolling upgrade stopped uploads** (cc52da4). The reply to a forwarded upload had lost its length
   prefix. With one old and one new replica up, both answered uploads with 503. Nothing was lost. The
   prefix is back (45c4ba9), and the same experiment gives receipts on both.
4. **Large JSON bodies made admitted requests late, in v0.1.0 too.** The server decodes a body without
   yielding. In bursts of 15 bodies of four 224x224x3 images, 28 of 840 requests got a 504 on v0.1.0
   and 38 of 840 on b0a07b3, measured alternately. Most were on the metered device, with a `1.0`. Such
   a body is now refused undecoded if the admitted requests lack the slack (d3250ce): 0 of 840.

The pixel parser agreed with `json.loads` on 48,907 generated requests in 4,127 batches, 5,346 of them
invalid. After the fix, a real server gave the expected output or a 400 for each of 15,346 more, which
were pipelined on six connections so that invalid and valid ones shared batches. The code that stores
an upload, counts the majority and fences a round is unchanged. I found no way for the new transport
to reuse a buffer that a thread still reads, or to pass an incomplete body on.

**Tests, harness and benchmarks.** No limit, seed or workload was loosened.

- `test_lifecycle.py` disables garbage collection before it forks the server, but `run_server` enables
  it again, so only the test's client is spared.
- The resource sampler's priority and the load generator's locked memory remove stalls that the
  harness caused. They excuse nothing.
- mosec is given the same JSON conversion as our server.
- The rounds generator limits its sockets' unsent bytes, so two builds must be compared with the same
  generator.
- The box's 4 MiB receive buffer was measured with `net.core.rmem_max` at 4 MiB. I could not test the
  usual cap of 208 KiB.
- b0a07b3 dropped a unit test of binary and JSON rows in one batch. This check sends that mixture.

**The check** had sent only compact JSON and whole uploads, in plaintext. It now also sends spaced,
nested, float and out-of-range pixels; slow, cut, resumed and corrupt uploads; and has a stage with TLS.
Two trial runs used two cores. `--seed 11 --stages tls` passed. `--seed 12 --stages 3`, with etcd's
`snapshot-count` lowered to 3, ran 67 rounds and was ended by my own timeout before it wrote its
history, so it has no verdict. Its logs show that etcd members joined 23 times and kept committing.

`--seed 7351` at d3250ce, on four cores while fault runs used the other 28, found no violation in any
of its four stages. All 13 planted violations were reported.

| Stage | 1 | 3 | 5 | 3 with TLS |
| --- | --- | --- | --- | --- |
| Answers on time | 32,607 | 95,896 | 40,902 | 35,214 |
| Late answers within the client's own lag | 0 | 3 | 0 | 1 |
| Receipts held | 69 | 244 | 120 | 77 |
| Slow or resumed uploads that got a receipt | 11 | 53 | 27 | 14 |
| Corrupt uploads, none with a receipt | 9 | 22 | 14 | 13 |
| Latency with the trainer stopped, ms | -1.3 ± 3.8 | -2.0 ± 1.4 | -3.4 ± 1.7 | +3.4 ± 3.8 |

That run still exited with status 1: its negative control broke nine rules, but not `wrong_output`. The
old disk held the same 12 updates that the lost version had counted, so the reused number named weights
whose log probabilities differed by 0.00001. The control now waits for a second commit, with the same
required rules. That stage alone, with the same seed, then reported all of them.

**The harness's P5 rule** (06f1efc) stopped using idle seconds in which serving took over 90% of the
device. The record of the run that it had flagged supports the reason: at an equal serving share, idle
and busy seconds had similar latencies. But it kept the busy seconds above 90%, which lowers the
estimate. With 0, 10 and 15 ms added to that record's busy seconds, it gave held, untested and
violated; with the limit on both kinds, held, violated and violated. I recommended the latter. Either
form leaves a box untested if it always serves more than 90% of the time.

The same run had four answers with status 200 after 150.0 to 156.2 ms, three of them in one batch. The
record has no timestamp from the box and no round-trip time, so it cannot show that the network
delayed them.

## The rewritten transport and spool

I read the changes from 0010ba7 to b786537, and reproduced each suspicion on a real replica.

1. **The spool could fill the disk, and then the round could not close** (42f8810). It checked free
   space only for an upload's first chunk. On a 400 MB file system, 250 slow uploads of 2 MB left 0
   bytes, and the close failed. Only a close or a restart frees the spool. 0010ba7 kept 255 MB and
   committed. The spool now checks after every 8 MB (e68f362): 255 MB stayed free, and it committed.
2. **A hung spool held memory without a limit** (42f8810). The prefix of a stalled upload was queued
   without waiting for capacity, and kept its whole buffer outside the budget. With 400 such uploads,
   RSS was 896 MB, against 126 MB at 0010ba7. It now waits (e68f362): 191 MB.
3. **One TLS client could cut another's connection.** If a fatal alert arrives during a shutdown,
   `unwrap` succeeds and leaves the alert in OpenSSL's per-thread error queue. The next read that would
   block then fails, on any connection. The sender needs no credential. Six alerts cut 6 other
   connections at e68f362, 3 at 0010ba7 and none at v0.1.0. The queue is now emptied (d9f67b8): none.
4. **A TLS request that arrived with its close logged a traceback.** One read returned both, so aiohttp
   lost the connection before its task took the request. Of chaos seeds 1000 to 1013, all seven with TLS
   failed on that alone. Such a request is now dropped (d9f67b8), and seeds 1000 to 1017 passed.

Two lesser defects remain. Neither gave a wrong receipt.

- A `close_notify` without a FIN does not reach `SO_RCVLOWAT`, so the replica notices it after up to
  2 s (1.86 s, against 0.03 s at 0010ba7). Until then it reports up to 256 kB too few. The check resumes
  without asking for the offset, and so gets some 416s with TLS.
- Of 40 requests pipelined behind an upload, only 31 are answered. v0.1.0 does the same, and the count
  matches aiohttp's queue of 32 messages. No box pipelines.

These found nothing:

- Random pipelined, refused, cut, reset and resumed uploads and cut downloads, with and without TLS,
  and with the receive buffer at the usual cap of 212,992 bytes. Every receipt was in the manifest, no
  memory stayed reserved, and the replica was idle afterwards.
- A TUN device with round trips of 60 to 150 ms, 5 to 50 Mbit/s, and an MTU of 576 or 1,500. No upload
  was slower at d9f67b8 than at 0010ba7. With 60 ms and 20 Mbit/s, 2 MB took 0.9 to 1.3 s, against 1.6
  to 1.8 s.
- A rolling upgrade from v0.1.0 and a downgrade, with TLS, including quorums of one old and one new
  replica. All 192 uploads were counted.
- Bursts of JSON bodies of up to 128 kB, which a box again converts after admission: no 504 in 7,200
  requests.

**Tests.** No limit, seed or workload was loosened. One test of early validation grew from 4 rows to 64,
because smaller bodies are now validated after admission; a new test sends bursts of those. Of 18
mutations of the changed code, 16 failed a test or hung it. The skipped release of memory now has a
test, and `TCP_WINDOW_CLAMP` has none.

**The check** sends updates of 2 MB, so its pause of 0.7 s still outlasts their time in memory. It now
confirms that with the upload's status. It does not send compressed updates, which wait for 2 s.

`--seed 5807` at 74a25e6, with etcd 3.4.16, on four cores, found no violation. All 13 planted violations
were reported, and the negative control broke 10 rules.

| Stage | 1 | 3 | 5 | 3 with TLS |
| --- | --- | --- | --- | --- |
| Answers on time | 32,063 | 111,961 | 37,719 | 41,216 |
| Late answers within the client's own lag | 4 | 2 | 0 | 0 |
| Receipts held | 62 | 221 | 52 | 67 |
| Slow uploads with a receipt; those seen in the spool | 5; 5 | 17; 17 | 7; 6 | 8; 8 |
| Resumed uploads with a receipt | 11 | 28 | 8 | 12 |
| Latency with the trainer stopped, ms | +4.2 ± 2.4 | -0.2 ± 1.3 | -6.1 ± 3.5 | -3.3 ± 2.6 |

`benchmarks/chaos.py` passed seeds 0 to 59 at that commit, with 1.7 million requests. At b786537, with
etcd 3.4.23, it passed seeds 60 to 69. So did `--seed 9264 --stages 3 tls`, with 134,965 answers, none
late, and 330 receipts.

## After the running sums moved to several threads

At 896c4bd, with etcd 3.4.23, `python -m tools.promise_check --seed 48163` passed, and so did chaos seeds
70-93. A run with seed 7351 was interrupted after 9 s, before it had a result.

Seed 7351 was stopped on purpose, because it had been used before. Seed 48163 had 196,033 answers and 445
receipts. Two answers were late, both with 5 replicas, and the check attributed them to stalls of its
client. All 13 planted violations were reported, and the negative control broke 10 rules. The chaos runs
had 684,060 requests.

A review of f989785 found no race that gives a wrong sum. The change of round, the duplicate check and
the addition share one lock with the snapshot in `reduce_terms`. Decoding runs outside the lock, with its
own decompressor and output array. `list_presummed` takes no lock, but its result is only a hint. Six
threads mixed duplicates, updates of adjacent rounds and reductions for 76 rounds: the 589 sums differed
from the direct sum by at most 4.2e-7 of its largest element.

## After the generator's tick and the larger upload budget

At 5a8da06, on a host that withheld 1-2% of the CPU time, **`--seed 27419` failed** with two late requests in 204,715; 141 more were
within the client's own lag. The cause and the fix are in [serving-scheduler.md](serving-scheduler.md#the-onset-of-an-overload-again).
Chaos seeds 94-117 passed. A differential test of `RankedWaiters` against the two classes' earlier queues matched on 5,395 schedules.

At 360962b the same seed passed, with 205,702 answers, 48 late within the client's lag, 508 receipts and all 13 planted violations
reported. So did chaos seeds 118-141. Ten of those seeds also ran on one core in place of two, and there seed 125 had three late
requests, the first after 151.7 ms, with eight boxes and three replicas with TLS on that core. That cause was not isolated.

At 1616add, on a quiet host, seed 27419 passed with 185,426 answers, none late, 435 receipts and all 13 planted violations
reported. Chaos seeds 118-141 passed again on two cores each. Seed 125 was not repeated on one core.

## Release 0.2.0: variants, the second record and the native device

The author of this section wrote none of the product before the fix below.

**Changes to the check.** The unchanged check (`--seed 6101 --stages 1`, at 58ed1cb) reported 18,620 wrong
outputs and 7 invalid weights, because it knew only the stable model.

- An answer is compared with the export of its variant. Every variant's digest must match its manifest
  and be on a majority, and update weights sum to 1 in each variant.
- A receipt may be rejected in a committed round only for a reason of the stable model, and only if the
  version has variants and the stable model kept its bytes.
- The stable model takes 0.4 of its step, so the limit on marker noise fell from 0.01 to 0.004.
- No variant may hold a marker of the current round. My first rule required one parent's markers, and
  failed twice on seed 6103 when boxes joined a private variant, which averages their models as
  documented. The markers must now lie within the range of the base version's models.
- The negative control also restores the second records and every box. It requires the same rules.
- A box that refuses every request for 8 s is a violation. I added this during the final runs and applied
  it to their records: at most 0.9 s.

**Findings.**

1. **A paused native box could refuse every request indefinitely.** With `--seed 6103 --device native` at
   58ed1cb, stage 5 failed: after a pause of 0.9 s, a box answered `overload` for the remaining 17 s. A
   pause during a batch raises the speed estimate above the deadline. If the box then spaces its batches,
   `check_arrival` refuses before `submit`, which alone asked for a probe. Now both do. The test is
   `test_paced_box_admits_again_after_a_pause_during_a_native_batch`, which gets no answer without the fix.
   The pause still enters the estimate, and the probes correct it. I then paused four native boxes on two
   cores 25 times for 0.4 s. Without the fix, the three busy ones answered nothing for 59 to 64 s; with it,
   for at most 0.8 s (one run each).
2. **One late answer is unexplained.** In seed 6101, a pipelined request with a `timeout` of 37.9 ms was
   answered after 38.2 ms, with no recorded stall. The client's time includes its connect, and stalls under
   3 ms are not recorded, so the record cannot show whether the box was late. It did not recur.

**Results** at 46101a0, after that fix. Each run had four cores of a 32-core AMD EPYC virtual machine, and
all five stages. Neither found a violation, both reported all 14 planted ones, and both negative controls
broke the required rules. Before the fix, `--seed 6102 --stages 3 tls` passed on the metered device.

| | `--seed 7411` | `--seed 7412 --device native` |
| --- | --- | --- |
| Answers on time | 222,503 | 283,155 |
| Answers from a variant | 84,633 | 246,960 |
| Late, within a stall of the client; of the server's run queue | 8; 0 | 1; 1 |
| Receipts held | 441 | 517 |
| Latency with the trainer stopped, 3 replicas, ms | -0.6 ± 1.4 | -0.2 ± 0.2 |

Not covered: `publish`, canaries, INT8, adaptation, a PyTorch model, and nodes without the second record.

**Three checks that their authors changed.**

- **The rolling upgrade** (e518381) had sound reasons and rules that were too wide. A round that the gate
  refuses is progress, but any skipped round with a rejected update counted, so a fleet that could never
  commit would pass. A reset after the drain was never admitted, but the window of 2 s could reach the
  new process. Now only a commit or the gate's refusal counts, the run must commit, and the window ends
  when the old process exits. One run with these rules passed, with 26 commits and no reset.
- **The fairness test**, from 15% to 30%, hid a real regression, and the manual's "within 30%" held only
  near the test's rates. In virtual time, beside a task at 900 requests/s, one at 250, 180, 150 or 100 got
  138, 127, 117 or 91 answers/s; with 0.1.0 it got 153, 149, 132 or 98. At 180 the ratio is 1.46, against
  1.09. No promise covers it. The manual and the changelog now give the figures; the scheduler is unchanged.
- **The restart test's wait** (cd1bdc6) is as strict as intended. Its log line follows the start of the
  member's process and precedes its joining, and the assertions are unchanged.

## After 0.2.0: damaged files, publishing, PyTorch and privacy

The author of this section wrote none of the product before the fix in finding 1. All runs had eight
vCPUs of an AMD EPYC virtual machine and etcd 3.4.23, unless they say otherwise.

**Additions to the check.** The table at the top has the rules. No earlier limit or rate changed.

- Each of seven kinds of replica file is damaged in two situations. In one, a bare majority commits and
  dies, and its damaged member returns first, with the replica that missed the commit. In the other, it
  returns while its peers hang but their etcd members run. A box returns with a damaged file at the same time.
- The markers now trace every model: each must be one of the base version's plus its listed updates. That
  also finds each model's parent, and so the boxes that may get it. Uploaders claim a drift in groups of one
  to three, stay away in some rounds, and ask for every variant with their own credentials.
- The PyTorch model pads its features with zeros, so that 384 weights of the heads get no gradient and
  hold the markers, also when only scales are trained.
- INT8 answers are recomputed through the documented Python interface, to the same 0.001 in log
  probability. So the check shows that boxes serve the named weights, but not that the quantiser is right.
- The stores are compared by running stock etcd alone on each stopped replica's files.

**Negative controls.** Stages `3` and `no-record` plant 29 violations in their own records. Release 0.2.0 is
a real one: `--seed 8103 --stages 3 --only "damage etcd" --repeats 3`, on two cores, reported a version that
decreased (65 views) and was reused (11), a replica that never recovered, and steps of one or two boxes in
the stable model. The run ended at its ninth fault.

**Findings.**

1. **`mirabel restart` after `mirabel restore` started a new fleet at version 1** (seed 8101, 4 of 4 stages).
   The launcher kept each node's configuration from its own start, so the replicas saw the bootstrap mark
   and no `[restore]` table. The runbook says to run `up`, but nothing refused this order. `restart` now
   reads the file again: `test_a_replica_that_is_restarted_after_a_restore_starts_from_the_backup`.
2. **A restored replica answered 401 to valid credentials** for up to 1.5 s, in most restores of 3 or 5
   replicas, because it read the table of generations before the restore had written it. A box then waits a
   minute. Fixed in 1658018, and not seen since.
3. **A box refuses every request with `no_model` while it changes precision**, for 0.13 s with this model,
   because it measures its speed again. P1 allows that, but the manual did not name it. It does now.
4. **Four requests were late by more than any one measured stall**, all on a machine whose host withheld
   over a third of the CPU time that it asked for, and where 700 to 900 replies a stage were late within a stall.

   | Seed, stage | Reply | Deadline | Longest stall |
   | --- | --- | --- | --- |
   | 8102, `scales` | 504 after 107 ms | 74 ms | 22 ms, in the run queue |
   | 8106, `scales` | 504 after 184 ms, 0.35 s after a boot | 150 ms | 19 ms, of a core |
   | 8106, `int8` | 504 after 187 ms, 0.4 s after a boot | 150 ms | 31 ms, of a core |
   | 8106, `torch` | 200 after 33.8 ms | 30.3 ms | 3 ms, of the client |

   On that machine, in seed 8102, the overloaded box also answered only 60% and 69.7% of its peak in two
   windows, amid repeated stalls of 12 to 60 ms. Writing 12 GB of memory before a run did not reduce the stalls.
5. **On two cores, a PyTorch box refuses late while it loads its first model** (seeds 1 and 8107, 88 replies
   each). Four boxes started at once, and `no_model` came after up to about 0.3 s, with no stall of the server's
   main thread. Nothing had been admitted. The likely cause is the loading thread, which holds the GIL at a low
   priority; I did not isolate it. It did not occur on eight cores.

**Rules that were wrong, and what replaced them.** Each was corrected, and the same record checked again.

| The rule | Its false report | Now |
| --- | --- | --- |
| `not_on_majority` | One holder was damaged and the other down, so both ready replicas lacked a model. They had it 0.2 s after the holder was ready | A damaged replica counts as a holder until 3 s after the last replica listens |
| The same | Versions after a backup were missing after its restore | A restore ends the duty to hold them |
| `small_stable_step` | One box's update of all zeros was counted, and the model kept its bytes | Equal bytes are no step |
| `stopped_serving` | Finding 3 | `no_model` is allowed if the next answers, within 1 s or after an outage, have another precision |
| `freeze_ignored` | A restore raises the round of a frozen fleet | A freeze ends at `resume` or `restore` |
| `publish_ignored`, `promote_ignored` | A failed command took the commit of its successful retry | Successful commands are matched first |
| `collapse` | The last window was shorter than 2 s | It is not judged |
| `export_differs` | The check read a variant's stored file under the wrong version | Versions are sorted as numbers |

Apart from these, seeds 8101, 8102 and 8104 to 8106 had no violation in 24 stages on both devices.

### The final runs

At 483f951, all ten stages ran on both devices, side by side on ten machines, with seeds that had not been
used. No rule of P2 to P5, privacy, canaries, commands or stores was violated, no request was lost, and all
2,129,650 answers matched their exports. Both negative controls broke the required rules.

| | `--seed 9311` | `--seed 9312 --device native` |
| --- | --- | --- |
| Share of the requested CPU time that the hosts withheld | 11% to 47% | 6% to 32% |
| Answers on time | 931,136 | 1,196,868 |
| Answers from a variant; in INT8 | 470,841; 114,150 | 764,344; 132,179 |
| Late within a stall of a core; the client; the run queue | 1,637; 176; 21 | 24; 17; 0 |
| **Late beyond any one stall** | **8** | 0 |
| **Windows under 70% of the peak** | **5** | 0 |
| Receipts held | 1,951 | 2,056 |
| Damaged files of replicas; of boxes | 120; 66 | 118; 55 |
| Private models, none disclosed | 201 | 286 |

Three changes landed during those runs, the last of them 36a24de. Eight short stages then ran on it with
`--seed 9313`: `scales-int8`, `tls` and `1` on both devices, `int8` on the metered one and `torch` on the
native one. They had 593,561 answers on time, 339 late within a stall, **4 late beyond one**, and no other violation.

**So P1 failed on the metered device**, and those stages were not run again:

| Seed, stage | Reply | Deadline | Longest stall | What the record shows |
| --- | --- | --- | --- | --- |
| 9311, `3` | 200 after 41.0 and 34.3 ms | 39.4 and 33.8 ms | None | The excess is below the 3 ms from which stalls are recorded |
| 9311, `3` | 200 after 66.8 ms | 47.9 ms | 13 ms, of the client | Not isolated |
| 9311, `3` | 504 after 44.1 and 173.1 ms | 41.7 and 150 ms | 4 ms each | The box reports `stalled`. Not isolated |
| 9311, `scales-int8` | 200 after 73.6 ms | 39.4 ms | 32 ms, of the client | That stall leaves 2 ms |
| 9311, `int8` | 504 after 162.6 and 156.4 ms | 150 ms | 3 ms | The box reports `slowdown`, 0.1 s after a swap. It had waited 28 ms in the run queue during the load |
| 9313, `scales-int8` | 504 after 256.8 and 242.0 ms | 150 ms | 89 ms of a core; 62 ms in the run queue | The box reports `stalled`. The rule does not add stalls of different sources |
| 9313, `scales-int8` | 504 after 168.4 and 166.2 ms | 150 ms | 11 ms, in the run queue | The box reports `slowdown`. Not isolated |

Stage `3` ran on the host that withheld 47%. It had 1,433 of the explained replies and all five low windows,
in which the overloaded box answered 67% to 69.8% of its peak. The promises assume a host that gives the
server the CPU, so these runs neither show nor exclude a fault. The four `slowdown` replies, with a PyTorch
model, are the likeliest to be the product's own.

One planted violation, `changed_without_update`, went unreported in the native `no-record` stage: the
round that it chose left nothing to hide. It now takes a round that founded a variant, and the same record then
gave 29 of 29, like the other three.

## Workers, replay, templates and splits

The author of this section wrote none of the product. The runs found no fault in it.

**What the check did not reach**, and now does:

| Gap | Change |
| --- | --- |
| Loopback replicas have no workers, and the partial pauses took every child of a replica for etcd | Processes are selected by role. With workers, each stage has five more faults, and each fault first waits until `cluster.json` lists every worker |
| Every request id had an escape sequence, for which a box creates no template | Four ids in five have none. 56% of the requests are now eligible; the record cannot show how many matched a template |
| No variant had the six contributors that a split needs | Eight uploaders found one, and move it in two directions while the leader is killed. It split in all 14 stages with a whole model |
| A whole model has no early commits with a 3 s period | They are enabled. That gained little: in three stages that I examined, 1 of 69 commits came early |

Low-rank kernels needed no change: 32 of the 40 stored models of one `scales` stage had nonzero coefficients. The check
compares answers with the folded export, so it does not show that the folding is right. Load shedding needs a latency
target, which these clusters lack, so it is not covered.

**Rules.** No limit changed.

- The rule that explains a late reply added up simultaneous stalls of different cores, and so credited a 154 ms request
  with a stall of 256 ms. They now count once. The earlier sections' counts of explained replies used the laxer rule. A
  stall of any core still counts, whether or not the server ran on it.
- The check's uploaders had trained only the stable model. A rejection is now judged against the model that the update
  trained, and `variant_evicted` is valid if that round gave the variant's number to a new one.

**Trials**, at 23b5be8. With workers and `--seed 10101`, before the other changes, `3`, `scales-int8`, `control` and the
native `tls` passed. My first split step looked for contributor counts in a replica's status, which has none. It timed
out in the metered `5` and the native `scales`, although their manifests list the variants, and I stopped two more stages.
The two reported `not_recovered` and `round_lost`. `scales` also ended before its last exports, and so reported
`export_differs`, `variant_dropped` and 1,005 answers from a variant that a manifest lists but that was not yet
exported. Those four stages started again, with the same seeds and the corrected step.

**The final runs.** Each stage ran once with the finished check, and all 20 passed. They ran while the last fixes
landed, so only seven are on the newest commit. An asterisk marks two workers per replica.

| Commit | `--seed 10211` | `--seed 10212 --device native` |
| --- | --- | --- |
| 23b5be8 | `1`, `tls`, `torch`\*, `int8` | `1`\*, `5`, `scales`\*, `scales-int8` |
| f3759b7 | `control`\* | `tls`\*, `torch`, `control` |
| 470c85d | `scales` | |
| e9beb08 | `3`\*, `no-record`, `5`\*, `scales-int8`\* | `3`, `no-record`\*, `int8`\* |

| | Metered | Native |
| --- | --- | --- |
| Answers on time | 1,143,330 | 1,424,155 |
| Late within a stall; beyond one | 635; 0 | 3; 0 |
| The worst window, as a share of the peak or the offer | 75% | 99% |
| Receipts held | 2,551 | 2,364 |
| Damaged files of replicas; of boxes | 126; 54 | 156; 52 |
| Private models, none disclosed | 166 | 467 |

The stages at 23b5be8, and the metered `3` and `no-record`, ran on two AMD EPYC machines with eight vCPUs. One host
withheld 24% to 34% of the requested CPU time and had 605 late replies; the other withheld 2% to 4% and had 33. The
rest ran on eight of the 32 vCPUs of an Intel Xeon machine, beside other work, and had none. All four long stages
reported 29 of 29 planted violations, both negative controls broke the required rules, and no node logged a traceback.

## The last series of 0.3.0 and 0.4.0

In one run of all ten stages on each device, half of them with `MIRABEL_WORKER_COUNT=2`, P2 to P5 held, no
request was lost outside its box's own outage, and every answer matched its model. **638 replies were late**, each during a
measured stall of a core or of the client that was long enough to explain it. Those runs accepted a stall of any core; the
check now requires the server's own, so some might fail it. Each stage had eight vCPUs of an AMD EPYC or
Intel Xeon host. One host withheld 24% to 34% of the CPU time, and had 605 of those replies.

| Options | Answers on time | Late during a measured stall | Late otherwise | Windows under 70% of the peak rate |
| --- | --- | --- | --- | --- |
| `--seed 10211` | 1,143,330 | 635 | 0 | 0 |
| `--seed 10212 --device native` | 1,424,155 | 3 | 0 | 0 |

Seven of those 20 stages ran on the final source of 0.3.0, and the others shortly before it. **An earlier series, with seeds
9311 to 9313, failed P1**: 12 replies that no stall explains took up to 257 ms, and five windows were under 70% of the peak rate.
After two fixes, four of its stages were repeated, and had one such reply.

**Those seeds also failed P1 shortly before 0.4.0**, on eight cores of a busy 32-core host. Seed 9311 (stages `3`, `int8` and `scales-int8`) passed one run of three;
the others had 1 and 3 replies that no stall explains, of up to 159 ms. Seed 9313 (`scales-int8`) passed two of three, and had 11 in the third.
After [one more fix](bug-runtime-threads-spin.md), five runs of single INT8 stages passed. In one further run of each command,
9313 passed, and 9311 failed stage `3` with one such reply: 97 ms against a timeout of 83.

## Release 0.5.0: partitions, gateways, labels and an upgrade

The author of this section wrote none of the product.

**The problem.** The check could only pause a node, which unlike a partition stops its timers too. Its boxes had one
worker and no TLS, its gateways shared their replica's fate, and it only asked whether a label was accepted.

**Partitions.** Four stages now start from `mirabel init`, with a network namespace for each node.

| Way to cut a link | Why, or why not |
| --- | --- |
| A TCP proxy for each link | Not built. etcd's members learn each other's addresses, and a proxy's kernel acknowledges what it drops |
| A blackhole route | Not built. The sender gets an error at once, which is the easy case |
| `tc netem` | The machine's kernel lacks it, so slow links stay uncovered |
| A static neighbour entry with an unused MAC address | Chosen. The loss is silent, one-way and for one pair of nodes |

**Labels.** No interface shows which frame a label got, so the check follows each box's label log and stored update with a
reader of its own. A stored row must equal a posted one in its pixels, task, label, version and variant. A fifth of the
requests share one id. For each disk of a box, the stored labels must not exceed those that counted updates claim, those that
still wait in the log, and those logged as dropped. An update must not claim more than it newly uses up. In the first `labels`
run that balanced exactly on all four boxes, apart from 80 labels that counted again after a restore had undone their round.

The check trusts an update's claim of how many labels it trained on. A metered box in a surge trains on few: 126 of 19,733 in
one stage. So the `labels` stage has native boxes and a small log, and 19,415 of its 68,861 were counted.

**Findings.**

1. **An agent that started one version behind crashed in a loop** while labels of drifted frames arrived, and so never got
   the new version. Its selector had the new reference for inputs, but no detectors until that version was installed. One box
   was stuck for two minutes, with 42 crashes in the stage. On a link of 1.6 Mbit/s a booted box crashed 9 times in 35 s and
   stayed on version 1; with no commit before its boot, it never crashed. My first guess, a start during an outage, gave no
   crash. Fixed in 38890206.
2. **A box that returns with an old disk counts labels again**: 105 of 60 accepted ones, against at most 60 with its disk kept.
   Which labels are used is known only to that disk. Each update still counts once, so P4 holds. The rules above judge each
   disk by itself, and so allow this. It is now in the fault model.
3. **A kill can lose the report of dropped labels**, which the last series found. The agent deletes the tombstones of evicted labels
   and then logs their number. A box was killed 43 ms after a round began, and never reported 237. Killed at the first deletion, a
   box failed to report 10 and 5 of 300 labels; killed a second later, none. The labels were unusable by then. It is open: logging
   before each deletion would overstate instead. The check showed only 89, since labels of a round that a restore undid can
   be both counted and dropped, and so hide as many lost ones.
4. A gateway process once logged aiohttp's `readany() called while another coroutine is already waiting`. No rule was broken.

**Rules that were wrong, and what replaced them.**

| The rule | Its false report | Now |
| --- | --- | --- |
| `private_model_disclosed` | One box's update of zeros changed a public variant, whose other heads were refitted on the gate's data | The check reads the update. Zeros make no contributor, which is stricter for a step of three, and with only zeros the backbone must keep its bytes |
| `weights_differ_from_manifest` | A merge of three private variants was quantised in steps of 0.0137, and an unused marker was off by 0.0054 | A new merged variant may be off by half of its measured step, up to 0.01. A counted marker is at least 0.027, and other models keep the limit of 0.004 |
| `round_lost` | `versions --json` adds an empty `absent_counts` to a manifest of 0.4.0 | That field is compared as empty |
| `labels counted_twice` | After two log segments were deleted, new labels reused the positions that the stored update had counted | An update that was on a disk at its start counts only labels that were there too |
| `collapse` | The check's own surge ended in the middle of a window | That window is not judged, like the last |

With TLS, a request's time starts after its handshake. Of the 54 rules, 31 had a planted violation; now each has, and a test
keeps that so. The check also mistook the status that a cut-off replica gives an unverified credential for a whole one.

**Trials**, on six cores of a busy 32-vCPU machine, while the last fixes landed.

| Stage, seed | Result |
| --- | --- |
| `tls`, 1, before the additions | Passed, with 235 replies late within a stall |
| `partitions`, 4 and 5 (twice); `upgrade`, 6 (twice) | Ended by faults of the check. The last two shared the six cores, and a command then took up to 36 s. They showed finding 1 |
| `upgrade`, 6 | **One window at 68% of the peak**: a box of 0.4.0 in the load's first 2 s, amid stalls of the client. 62 late within a stall |
| `cores`, 7 | Passed. 30 late within a stall |
| `labels`, 8 | Passed with the corrected rule for merges. 3 late within a stall |
| `partitions`, 8 | **One answer took 38.9 ms against a timeout of 37.5**, with no stall of 3 ms or more. 158 late within a stall. 54 of 54 planted violations |
| `control`, 9 | Broke the required rules |
| `scales-int8`, 9 | **One 504 after 171 ms**, with 20 ms in the run queue. 136 late within a stall |
| `no-record`, 9 | Passed with the corrected rule for deleted segments. 5 late within a stall. One planted violation named variant 5, which now can exist, and went unreported; it names 99 |
| `1` and `labels`, 10; `pipelines`, 11; `5`, 12 | Passed. 7, 14, 0 and 9 late within a stall. All 63,041 stored labels of `labels` balanced |

### The last series of 0.5.0

Every stage ran once at 66d25619 with `--seed 50731`, five at a time, each on six or seven vCPUs of one AMD EPYC virtual machine
with etcd 3.4.23. The time that the hypervisor withheld was not recorded. An asterisk marks two workers a replica.

| Stage | Device | Answers on time | Receipts | Late within a stall | Violations |
| --- | --- | --- | --- | --- | --- |
| `1`\* | Native | 129,826 | 223 | 7 | |
| `3`\* | Metered | 293,954 | 649 | 333 | |
| `5` | Metered | 78,355 | 177 | 7 | |
| `tls`\* | Native | 161,369 | 259 | 144 | |
| `no-record` | Metered | 259,123 | 546 | 249 | |
| `torch` | Native | 98,864 | 173 | 0 | |
| `int8` | Metered | 93,541 | 205 | 28 | |
| `scales` | Metered | 78,087 | 199 | 2 | |
| `scales-int8`\* | Native | 186,218 | 311 | 0 | |
| `pipelines` | Metered | 79,073 | 194 | 1 | |
| `upgrade`\* | Metered | 219,459 | 441 | 292 | |
| `partitions`\* | Metered | 269,801 | 692 | 82 | **A 504 after 58 ms** against a timeout of 51, with a stall of 4 ms |
| `labels`\* | Native | 294,708 | 446 | 122 | **Finding 3** |
| `cores`\* | Native | 237,989 | 488 | 510 | **4,714 requests with no reply, 353 late, 125 refused for lack of a model, and 2 low windows** |

The negative control broke the required rules, `3`, `no-record` and `partitions` each reported 54 of 54 planted violations, and no
node logged a traceback. Most of the late replies within a stall were within the client's own, which runs near its limit.

**The failure of `cores`.** For that stage's first two minutes, another fleet's benchmark still ran on the cores of three of its four boxes.
Before any fault, the box with one core and TLS waited 60% of the time in the run queue. It answered late or not at all for
about 35 s, and its supervisor restarted the server as hung. All but 7 of the unexplained replies were that box's, in that time.
Of those 7, one came after the benchmark had ended. The promises assume a host that gives the server the CPU, but the box
did not shed its load either. The client opens a connection for each waiting request, so handshakes are the likely cause. I did not isolate it.

To tell the product from the host, `cores` ran three more times, on eight otherwise idle cores each:

| Options | Answers on time | Late within a stall | Violations |
| --- | --- | --- | --- |
| `--seed 50732 --only "kill the"` | 41,711 | 34 | |
| `--seed 50733 --only publish` | 53,460 | 19 | |
| `--seed 50731` | 222,641 | 44 | **A 504 after 76 ms** against a timeout of 50, with a stall of 7 ms |
