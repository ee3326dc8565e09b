# The fixes of 0.4.0, and their costs

That release only fixed bugs. [The notes](bugs.md) have each one's cause and test.

## Fixed: lost data

- A replica discards its log only on evidence that its own disk is damaged, and an intact database repairs the others. Without a
  majority, `backup` saves the newest intact copy and says so. Stale reads and a damaged SQLite log are detected.
- A replaced machine, old copies and a restore drill can no longer disturb the fleet or start a second one.
- An update that was sent on time counts although its replica dies silently, the leader changes or the link drops. One that was
  refused never counts. Manifests have the task weights that were used, and one box cannot cancel the others' statistics.
- `backup` succeeds under traffic and with a lost old file. A restore keeps this directory's later credentials, revocations, tags
  and task indices, and gives no box another group's variant.
- A command takes effect once and in order, or is abandoned within 15 s of its client's last contact.
- `accepted` means that a label and its frame are on the disk. Labels no longer count twice or get lost in a round without
  training, and stored frames survive an unset clock.
- A round waits for a backlog that is draining, for copies over a slow link, and for uploads on a replica that no peer can call.
  A wrong clock cannot shorten it. A box sends an update again if every disk lost it.
- A box replaces a damaged witness, and trains no task on the labels of an earlier task with the same index.
- A restore that follows another directory's revives no credential, and `versions --since` lists a restore.
- A box keeps frames for 120 s of a surge, and for 90 minutes under a clock that is ahead. A resent label is logged once, sparse
  labels train scales, and a box whose trainer is starved keeps its weight.
- A running box keeps storing labels, frames and models if their files are deleted. Stored frames survive a full or read-only disk and a failed read, and a
  repeated label is confirmed only after an fsync.
- After a restore, a running box reads labels for the task that now has their index or name, and a box from another directory counts
  for the rule of three from its first request.
- Two damaged databases are rebuilt from an intact one that is thousands of entries behind.
- A later restore revives no viewer or operator credential, undoes no tag that a replica of 0.3.0 answered, and reserves no task that
  conflicts with the backup's gate data.
- A box with a round trip of over 2 s gets its updates counted. An old model or label file that cannot be deleted blocks nothing.
- A rebuild of five replicas overwrites no intact database, and a running replica checks its database before a restarted peer can
  receive it. If a damaged leader still overwrites an intact database, `backup` can save the overwritten one.
- Stored frames survive a failed fsync, a hung disk, an index that is unreadable at one boot, and an id that repeats on a read-only
  disk. They also survive boots with falling clocks. Segments that cannot be deleted stop no store whose files leave space.
- Labels count in a round although a restarted box accepted them before it reached a coordinator, or had the round's model.
  That holds after a second restart too, and if it first connects during a later freeze. An agent that restarts late in a round can still upload that round's update.
- A database that is damaged while its replica waits for a quorum no longer overwrites a returning replica's, even if a
  full disk or a pause prevents its check. A replica that is too full for that check keeps the quorum when an up-to-date peer restarts.
- Stored frames survive an intermittently full disk and frequent restarts, and the last ones before a shutdown or a kill are fsynced.
  Frames that wait for a read-only disk are kept. The log behind `served` is fsynced every 30 s.
- A label is `ambiguous` if its id also named a different frame that was refused, with stored frames also before a clean restart. A retry with the same body keeps its label.
- `rollback`, `publish` and `promote` through a slow or distant replica skip the open round, once the leader is upgraded. That round
  could commit early, and prune the rollback's target. If the command's replica fails, a retry that reaches another within 25 s of the fence still skips it.
- After a lost quorum or a restart, a box sends its stored update to a round that is still open up to 60 s after its end.
  It no longer sends a refused update again after a restart.
- A round waits for a flood that is still arriving over a shared link, and for the boxes' retries when a quorum returns after its end.
- Stored updates count when a quorum returns near or after the round's end beside a silent replica, with round trips of up to 0.6 s
  ([not always at 1 s](bug-long-round-trip-misses-returned-quorum.md)). So do those of a box that restarted in that outage, at most 60 s before the end.
- Stored frames survive a clean stop while one index cannot be fsynced. If it cannot be copied either, the store is emptied, and no label reaches a waiting frame that repeats a deleted id.
- A box sends an upload's headers before its body, so that a replica sees an upload on a slow uplink sooner.

## Fixed: wrong answers

- Versions never fall on a pipelined connection. The server and the trainer verify each model file that they load, and a canary
  is never mixed with the stable model. A box keeps its version if the next cannot meet the deadline.
- `publish` compares a model with the stable one on tasks, classes, input, precision and a random sample of the gate's rows, and
  refuses one that boxes cannot download.
- A JPEG that lacks pixel data is refused. Float images with a rounding error, class directories and CSV headers are read correctly,
  and `gate-data` takes the file that `fit` wrote for a new task.
- PyTorch modules are served as written if they share tensors, read `.data`, write in place or branch on a length. Some of these
  now run in PyTorch, in float32, and log `serving_with_pytorch`.
- A clean camera stays on the stable model unless the gate found the variant harmless. A faulty box is isolated, also on a variant,
  and the last boxes of a variant keep learning. A change of the gate's accuracy by `gate-data`, `publish` or `rollback` raises no false alarm.
- A box with only a few labels trains on them, and an overloaded metered box keeps its weight in the round (`no_compute`).
- A reboot or an outage moves no clean camera to a variant, and a drift in a variant's first round raises an alarm.
- A module that loops over `range(x.shape[0])`, branches on a Python value from a call such as `torch.equal` or `numel`, or writes by
  `|=`, `out=` or `.data =` is served as written.
- `publish` notices another image size with numbered classes. A disk that turns read-only in a swap lowers no version.
- A module that broadcasts a value over masked rows (`x[mask] = row`) is served as written.
- A clean camera that moved to a variant without labels returns to the stable model once it has some.
- A PNG whose pixel data fails its checksum is refused. Empty cells in a CSV column of masks mean no class.
- A module that reads an activation's `.data`, or passes a tensor to `torch.tensor`, is served by PyTorch.
- A `rollback` after `gate-data` gives boxes the error rates of the current data.
- `//`, `%`, floor division and `atan2` are served as PyTorch computes them. Exports are also probed with zeros and negative values, and
  `init`, `up` and `fit` need `--force` if the two runtimes answer real rows differently.
- Those commands refuse a backbone that depends on its batch's extreme values, and a dataset of another datatype than `--weights` states.
- A stored model whose rows depend on their batch, as with `x - x.min()`, is detected by a probe and answers each row alone.
- `atan2` after a downscale, logarithms of a sigmoid, `cosine_similarity` of small vectors, `softplus` with a low threshold and
  `binary_cross_entropy_with_logits` are served as PyTorch computes them. INT8 handles a layer whose output a TorchScript loop reads.
- CSV masks of NumPy 2 scalars are read as masks, and `[nan, nan, nan]` is no label.
- `init`, `up` and `fit` compare up to 64 rows with a second process, instead of two, to find a constant that differs between processes.
- `>>` on signed tensors, shifts by a variable count, `any` on numbers, `== -1` on `uint8` and integer `clamp` with a float bound are served as written.
- A PNG that lacks rows is refused.
- A rolling restart or idle rounds no longer split a variant of three boxes.
- These are refused: masks with `None` or gaps, an archive that would reorder a model's `np.int64(N)` classes, and floats on another scale for a UINT8 model.
- A rollback ends the alarms that the withdrawn model raised, on a box that has had the earlier model since its start.
- A module that raises an error or is not finite in bfloat16 trains in float32.
- Labels with class names stay valid after a rollback to numbered classes.

## Fixed: security, crashes and late replies

- TLS errors, lossless JPEG files, rejected requests and unread replies no longer crash a node or fill its memory. Other local users
  cannot reach a replica's workers.
- No box has over two thirds of a shared step, or can set the fleet's task weights.
- A hung, slow, full or partly unreadable disk, or a wrong secret, on one replica no longer stops the others.
- A box finishes a download over a bad link, and survives failed model loads, unreadable blocks and leftover temporary files.
  `served` is right after a clock correction or a suspend.
- Modules with activation checkpointing train, and FP32 models are probed within their own range.
- A box reads new connections, pipelined bursts and large bodies in time, in a surge and after a pause, whose expired
  connections no longer delay new ones. A swap no longer disconnects a client that reads slowly.
- A new box gets no file that reveals a step of one or two boxes, also from 0.3.0, and a restore counts every box of the fleet's directory for the rule of three.
- A single replica starts after a failed read of its record, and line ends in bodies close no connection.
- A cut transfer of a model, update or sum between replicas continues, and most drills of 0.2.0 halt nothing. Admission predicts deep PNG files.
- `revoke`, `enroll`, `viewer-credential` and `rotate operator` return only when no replica accepts the old credential.
- An exception in a replica's monitoring no longer ends its process. `publish` and `gate-data` no longer expire on a slow uplink.
- A slow or dead nameserver no longer stops a majority or a restart, and `init` accepts a DNS name with a final dot.
- A booting box sends no late reply, and a request that crosses the close of an idle connection gets a 503.
- Under a CPU quota of less than one core, requests no longer wait on training. Nor do they wait for a model's load on several cores.
- With a latency target, periodic stops seldom make requests late. Slow readers of metadata no longer block a swap without limit.
- A paused replica with little spare CPU rejoins in seconds. `backup` waits up to 15 s for a slow read or handshake.
- A box answers with its old version while it measures one with another runtime or precision.
- `gate-data`, `publish` and `rollback` succeed although their copy between replicas outlasts a round.
- Revoking a box no longer turns off the rule of three, so enrolling it again reveals no other box's step.
- A replica holds one copy of a large file that a peer fetches, instead of three.
- Around a swap, a batch no longer waits for ONNX Runtime's spinning threads.
- `publish` accepts a file whose input has another name. The fleet keeps its own.
- A replica exits although SIGTERM arrives as its database check ends. One whose disk hangs during its replacement delays another's
  by 60 s, and no longer without limit.
- Under periodic stops, a box leaves its clients the ordinary margin before the deadline too.
- After a restore, a box that another directory enrolled and revoked counts for the rule of three, if you repeat either command before `resume`.
- An overloaded box at real-time priority, with one core to itself, loads new versions and rollbacks.
- A parameter with no dimensions no longer crashes `fit` or a trainer.
- `rotate authority` updates the directories from `enroll --output-dir`.
- An etcd leader with a slow link transfers the leadership to a replica with fast links, if both are upgraded.
- A box that joins a fleet of one or two after a `publish` gets no earlier model that reveals a step, except [with a canary](small-steps.md).
- The last version without a canary is stored while the canary exists, unless 0.3.0 has already pruned it.
- The dashboard waits up to 10 minutes for a rollback while its replica answers.
- A model from before a small fleet's step stays withheld from later boxes after that step is pruned.

## Fixed: wrong reports

- The box, `boxes`, the metrics, the dashboard and `report.html` all count a reply after the deadline as late.
- A box whose server hung shows as `hung` for five minutes, and a quiet box in an early round as `early_round`.
- The dashboard names a version's canary, dates commits correctly, and shows a gap or "unknown" after an outage. `report.html` gives
  the surging boxes' share of each model.
- A restarted replica no longer counts earlier rounds again, and revoked or silent boxes no longer prevent an early commit.
- `init` and `up` can be run again after they were killed.
- `explain` keeps a round's reason, and shows a later report beside it. After an outage of the replicas, a box is `unknown` until it reports.
- `mirabel check` reports a collapse on shared cores or after a restart, and a wait for the trainer on a nearly full device.
- A late refusal is counted once, also at the connection limit. A failed ONNX export prints no graph.
- `fit --refit-heads` needs no `--force` for a class that never had a row, if this release's `fit` wrote `--weights`.
- A request whose client gave up during a stall counts as late, and is not computed.
- The dashboard shows a ten-digit version whole, and clears a round's participants at a sign-in.
- A skipped round whose updates are all corrupt has the reason `every_copy_corrupt`, not `no_updates`.
- A round whose updates all have no step is skipped as `no_compute`, and commits no new version.
- `mirabel check` no longer blames a paused trainer for the refusals of a restarted box that waits for a coordinator.
- A label that follows the next commit counts in the live error of the model that answered.
- A replica that waits for a silent peer names its own disk's defect.
- `served` keeps the entry before a swap that a power cut tore, also in existing logs.
- A delayed report of a box's previous boot no longer doubles the live error's counts or the total of late requests.
- `status` names a missing `[restore]` table instead of advising a restore. `fleet_boxes{state="silent"}` omits revoked boxes.
- A task that only a canary has gets a live error in `status`, `/metrics` and the dashboard, and `boxes` names its alarm.
- A request that is refused before decoding counts with all its rows, in the metrics and the demand report.
- `mirabel load` reaches a box whose name has several addresses, such as `localhost`.
- After every replica restarts, one box's alarm no longer starts early commits.

## What the fixes cost

| Change | Cost |
| --- | --- |
| All fixes together, [on saturated cores](whole-fleet.md#an-hour-with-200-boxes) | With 200 boxes on eight cores, 34% and 47% fewer updates counted than with 0.3.0 (two paired runs). In the second pair the boxes' servers took 20% more CPU time |
| All fixes together, [on a dense host](bug-dense-host-collapses-sooner.md) | With 62 boxes on two cores, a request takes a server 202-212 µs instead of 176-192. With 120, which overload those cores, about 1,700 answers a second were on time instead of 4,200-5,200 (one run). [1,000 boxes](../docs/performance.md#1000-boxes) now fill 32 vCPUs, and had more late requests and dropped updates than with 0.3.0 |
| Durable labels | A label request takes 2-5 ms instead of 1-2. A label that is posted alone writes 5.6 kB instead of 0.8. Remembering ids takes up to 14 MB. Behind a slow disk, a label request can wait 30 s |
| Waiting for a failed replica's boxes | A round that ends soon after a failure, restart or election commits up to 8 s later |
| Ordered versions | If pipelines delay a swap for 2 s, the box refuses with `no_model` for at most one deadline |
| Verified and durable swaps | Two more fsyncs for each swap. The trainer copies each version's file into memory |
| Strict JPEG decoding | Admission counts a zero-padded file twice, and a Motion JPEG frame three times |
| Limits on decoding | Large JSON, gzip and label bodies get at most 30% of the server's time, on an idle box too. At 250 JSON frames of 96 px a second, 3 to 11% were refused (two runs); 0.3.0 refused none |
| A replica with no quorum | After 5 s it serves no downloads, and only its own health where the figures need a credential |
| Bounded connections of a replica | Replicas repeat their TLS handshakes after 2 s of idleness. A request head over 32 kB gets 431 |
| A single replica | Two more fsyncs for each write of metadata |
| The limit on one box's share | A busy box with two quiet partners learns more slowly |
| The weight of overloaded boxes | The stable model moves less during a burst above their capacity |
| Modules hold copies of their weights | A process with ResNet-18 needs about 25 MB more, and 0.5 s longer to start |
| Waiting for a backlog | Such a commit comes up to 40 s later, and a stuck round with uploads in flight is reported after 70 s instead of 30 |
| Deadlines without the wall clock | After every replica's machine reboots, the next commit can come up to one period later |
| Commands that expire | Two more entries in etcd's log for each write |
| The stable model for new cameras | Beside a variant that is not harmless, a box always downloads the stable model's delta too |
| Clean cameras after a reboot | A camera whose drift began while the box was off moves only after its alarm |
| Withheld steps of a small fleet | A new box downloads one whole model instead of deltas |
| Counting every box after a restore | A box that was never deployed counts, even if revoked. So does a mistyped id that is enrolled or revoked before the first round ends |
| Reasons that never change | Up to one more report (1 kB) in a round without an update |
| Frames kept through a surge | Up to 45 MiB instead of 16, with the reference model |
| Labels logged once | A box reads its label log at each boot |
| A restore after another directory's | The viewer may need a new credential, and `restore` may write one for the operator |
| Old replies leave before a swap | A client that stops reading delays a swap by up to `transfer_timeout_s` plus 2 s |
| Masked assignments | A module that broadcasts over a mask runs in PyTorch, in float32; `torch.where` avoids that |
| Sparse labels train scales | A batch can hold frames that are hours apart |
| A trial for a camera without labels | One more trial every 30 s, until it is decided |
| Immediate revocation | Commands that replace a credential take 5 s while a replica is down, cut off or runs 0.3.0 |
| Commands sent in parts | A new connection for each part, about every 2 s |
| Resumed transfers between replicas | Up to 256 MB of partial transfers, for 60 s |
| A CPU quota of less than one core | The trainer lost a third of its time in one run, and the supervisor took 1.7% of a core |
| Rebuilding from a lagging database | etcd keeps 1,000 snapshot files, up to about 10 MB |
| Remembered addresses | One more attempt at a moved replica's old address |
| A reply before each close | A draining box exits up to 0.1 s later |
| Longer timeouts on a slow link | Such a box needs up to 16 s to leave a hung replica |
| One request for a vote at a time | If a silent peer returns just as another fails, a read or write of metadata can take 0.5 s longer |
| The grace under a one-way cut | The close starts up to 0.5 s later |
| Retried connections | A command to a fleet that drops every packet fails after about 20 s instead of 3 |
| Checking databases before a peer returns | A starting replica waits for one read of each running peer's database, and about 2 s more if they have no quorum. Beside a hung disk a restart took 9.5 to 11.2 s; the wait ends after 15 s |
| Keeping an overwritten database | A received database takes twice its space until a majority confirms it. A file system without hard links keeps no copy, and logs `etcd_database_not_retained` |
| Rebuilding five replicas | With two or more damaged databases whose logs have purged a segment or once caught up by a snapshot, they wait for a silent replica, or [for the operator](../docs/recovery.md#a-replica-waits) if an intact one is too far behind |
| Stored frames on a failing disk | Up to 8 MiB of memory. Labels are `dropped` while fsync fails. By calculation, each 100,000 ids that overflow the queue make 0.15% of the other frames `ambiguous` |
| Answering through a change of precision | Such a swap, also in a rollback, took up to 0.8 s on a quiet box, 2.2 s on a busy one and 5 s on an overloaded one, instead of 0.7 s |
| A command whose copy outlasts a round | Its data is sent twice. If it fails, the data stays on the disks for some more rounds |
| Remembering refused ids | Up to 22 MB, and 4 to 150 µs for each refusal with an id. A retry in another encoding makes its label `ambiguous`. With stored frames, a file `request_checksums` of up to 22 MB adds up to 0.3 s to a stop and to a start, and [after a crash](label-tokens.md) can make a retried JSON frame's label `ambiguous` |
| Syncing frames and swaps | Two fsyncs in a drain, two per segment after a boot, and three or four every 30 s |
| A command's fence | A command that stops between its fence and its swap leaves the round without uploads for 25 s. So does a close that a replica of 0.3.0 leaves unfinished. While a retry runs, the round stays undecided for up to 10 minutes |
| Wider checks of a module | For ResNet-18 at 64 px, 0.2 s more at a process's first export, in one run. `init`, `up` and `fit` make up to 96 more passes of two rows, and compute up to 126 more rows' features |
| Live error of earlier models | About 15 bytes of a report for each, with three tasks |
| Labels before the first directive | Up to two rounds of a freeze's labels count, if it ended before the box reached a coordinator, and that replica did not see it end. A frozen directive has two more numbers |
| Runtime threads that never spin | On four threads, a network of ResNet-18's size takes 15.6 ms for one row in float32, instead of 14.0 |
| Exact operators | `%` on every pixel of a 96 px frame adds about 0.35 ms. A module whose `atan2` amplifies rounding errors runs in PyTorch, in float32. So does one that calls `binary_cross_entropy_with_logits`, or `softplus` with a threshold under 8 |
| Recording whether a revoked box has reported | For a box with no report, `revoke` waits up to 2 s for a silent replica |
| A timeout for replacements | A replacement that is only slow starts again if another has waited 60 s for it. The timeout then doubles |
| Both margins under periodic stops | An overloaded box refuses 1 to 4 points more during such stops |
| Probing each version for a dependence on its batch | For ResNet-18 at 96 px, a load took 1.84 s of CPU time instead of 1.15, and preparing a float32 version 0.28 s instead of 0.16 (one noisy run). A model that fails loses the speed of batching |
| Stopping a member whose files cannot be checked | Without a quorum, such a replica waits until the fault ends or its peers have one. So does one whose files hang etcd |
| Idle time for a starved loader | Until a version is loaded, an overloaded real-time box loses up to a quarter of its time, and refuses more |
| Waiting for an absent box | The last one or two boxes of a variant lose two updates before they continue in private, and two more if the closer restarts or changes |
| Counting known boxes after a restart | If they do not return, an early commit can wait a quarter of a period |
| Restoring a backup that is over five minutes old | The fleet's figures omit late requests from before each box's first report |
| Waiting for arriving uploads | In a fleet of under 200, two slow boxes can delay a commit by up to 60 s or half the period. After a lost quorum, a commit comes up to 8 s later |
| Exact `logsigmoid` | A network with `nn.LogSigmoid` activations took 7.1-9.4 ms a request instead of 2.2-3.3, on a busy host |
| Counting labels at most once | After a downgrade, or the deletion of a box's `update` file, uncounted labels from before its first directive add no weight |
| Remembering a refused update | One fsynced file for each refusal. A box that restarts with a new credential contributes from the next round on |
| Resuming a suspended upload | Such a box reports every 2.5 s instead of 10, until 60 s after the round's end |
| Frames that survive a wrong clock | Frames that are overdue at a boot stay for a sixteenth of `expiry_s`, or for all of it if they are over 90 days overdue |
| Checking the length of a PNG | One that is interlaced or ends in a black row takes 27-36 ms instead of 15-20 at 1280x720. Admission predicts 3 ns more for each byte of any PNG |
| Reaching a returned quorum | During an upload in an outage, a box probes every 2.5 s instead of 4 to 8. One that starts with a stored update reports every 2.5 s until its first directive, for at most 120 s |
| Alarms end at a rollback | A real drift must raise its alarm again |
| Detecting a slow leader | Each second, one more status request for each etcd member, and one more read for the leader |
| Withdrawing an old canary | One more stored version |
| Withholding models before a small step | A box that joins a fleet of one or two gets fewer old models. In any fleet, a replaced model that precedes pruned versions needs the operator's credential |
| A module that fails in bfloat16 | It trains at the speed of float32 |
| Sending an upload's headers first | One more packet for each upload |
