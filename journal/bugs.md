# Notes on single bugs

Each note says who found the bug, how it showed, its cause, its fix and its test. "Open" marks a bug with no fix, and
"partly open" one whose fix leaves a case in the [known issues](../README.md#known-issues). The [fault model](../docs/promises.md#the-fault-model) has the limits that no change can remove.

The first list was written for 0.4.0. "Open in 0.4.0" marks a case that its note leaves open, and that the known issues no longer list.

- [14-bit images were read at a quarter of their brightness](bug-14-bit-images-are-dark.md)
- [A 14-bit frame was answered at a quarter of its brightness](bug-14-bit-request-answered.md)
- [`init` with an absolute DNS name made a fleet that never formed](bug-absolute-dns-name.md)
- [An accepted label was lost by a crash or a power cut](bug-accepted-label-not-on-disk.md)
- [An agent with no free descriptor discarded its updates](bug-agent-out-of-descriptors.md)
- [After an agent's restart, the labels of its zero update added weight to a second round](bug-agent-restart-counts-labels-twice.md)
- [The alarm of a task that a rollback removed stopped training](bug-alarm-of-a-removed-task.md)
- [An in-place write through a view was missing from the served graph](bug-aliased-write-exported-away.md)
- [A client with no credential pinned a coordinator's memory](bug-anonymous-client-pins-memory.md)
- [A replica that refused a credential was shown as unreachable](bug-answering-replica-is-unreachable.md)
- [A module with `atan(x / 2)` lost ONNX Runtime and INT8](bug-arctangent-lost-int8.md)
- [`atan2` after a downscale was served differently from the module](bug-atan2-after-a-downscale.md)
- [An upgrade changed the answers of a module with `atan2`](bug-atan2-amplifies-rounding-errors.md)
- [Requests that followed a pause got no reply for over a second](bug-backlog-after-pause-is-paced.md)
- [A round closed before its limit while the replicas were still copying timely updates](bug-backlog-given-up-early.md)
- [Timely updates missed their round when the replicas' backlog outlasted 20 s (partly open in 0.4.0)](bug-backlog-outlasts-grace.md)
- [A commit during a backup made it fail](bug-backup-during-commits.md)
- [`backup` never succeeded if a file took over 3 s to read](bug-backup-read-timeout.md)
- [Backup and restore crashed with an unset clock](bug-backup-unset-clock.md)
- [One lost old file prevented every backup](bug-backup-with-lost-file.md)
- [A published model's base file ignored the byte budget](bug-base-exceeds-budget.md)
- [A backbone that brightens dark batches was accepted](bug-batch-maximum-accepted.md)
- [A backbone that subtracts its batch's minimum was accepted (partly open in 0.4.0)](bug-batch-minimum-accepted.md)
- [A module that is valid in float32 never learned on a CPU with bfloat16](bug-bfloat16-breaks-valid-modules.md)
- [A booting box replied late (partly open)](bug-booting-box-replies-late.md)
- [A busy box answers clean cameras with its variant (open)](bug-busy-box-mixes-cameras.md)
- [After 32 commits, a canary could not be withdrawn](bug-canary-cannot-be-withdrawn.md)
- [A canary moved untagged boxes back to a variant that they had left](bug-canary-returns-founders.md)
- [A canary's new task had no live error](bug-canary-task-has-no-live-error.md)
- [A canary's requests were answered with the stable weights](bug-canary-with-stable-weights.md)
- [A cancelled call to a peer kept its upload in memory](bug-cancelled-call-keeps-payload.md)
- [The second chaos test committed nothing in half of its runs](bug-chaos-test-commits-nothing.md)
- [`mirabel check` missed some collapses, and a wait on a nearly full device](bug-check-misses-collapses.md)
- [Activation checkpointing crashed the trainer of scales](bug-checkpointing-crashes-trainer.md)
- [Class directories overwrote a model's only task](bug-class-directories-get-wrong-task.md)
- [A change of the class mix raises false alarms (open)](bug-class-mix-raises-false-alarms.md)
- [An outage left clean cameras on a variant](bug-clean-cameras-on-variant-in-outage.md)
- [A close overtook a rollback whose client was failing over](bug-close-overtakes-a-retried-command.md)
- [An interrupted `rollback` took effect rounds later](bug-command-expiry.md)
- [A rollback through a distant follower committed the round that it should skip](bug-command-fence-starts-a-close.md)
- [`gate-data` always failed if its replication outlasted a round](bug-command-transfer-outlasts-round.md)
- [Earlier commits were drawn at a replica's restart](bug-commits-are-drawn-at-the-restart.md)
- [A comparison whose operand wraps is exported wrongly, unless that is an int64 constant (open in 0.4.0)](bug-comparison-operand-wraps.md)
- [A connection that was opened during a pause stayed unread after it](bug-connection-from-pause-unread.md)
- [A replica's descriptors grew without a plateau](bug-connection-pools-never-shrink.md)
- [A random constant differed in each process](bug-constant-differs-by-process.md)
- [`convert-dataset` permuted the classes of a model from 0.3.0](bug-converted-dataset-permutes-classes.md)
- [A crash of three coordinators stalled a box on the same machine (see the fault model)](bug-coordinator-crash-stalls-a-box.md)
- [The server answered from a damaged model file](bug-corrupt-model-served.md)
- [A cut link made a replica discard its intact etcd log](bug-cut-link-discards-log.md)
- [A cut link between two replicas hid boxes from the controller](bug-cut-link-hides-demand.md)
- [A cut transfer between replicas restarted from its first byte](bug-cut-peer-transfer.md)
- [One flipped bit in a stored frame's index refused a whole body of labels](bug-damaged-index-refuses-labels.md)
- [A JPEG without most of its pixel data got an answer](bug-damaged-jpeg-answered.md)
- [A PNG with a zeroed tail was answered, and its label accepted](bug-damaged-png-answered.md)
- [One damaged etcd database and one lagging replica stopped the fleet](bug-damaged-snapshot-stops-fleet.md)
- [A box kept a witness with a damaged version](bug-damaged-witness-stays.md)
- [One dark FP32 camera discarded the other cameras' examples](bug-dark-camera-discards-labels.md)
- [The dashboard cancelled a rollback after 30 s](bug-dashboard-cancels-slow-rollback.md)
- [The dashboard cut off the last digit of a restored version](bug-dashboard-clips-version.md)
- [The dashboard kept box ids on the page after a sign-in as the viewer](bug-dashboard-keeps-participants.md)
- [A data row became the header of a CSV file](bug-data-row-becomes-header.md)
- [A dataset replaced the input datatype of a model file](bug-dataset-replaced-input-datatype.md)
- [`fit` refused a dataset with 150 labels of a kept task](bug-datatype-check-counted-only-gate-rows.md)
- [After a replica's restart or pause, it listed dead boxes as serving](bug-dead-box-serves-after-an-outage.md)
- [A dead box kept its rates, and was explained as making no attempt (see the fault model)](bug-dead-box-still-counts.md)
- [An upload waited on a dead connection or a hung replica](bug-dead-upload-connection.md)
- [Decoding was not limited to 30% of the server's time (partly open)](bug-decoding-time-share.md)
- [PNG files with many bytes per pixel took far longer than admission predicted](bug-deep-png-underpredicted.md)
- [Bursts on several pipelined connections were refused late](bug-deferred-pipelines-late.md)
- [A delayed report of a box's previous boot doubles the live error's counts](bug-delayed-report-repeats-live-counts.md)
- [A delayed attempt of `tag` overwrote a later one](bug-delayed-tag.md)
- [A command's write could take effect at any time after the command had ended](bug-delayed-write-of-a-command.md)
- [A running box lost later labels after its files were deleted](bug-deleted-files-of-a-running-box.md)
- [An overloaded host of many boxes collapses at a lower load than with 0.3.0](bug-dense-host-collapses-sooner.md)
- [A slow download started again at each version](bug-download-restarts.md)
- [A request that was refused before its decoding counted as one row (partly open)](bug-early-refusal-counts-one-row.md)
- [A quiet box reported `nothing_new` in an early round](bug-early-round-is-nothing-new.md)
- [An election in etcd used up the grace](bug-election-ended-the-grace.md)
- [A replaced machine with an emptied disk displaced its stopped successor](bug-emptied-machine-takes-over.md)
- [A branch on `torch.equal` was served as one of its sides](bug-equal-branch-traced-away.md)
- [A connection with unread replies was evicted as idle](bug-eviction-discards-replies.md)
- [A database whose copy could not be checked counted as intact (partly open in 0.4.0)](bug-failed-copy-counts-as-intact.md)
- [A box with a read-only disk downloaded a model in every round](bug-failed-disk-downloads.md)
- [A failed ONNX export printed its graph](bug-failed-export-prints-graph.md)
- [A failed fork stopped a serving box](bug-failed-fork.md)
- [A failed model load exhausted the server's descriptors](bug-failed-load-loop.md)
- [A model factory that raised did not stop the box](bug-failing-factory.md)
- [A valid FP32 model could never commit](bug-finiteness-probe-out-of-range.md)
- [After a gap in coverage, one box's alarm ended the fleet's round](bug-first-box-is-the-whole-fleet.md)
- [Some fixes narrowed promises of 0.3.0 (open)](bug-fixes-narrow-promises.md)
- [Float images with a maximum just above 1 became black](bug-float-images-become-black.md)
- [Floats on another scale confirmed a model's datatype wrongly](bug-float-scale-confirms-datatype.md)
- [`logsigmoid` in float64 lost ONNX Runtime and INT8](bug-float64-logsigmoid-lost-int8.md)
- [Temporary files stayed on the floor's storage](bug-floor-temporary-files.md)
- [Full disks and a restart deadlocked the fleet](bug-full-disks-deadlock-recovery.md)
- [With 1,000 boxes on one full machine, updates miss their round (open)](bug-full-host-drops-updates.md)
- [A box that heard late of a rollback uploaded nothing for a round](bug-full-round-taken-for-early.md)
- [Boxes kept the old error rates after new gate data](bug-gate-data-keeps-error-rates.md)
- [New gate data made every box alarm](bug-gate-data-raises-false-drift.md)
- [The gate's sample could hold one class](bug-gate-sample-has-one-class.md)
- [The grace ended while another replica drained a backlog](bug-grace-counted-one-log.md)
- [A flood through a shared uplink was dropped 3 s after the round's end](bug-grace-ignores-arriving-uploads.md)
- [SIGTERM to a whole box lost the labels of its drain](bug-group-sigterm-loses-labels.md)
- [Three minor faults of a box](bug-gzip-members-and-dual-stack.md)
- [After all replicas restart, one database that hangs etcd can block the fleet (open in 0.4.0)](bug-hanging-database-blocks-a-restart.md)
- [One box moved other boxes' clean cameras to a variant that nobody had measured](bug-harmless-with-no-evidence.md)
- [A head was fitted at 224 px and served at 96](bug-head-fitted-at-another-size.md)
- [A peer's hung database check kept an intact replica from starting](bug-hung-check-blocks-a-restart.md)
- [A replica with a hung disk leaked eight connections a second](bug-hung-disk-leaks-handlers.md)
- [A learner whose disk hung blocked the replacement of another replica](bug-hung-learner-blocks-a-replacement.md)
- [A member that hung on a damaged database was never replaced](bug-hung-member-never-replaced.md)
- [A peer with a hung disk kept a restarted replica from recovering](bug-hung-peer-blocks-recovery.md)
- [A hung server left no trace for the operator](bug-hung-server-leaves-no-trace.md)
- [A revoked or dead box prevented a small fleet's early commit](bug-inactive-box-prevents-early-commit.md)
- [A power cut after a disk's recovery emptied the frame store](bug-incomplete-marker-returns.md)
- [INT8 ignored what a TorchScript loop reads](bug-int8-ignores-subgraph-reads.md)
- [INT8 probabilities differ from the float model's (no bug)](bug-int8-probabilities-differ.md)
- [Two damaged databases were not rebuilt from a lagging intact one (partly open in 0.4.0)](bug-intact-log-behind-snapshots.md)
- [An intermittently full disk evicted the stored frames](bug-intermittently-full-disk-evicts-frames.md)
- [An intermittently full disk evicted accepted labels](bug-intermittently-full-disk-evicts-labels.md)
- [Ctrl-C during `publish` did not stop it](bug-interrupted-publish.md)
- [`explain` told operators to check the labels and cameras of healthy boxes](bug-isolated-box-is-blamed.md)
- [An isolated replica said that rounds had stopped](bug-isolated-replica-says-rounds-stopped.md)
- [A tiny JPEG blocked the device for 300 ms](bug-jpeg-cost-at-full-size.md)
- [Two valid forms of JPEG were refused or misread](bug-jpeg-fill-and-xmp-quotes.md)
- [JSON frames were refused after their deadline during a surge](bug-json-refused-late.md)
- [A database whose check was killed counted as intact](bug-killed-check-counts-as-intact.md)
- [A killed `init` or `up` left files that it then refused](bug-killed-provisioning.md)
- [A label was logged twice after a restart](bug-label-logged-twice-after-restart.md)
- [Labels that waited for a full disk were lost](bug-labels-queued-for-full-disk-lost.md)
- [Labels were read with the classes of a task that a restore had removed](bug-labels-read-for-replaced-task.md)
- [A replica's catch-up took its peers to 4 GiB](bug-large-blob-copied-for-each-read.md)
- [4 MiB of tags stopped every replica on etcd 3.4.16](bug-large-database-stops-fleet.md)
- [A large first version ended training](bug-large-first-version.md)
- [One or two boxes on a public variant never learned again](bug-last-boxes-of-a-variant.md)
- [The frames of a server's last second were never fsynced](bug-last-frames-are-never-synced.md)
- [Late labels of an ended drift moved clean cameras to its variant](bug-late-labels-move-clean-cameras.md)
- [Late labels raised no alarm beside prompt ones](bug-late-labels-never-alarm.md)
- [Throttled boxes refuse late after a pause (partly open)](bug-late-refusals-after-a-pause.md)
- [Most late requests were counted as refused](bug-late-refusals-are-not-counted.md)
- [Some late refusals were counted twice, and others not at all (see the fault model)](bug-late-refusals-miscounted.md)
- [A box's late report changed what `explain` said about a decided round](bug-late-report-changes-explanation.md)
- [A branch on `len(tensor)` was missing from the served graph](bug-length-branch-traced-away.md)
- [Refusals at a limit reached no metric](bug-limit-refusals-not-counted.md)
- [Four limits of what replicas can know (see the fault model)](bug-limits-of-a-minority.md)
- [Bodies with many line ends got their connection to a replica closed](bug-line-ends-close-connection.md)
- [Real-time servers waited behind a model's load](bug-load-blocks-real-time-server.md)
- [The project's load clients did not post labels again](bug-load-clients-do-not-repeat-labels.md)
- [On several cores, a model's load starved the event loop](bug-load-starves-event-loop.md)
- [`load` reached no box whose name also had an IPv6 address](bug-load-tries-one-address.md)
- [One logarithm made a SiLU network four times slower](bug-logarithm-slowed-silu-network.md)
- [A network with `LogSigmoid` activations is three times slower than with 0.3.0](bug-logsigmoid-activations-are-slower.md)
- [A box with a round trip of 2.4 s had no update counted](bug-long-round-trip-counts-no-update.md)
- [With a round trip of 1 s, uploads miss a quorum that returns beside a silent replica (fixed since)](bug-long-round-trip-misses-returned-quorum.md)
- [A lossless JPEG killed a box that had Pillow before 13](bug-lossless-jpeg-kills-box.md)
- [A round whose updates were all corrupt was skipped for `no_updates`](bug-lost-updates-reported-as-none.md)
- [Old copies with a bootstrap mark started a second cluster](bug-marked-copies-bootstrap-again.md)
- [The values of CSV masks became class names](bug-mask-values-become-class-names.md)
- [An assignment by a mask was exported to a graph that failed or answered wrongly](bug-masked-assignment-exported-wrongly.md)
- [A publish or a rollback made valid multi-label masks invalid](bug-masks-refused-after-rollback.md)
- [A member that was damaged before its first quorum overwrote the only intact database](bug-member-unchecked-before-first-quorum.md)
- [Slow readers of metadata blocked a swap without limit](bug-metadata-readers-block-swap.md)
- [A metered box underestimated its CPU-bound batches](bug-metered-calibration-mixes-limits.md)
- [`[nan]` among lists of classes dropped negative images](bug-missing-list-dropped-negative-images.md)
- [Without the `[restore]` table, `status` advised another restore](bug-missing-restore-table-advises-a-restore.md)
- [`publish` committed a model that no box could download](bug-model-too-large-to-download.md)
- [A module that wrote to a weight crashed the boxes](bug-module-writes-to-weights.md)
- [An exception in a replica's monitoring ended its process](bug-monitor-error-ends-replica.md)
- [Two kinds of multi-label CSV file were misread with no error](bug-multi-label-csv-misread.md)
- [A camera whose first frame came during an outage got the variant](bug-new-camera-in-outage.md)
- [An overloaded box left new connections unread for seconds](bug-new-connections-starve.md)
- [A new variant raised no alarm](bug-no-alarm-on-new-variant.md)
- [With no quorum, a valid credential got no dashboard](bug-no-figures-without-quorum.md)
- [`[None, None, None]` among masks was read as no class](bug-none-mask-read-as-no-class.md)
- [An upgrade permuted classes that were NumPy scalars](bug-numpy-class-ids-permuted.md)
- [A box that is too old for the current version refuses everything after a reboot (open)](bug-old-box-refuses-after-reboot.md)
- [A rollback through a replica of 0.3.0 committed the round that it should skip (partly open in 0.4.0)](bug-old-command-fence-starts-a-close.md)
- [A signature from a restore drill of 0.2.0 halted the original fleet](bug-old-drill-signature.md)
- [After a restore, old late requests were reported as new](bug-old-late-requests-after-restore.md)
- [An old, read-only floor lowered the version](bug-old-read-only-floor.md)
- [A single replica never became ready with SQLite before 3.35](bug-old-sqlite-never-ready.md)
- [After the replicas restarted, one box's alarm started early commits](bug-one-alarm-after-restart.md)
- [A step of three boxes could be one box's update](bug-one-box-dominates-a-shared-step.md)
- [One replica with another secret stopped its boxes and every command](bug-one-replica-refuses-credentials.md)
- [One box's odd counter outweighed a surge of 300 boxes](bug-one-report-sets-task-weights.md)
- [The close ignored uploads on a replica that no peer could call](bug-one-way-cut-skips-the-grace.md)
- [One float outside 0 to 255 skipped the datatype check](bug-out-of-range-floats-skipped-datatype-check.md)
- [A replica's outage made running boxes silent](bug-outage-makes-boxes-silent.md)
- [Admission ignored the cost of heads and replies](bug-output-cost-not-admitted.md)
- [A box with no compute was no longer listed as `not_learning`](bug-overloaded-box-looks-healthy.md)
- [A burst above a box's capacity gave the whole round to the quiet boxes](bug-overloaded-boxes-have-no-weight.md)
- [The gate file that `fit` wrote was refused](bug-own-gate-file-refused.md)
- [The checker blamed a paused trainer for a box that had no model](bug-p5-blames-trainer-for-boot.md)
- [Intact webcam frames got 400](bug-padded-jpeg-rejected.md)
- [With 1,000 boxes on one machine, many servers stall together (open)](bug-page-migration-stalls-boxes.md)
- [A pause made an intact member look hung](bug-pause-counts-as-hang.md)
- [A database whose check was paused counted as intact](bug-paused-check-counts-as-intact.md)
- [After a pause, a replica with little spare CPU stayed out of the fleet](bug-paused-replica-stays-overloaded.md)
- [Under periodic stops, replies left only 6 ms before their deadline](bug-periodic-stops-use-the-clients-margin.md)
- [With a latency target, periodic stops made requests late](bug-periodic-stops-with-a-target.md)
- [A request that pinned the current version got 404](bug-pinned-current-version.md)
- [A periodically stopped box answered pipelined requests late, with 200](bug-pipeline-dated-after-stop.md)
- [A pipelined connection got version n after version n + 1](bug-pipelined-version-order.md)
- [A module that indexes with a plain mask lost its graph](bug-plain-mask-loses-the-graph.md)
- [A PNG that lacked most of its rows got an answer](bug-png-lacks-rows.md)
- [A power cut made a box forget its variant](bug-power-cut-forgets-variant.md)
- [A box refused every request while it measured another precision](bug-precision-change-refuses.md)
- [A mislabelling box stayed on a private variant with a healthy one](bug-private-variant-never-split.md)
- [The probe altered the user's normalisation constants](bug-probe-alters-shared-tensors.md)
- [`init` deleted files that were added after a killed attempt](bug-provisioning-deletes-later-files.md)
- [`publish` silently changed the fleet's precision](bug-publish-changes-precision.md)
- [`publish` did not check boxes that had not reported](bug-publish-ignores-unreported-boxes.md)
- [`publish` refused a file for its input's name](bug-publish-refuses-another-input-name.md)
- [`publish` removed tasks and classes, and reported a gain](bug-publish-removes-tasks.md)
- [A branch on `torch.numel` or on the length of `unbind` was exported](bug-python-values-traced-away.md)
- [Queued label requests timed out on a healthy disk](bug-queued-labels-time-out.md)
- [A box's kernel cut an upload that waited for its turn](bug-queued-upload-timed-out.md)
- [A loop over `range(x.shape[0])` was served with a fixed count](bug-range-loop-traced-away.md)
- [One read error made a replica forget an intact file](bug-read-error-forgets-blob.md)
- [One retry on a read-only disk discarded all waiting frames](bug-read-only-disk-discards-waiting-frames.md)
- [A temporary file on a read-only disk stopped every boot](bug-read-only-disk-stops-boot.md)
- [An overloaded real-time box on one core loaded no new version](bug-real-time-loader-starves.md)
- [A reboot moved a clean camera to its box's variant](bug-reboot-moves-clean-camera.md)
- [A rebuild of five replicas overwrote both intact databases (partly open in 0.4.0)](bug-rebuild-overwrites-intact-databases.md)
- [A single replica read its progress records only once](bug-record-read-once.md)
- [`fit --refit-heads` needed `--force` if classes were numbered from 1](bug-refit-needs-force-for-unused-class.md)
- [A memory refusal took the position of a job's reply, and with TLS killed the box](bug-refusal-overtakes-job.md)
- [A refused `enroll` changed tags](bug-refused-enroll-tags.md)
- [An update that got `conflicting_update` was counted](bug-refused-update-counted.md)
- [A restarted agent sent a refused update again](bug-refused-update-resent-after-a-restart.md)
- [A live error counted labels twice beside older replicas](bug-relayed-report-repeats-live-counts.md)
- [Releasing a module emptied a shared activation](bug-release-clears-shared-submodule.md)
- [A repeated label was settled by a record that was only in the page cache](bug-repeat-confirmed-from-page-cache.md)
- [Pipelined labels that were posted again got 504 indefinitely](bug-repeated-labels-livelock.md)
- [Minor faults of the maintenance commands](bug-repeated-maintenance-steps.md)
- [A mistyped `revoke` succeeded when it was repeated](bug-repeated-mistyped-revoke.md)
- [Repeating an upload gave 409 after its round was skipped](bug-repeated-upload-loses-receipt.md)
- [A replaced credential was accepted after its command had returned](bug-replaced-credential-in-cache.md)
- [A replaced machine displaced its successor](bug-replaced-machine-returns.md)
- [A replayed `enroll` returned the current credential](bug-replayed-enroll.md)
- [The runbook's change of the replica count lost versions](bug-replica-count-loses-commits.md)
- [A replica never exited if SIGTERM arrived as its database check ended](bug-replica-ignores-sigterm-after-a-check.md)
- [The report added the weights of separate averages](bug-report-adds-separate-averages.md)
- [The report named the wrong promise and box](bug-report-blames-wrong-promise-and-box.md)
- [A request that crossed the close of its connection got no reply (partly open)](bug-request-crosses-close.md)
- [A request whose client had given up was answered, and not counted as late](bug-request-dated-by-fin.md)
- [No round closed after a restore that reserved a later task](bug-reserved-task-blocks-gate.md)
- [A restarted replica counted old commits again](bug-restart-counts-old-commits.md)
- [After a restart of the replicas, equal boxes got weights 25 times apart](bug-restart-skews-update-weights.md)
- [A server's restart waited for the idle-priority trainer to exit](bug-restart-waits-for-trainer.md)
- [A box that restarted in an outage reported too rarely to resend its update (partly open in 0.4.0)](bug-restarted-box-misses-returned-quorum.md)
- [One restarted replica's wrong clock ended the round early](bug-restarted-clock-shortens-round.md)
- [A live error omitted labels that came 60 to 70 s after the previous ones](bug-restarted-live-counts-are-subtracted.md)
- [After a restore, a box that another directory revoked leaves the rule of three](bug-restore-forgets-a-revoked-box.md)
- [After a restore, the rule of three ignored boxes that first reported after the backup (partly open in 0.4.0)](bug-restore-forgets-later-boxes.md)
- [`versions --since` omitted a restore's commit](bug-restore-has-no-time.md)
- [A restore discarded later tags](bug-restore-later-tags.md)
- [A restore forgot parked boxes](bug-restore-parked-boxes.md)
- [A restore replaced a tag of its backup with an older one](bug-restore-prefers-older-tag.md)
- [A restore kept a later credential, but not the revoked flag](bug-restore-revoked-flag.md)
- [Each timeout started a restore's seeding again](bug-restore-seeding-restarts.md)
- [After a restore, labels of one task trained another](bug-restore-task-index.md)
- [A restore undid a tag that was set during an upgrade](bug-restore-undoes-tag-of-mixed-fleet.md)
- [After a restore, a box served another group's variant](bug-restore-variant-number.md)
- [A restore revived a replaced viewer credential](bug-restore-viewer-credential.md)
- [A restored copy and its original adopted each other's state](bug-restored-peer-is-believed.md)
- [A retried frame's label was accepted again](bug-retried-frame-labelled-again.md)
- [`fleet_boxes` counted revoked boxes as silent](bug-revoked-box-counted-as-silent.md)
- [A replica with no quorum served a revoked credential](bug-revoked-credential-without-quorum.md)
- [A label with a class name got 400 after a rollback to numbered classes](bug-rollback-forgets-class-names.md)
- [A rollback on the dashboard restored a canary without naming it](bug-rollback-hides-canary.md)
- [After a rollback, the bad model's late labels moved every box to a variant](bug-rollback-raises-false-drift.md)
- [A rollback after `gate-data` raised a drift alarm on every box](bug-rollback-restores-old-error-rates.md)
- [A rollback always failed if replicating the old base outlasted a round](bug-rollback-transfer-outlasts-round.md)
- [`rotate authority` omitted the boxes from `enroll --output-dir`](bug-rotation-omits-output-directories.md)
- [A round closed as soon as a quorum returned, while the boxes were retrying](bug-round-closes-as-quorum-returns.md)
- [Requests that routing rejected leaked their bodies](bug-routing-errors-leak-bodies.md)
- [A backbone that depends on the row's index was accepted](bug-row-index-dependence.md)
- [A run with faults could end before any round had followed them](bug-run-ends-before-rounds-resume.md)
- [A running damaged member overwrote the only intact database (partly open in 0.4.0)](bug-running-damaged-member-overwrites.md)
- [One update erased the others' running statistics](bug-running-statistics-cancelled.md)
- [A batch waited for the runtime's idle threads](bug-runtime-threads-spin.md)
- [A parameter with no dimensions crashed `fit`](bug-scalar-parameter-crashes-adam.md)
- [A scalar tensor as a size moved a module to PyTorch](bug-scalar-size-loses-graph.md)
- [`%` in a TorchScript loop lost INT8](bug-scripted-loop-loses-int8.md)
- [A box on a variant was not isolated when another of its cameras failed (partly open)](bug-second-camera-never-isolated.md)
- [etcd's log outgrew the documented 256 MB](bug-second-record-fills.md)
- [A restore revived credentials that its backup showed as replaced](bug-second-restore-revives-credentials.md)
- [`Model.serialize` stated no input for numbered classes](bug-serialized-model-states-no-input.md)
- [`mirabel served` named a version for all times since 1970](bug-served-spans-decades.md)
- [With a latency target, throughput collapses beside busy processes (open before Linux 6.12)](bug-shedding-beside-other-work.md)
- [One box's short absence split a variant of three boxes](bug-short-absence-splits-variant.md)
- [A fleet with no running box looked healthy](bug-silent-fleet-looks-healthy.md)
- [A replica that died silently lost its boxes' updates](bug-silent-replica-drops-uploads.md)
- [Boxes waited for a silent replica while the quorum returned, and the round was lost](bug-silent-replica-hides-returned-quorum.md)
- [Two databases that differed in one revision waited for a third](bug-slightly-raised-revision.md)
- [Two slow boxes keep a round open for over 15 s (partly open)](bug-slow-boxes-delay-a-round.md)
- [A slow command erased the record of a later revocation](bug-slow-command-erases-record.md)
- [A replica with a slow disk kept uploads in memory without a bound](bug-slow-disk-queues-uploads.md)
- [With stored frames, a slow disk made the box refuse every request](bug-slow-disk-refuses-inference.md)
- [A slow link on the etcd leader's replica stopped every receipt and commit (partly open)](bug-slow-leader-link.md)
- [With DNS names, one dead replica and slow lookups stopped the healthy majority](bug-slow-lookups-stop-the-majority.md)
- [A replica never obtained a file whose transfer took over 60 s](bug-slow-peer-transfer.md)
- [A probe that timed out made a box send its update twice](bug-slow-probe-repeats-upload.md)
- [A command with a large body expired on a slow uplink](bug-slow-uplink-expires-command.md)
- [A round closed with no grace although slow uploads were arriving](bug-slow-uplink-gets-no-grace.md)
- [A box swapped to a version that was too slow for it](bug-slower-version-refuses-all.md)
- [A box with sparse labels never trained its scales](bug-sparse-frames-train-no-scales.md)
- [One flipped bit in SQLite's log undid confirmed writes](bug-sqlite-loses-writes.md)
- [A version was served with a tensor of an earlier one](bug-stale-graph-constants.md)
- [Stale connections made a ready majority refuse uploads](bug-stale-peer-connections.md)
- [A majority confirmed stale reads](bug-stale-reads-confirmed.md)
- [Concurrent changes of a box left a replica's tags stale](bug-stale-registry-cache.md)
- [A stale selection let an old floor lower the version](bug-stale-selection-lowers-version.md)
- [Subnormal FP32 inputs made requests late](bug-subnormal-inputs.md)
- [A surge evicted frames before their labels came](bug-surge-evicts-unlabelled-frames.md)
- [A suspend moved the dates of earlier swaps](bug-suspend-moves-swaps.md)
- [A swap disconnected a client that read slowly](bug-swap-drops-slow-reader.md)
- [A change of precision during a probe batch crashed the box](bug-swap-during-probe.md)
- [`served` lost more than 40 s at a power cut](bug-swap-log-is-never-synced.md)
- [The example units stopped a node for faults that it survives](bug-systemd-stops-node.md)
- [The first round of a drift recorded task weights that no box used](bug-task-weights-after-recentering.md)
- [A manifest's task weights included those of rejected updates](bug-task-weights-of-rejected-updates.md)
- [Serving threads inherited the loader's niceness](bug-thread-pool-niceness.md)
- [Three more statements were exported to a graph that answers differently](bug-three-more-traces-differ.md)
- [A task that ignores the input's scale confirmed a wrong datatype](bug-tie-confirmed-input-datatype.md)
- [TLS input after close_notify was kept without limit](bug-tls-input-unbounded.md)
- [One TLS connection could kill a box](bug-tls-write-kills-box.md)
- [A power cut after a swap hid the previous entry](bug-torn-swap-hides-previous-entry.md)
- [Two checks of a trace took the graph, and INT8, from modules that it represents](bug-traceable-module-loses-its-graph.md)
- [The count of trained values included unnamed ones](bug-trained-value-count.md)
- [The trainer trained from damaged weights](bug-trainer-corrupt-base.md)
- [Under a CPU quota, requests waited on training](bug-trainer-spends-cpu-quota.md)
- [A transient read error on two disks stopped the fleet](bug-transient-read-error-stops-fleet.md)
- [The dashboard gave two reasons for one absence](bug-two-reasons-for-one-absence.md)
- [Two sparse rows hid a constant that differed in each process](bug-two-rows-hide-a-random-constant.md)
- [A surge of the whole fleet committed the unchanged model in every round](bug-unchanged-model-is-committed.md)
- [One obsolete file that could not be deleted blocked every later version](bug-undeletable-file-blocks-updates.md)
- [A clean camera that moved to a variant without labels stayed there (partly open in 0.4.0)](bug-unlabelled-camera-stays-on-variant.md)
- [`publish` replaced a task with a wrong head, once the gate had no label for it](bug-unlabelled-task-is-replaced.md)
- [Unread replies had no memory limit](bug-unread-replies-unbounded.md)
- [One unreadable block stopped a replica at every start](bug-unreadable-block-stops-replica.md)
- [An unreadable model header killed the agent](bug-unreadable-model-header.md)
- [A command was not recorded if the fleet failed just after it](bug-unrecorded-command.md)
- [`images.data` and `torch.tensor([tensor])` became constants of the exported graph](bug-untraced-copy-becomes-constant.md)
- [One flipped bit in the stored update pinned a box's version](bug-update-header-pins-version.md)
- [An update with a receipt that every disk has lost is not counted (see the fault model)](bug-update-lost-on-every-disk.md)
- [A stored update was not resent to a round that was held open](bug-update-not-resent-after-round-end.md)
- [An upgrade keeps three kinds of faulty state that 0.2.0 stored (open)](bug-upgrade-keeps-faulty-state.md)
- [A cut upload resumed only if the link was back within 20 ms](bug-upload-restarts-after-outage.md)
- [After a gap in coverage on a slow link, an upload stays stalled and repeats bytes (fixed since)](bug-upload-stalls-after-a-coverage-gap.md)
- [Two valid spellings of a label were refused](bug-valid-label-spellings-refused.md)
- [The dashboard named a box to a viewer](bug-viewer-reads-witness-id.md)
- [A damaged replica that waited for a silent one did not report its damage](bug-waiting-reason-omits-damage.md)
- [One of a variant's last two boxes fell back to the stable model](bug-withdrawal-erases-signatures.md)
- [With DNS down, a worker that had not yet copied an upload could not reach its peer](bug-worker-has-no-peer-address.md)
- [A replica exited if it could not restart a worker](bug-worker-restart-exits-replica.md)
- [Any local user could exhaust a replica's descriptors](bug-worker-socket-open-to-local-users.md)
- [The served graph lost `|=` on a view, and an assignment to `.data`](bug-write-lost-by-the-tracer.md)
- [After every replica restarted, one wrong clock shortened the round](bug-wrong-clock-after-full-restart.md)
- [`//`, `%` and `atan2` were served wrongly (partly open in 0.4.0)](bug-wrongly-exported-operators.md)
- [An INT8 model with an integer `clamp` loses INT8 at the upgrade (open in 0.4.0)](bug-clamp-cast-renames-ranges.md)

## Fixed in 0.6.0

A note says so where a part of its bug stays open.

- [Errors of background tasks were fatal in some and lost in others](bug-background-task-errors.md)
- [A routine `backup` deleted the intent of a failed `revoke`](bug-backup-forgets-failed-revocation.md)
- [A black 16-bit colour PNG was refused](bug-black-16-bit-colour-png.md)
- [Three moments of coverage made labels count twice](bug-brief-coverage-counts-labels-twice.md)
- [A box at its monthly budget never installed a published model](bug-budget-never-saves-for-publish.md)
- [A low budget gave a clean camera the night's variant](bug-budget-withholds-stable-model.md)
- [A canary evicted a variant that a box served, although four numbers were free](bug-canary-evicts-variant-in-use.md)
- [`mirabel check` passed any number of `after_gate` rejections](bug-checker-excuses-after-gate.md)
- [P5 "held" in a run in which a trainer hung servers](bug-checker-holds-p5-beside-misses.md)
- [`mirabel run` passed although no round was decided](bug-checker-passes-stalled-rounds.md)
- [A drift that only labels show moved clean cameras too](bug-clean-camera-gets-tilt-variant.md)
- [A commit counted a replaced credential's update](bug-close-counts-update-after-enroll.md)
- [Compacting a large label log made requests late](bug-compaction-stalls-server.md)
- [The check of `metadata.copy` compared memory with memory](bug-copy-check-reads-page-cache.md)
- [A corrupt record lost the rest of its segment, unreported](bug-corrupt-label-record.md)
- [Learning without labels harmed cameras that see one class (partly open)](bug-crowd-alignment.md)
- [A leader whose API port was cut froze the task weights](bug-cut-leader-freezes-task-weights.md)
- [With one link between replicas cut, the closer dropped uploads that were progressing](bug-cut-link-hides-uploads.md)
- [One flipped bit in the etcd leader's database kept every restarted replica out](bug-damaged-etcd-leader-blocks-joins.md)
- [One flipped bit made a replica exit at every start, and stopped a restarting fleet](bug-damaged-file-stops-every-start.md)
- [A flipped bit in the SQLite schema crashed a single replica](bug-damaged-sqlite-schema-crashes.md)
- [The dashboard showed the cameras of a stopped box as `ok`](bug-dashboard-cameras-of-silent-box.md)
- [A long camera name hid four columns, and badges had little contrast](bug-dashboard-hard-to-read.md)
- [The card of a canary that had passed offered only its withdrawal](bug-dashboard-omits-promote.md)
- [The dashboard had no warning for a dead gateway](bug-dashboard-omits-silent-gateway.md)
- [The dashboard had no warning for a model with 93% errors](bug-dashboard-omits-worse-model.md)
- [The dashboard's Withdraw aborted another rollout, and its card named the wrong version](bug-dashboard-withdraws-another-rollout.md)
- [A restore with a drill's records undid a revocation (partly open)](bug-drill-records-undo-revocation.md)
- [A kill or a full disk lost the report of dropped labels](bug-drop-report-lost.md)
- [A failed floor device stopped a box that had the current version](bug-failed-floor-device.md)
- [A gateway on a slow link discarded its own transfers (partly open)](bug-failover-discards-transfers.md)
- [One fast clock deleted frames that were seconds old (partly open)](bug-fast-clock-deletes-frames.md)
- [One replica with a fast clock deleted fresh manifests](bug-fast-clock-removes-manifests.md)
- [Waiting labels were dropped from a log that was a fifth full of them](bug-few-waiting-labels-evicted.md)
- [A failed first update lost every label at the next start](bug-first-update-loses-labels.md)
- [A test of stale refusals depended on the machine's speed](bug-flaky-stale-backlog-test.md)
- [Three tests of timing failed now and then on crowded cores](bug-flaky-timing-tests.md)
- [A fork of etcd beside a lost disk could lose confirmed writes](bug-fork-beside-lost-disk.md)
- [A box with a version floor kept expired frames](bug-frames-outlive-first-reply.md)
- [A full disk on the operator's machine prevented a token's revocation](bug-full-disk-blocks-token-revocation.md)
- [`gate-data` omitted the labels of a task that the next model adds](bug-gate-data-omits-new-task.md)
- [Gate data with night frames kept the night's variant by day](bug-gate-data-pins-variant.md)
- [A stolen gateway could send its boxes any model or `ca.pem` (partly open)](bug-gateway-forges-models.md)
- [A gateway kept 35 kB for each ended stream](bug-gateway-keeps-ended-streams.md)
- [A gateway never returned to its preferred replica](bug-gateway-never-returns.md)
- [The load generator reported a late box's lost requests as unreachable](bug-generator-hides-lost-requests.md)
- [Metadata over 16 KiB ended a connection, whatever the limit](bug-grpc-large-metadata.md)
- [An unsupported gRPC encoding got the wrong status](bug-grpc-unknown-encoding.md)
- [A label post over HTTP/2 got status 200 and stored nothing](bug-http2-request-gets-200.md)
- [Idle gRPC streams filled a box's memory](bug-idle-streams-fill-memory.md)
- [`fit --image-size` wrote a detection model that could not answer](bug-image-size-keeps-feature-map.md)
- [At night, INT8 features were over 20% from float32's](bug-int8-features-at-night.md)
- [Positions repeated after the label log was deleted](bug-label-positions-repeat.md)
- [A flipped bit in the stored update lost or repeated labels](bug-label-range-has-no-checksum.md)
- [A Label Studio task with two annotations failed the export](bug-label-studio-second-annotation.md)
- [Label Studio's portrait photographs were refused](bug-label-studio-turned-images.md)
- [A stream of labels keeps the agent from its rounds](bug-label-surge-blocks-agent.md)
- [Labels of mistakes alone put healthy boxes on a worse variant](bug-labels-of-mistakes-found-a-variant.md)
- [A variant for one task answered the camera's other task (partly open)](bug-labels-of-one-task-move-another.md)
- [No number could restore a backup after `--first-version 10^12`](bug-largest-first-version.md)
- [Late labels that founded a variant moved the box's cameras to it](bug-late-labels-move-cameras.md)
- [Three boxes with late labels never trained them in one round](bug-late-labels-never-meet.md)
- [Late labels of another drift trained the present drift's variant](bug-late-labels-train-present-variant.md)
- [A COCO file that is a symbolic link lost its images](bug-linked-coco-file.md)
- [A class that was drawn with masks was never learned](bug-masks-read-as-crowds.md)
- [A deeply nested join got 500](bug-nested-join-is-server-error.md)
- [One box's reports discarded those of all others](bug-nested-report-discards-batch.md)
- [One stored report made restarted replicas forget every parked box](bug-nested-report-erases-parked-boxes.md)
- [A new camera's first frames got the night's variant (partly open)](bug-new-camera-starts-on-variant.md)
- [The night's variant answered fog](bug-night-variant-answers-fog.md)
- [`MirabelNoCommit` fired on a healthy fleet without labels](bug-no-commit-alert-on-idle-fleet.md)
- [`MirabelNoCommit` was silent while no box could reach the replicas](bug-no-commit-alert-silent-in-outage.md)
- [A gateway or replica did not start without a writable /tmp](bug-nodes-need-tmp.md)
- [The `backup` of 0.4.0 omitted state of upgraded replicas](bug-old-backup-command-drops-state.md)
- [One slow box of 0.4.0 held an early round for up to a period (open)](bug-old-box-holds-early-round.md)
- [After the replicas' upgrade, a box of 0.4.0 on a slow uplink lost every label](bug-old-box-on-slow-uplink.md)
- [Boxes of 0.4.0 founded variants that they could not serve](bug-old-boxes-get-high-variant-numbers.md)
- [Behind a gateway of 0.5.0, no box served a canary with a number above 4](bug-old-gateway-hides-canary.md)
- [The holder of the old secret kept access after its rotation](bug-old-secret-outlasts-rotation.md)
- [A restored replica's first vote erased the memory that should have exposed it](bug-old-vote-erases-memory.md)
- [A join token of 0.5.0 still enrolled boxes after `rotate authority` (partly open)](bug-older-token-outlasts-authority.md)
- [One box's step of a task's head was public](bug-one-box-trains-a-public-head.md)
- [Labels of one class collapsed a public variant (partly open)](bug-one-class-labels.md)
- [A stolen operator's credential blocked its own rotation](bug-operator-cancels-its-rotation.md)
- [A task that no camera asked for blocked learning without labels](bug-other-task-blocks-alignment.md)
- [One oversized message ended a gRPC stream](bug-oversized-message-ends-stream.md)
- [One crash during another replica's copy stopped the rounds](bug-peer-dies-during-recovery-copy.md)
- [A box that could not install a version kept the night's variant by day](bug-pending-version-pins-variant.md)
- [A PNG with a damaged palette or orientation got an answer](bug-png-chunk-checksums.md)
- [After a power cut, a repeated post counted twice](bug-power-cut-repeats-label.md)
- [Adding `progress_dir` with the upgrade made intact disks look lost](bug-progress-dir-hides-old-log.md)
- [The promise check excused late replies that the product could have caused](bug-promise-check-excuses-own-stalls.md)
- [The promise check took compacted labels for lost](bug-promise-check-misses-compacted-labels.md)
- [The promise check failed a correct run, for two reasons of its own](bug-promise-check-stops-at-damaged-label.md)
- [The README gave the good runs without the bad ones](bug-readme-omits-bad-runs.md)
- [A restart gave normal cameras the variant of late labels](bug-reboot-moves-cameras-to-late-variant.md)
- [A short outage of the second record's device voided its proof](bug-record-outage-voids-the-proof.md)
- [The relay answered pictures that lacked their reference](bug-relay-answers-without-reference.md)
- [The relay exited at a colour matrix that FFmpeg's scaler lacks](bug-relay-colour-matrix.md)
- [The relay answered damaged H.265 frames (partly open)](bug-relay-damaged-h265.md)
- [The relay dropped healthy frames as stale (partly open)](bug-relay-drops-healthy-frames.md)
- [The relay exited if its box did not yet have its task](bug-relay-exits-before-its-task.md)
- [The relay exited for good when a live MP4 stream was interrupted](bug-relay-exits-on-live-mp4.md)
- [The relay exited while its TLS box was down behind a proxy](bug-relay-exits-while-tls-box-is-down.md)
- [An RTSP connection's first frame had a late time](bug-relay-first-rtsp-time.md)
- [The relay ignored a grey video's range, and turned only keyframes](bug-relay-grey-range-and-orientation.md)
- [The relay's unit did not lift the journal's rate limit](bug-relay-journal-limit.md)
- [Live HLS lost 80% of the requested frames](bug-relay-live-hls.md)
- [The relay played some files at under half speed](bug-relay-mistimes-files.md)
- [A redirect from https to http got the camera's password](bug-relay-password-over-http.md)
- [The manual's encoding changed a camera's password](bug-relay-percent-in-password.md)
- [A redirected playlist with a Latin-1 title never played](bug-relay-playlist-encoding.md)
- [`--source-ca-file` did not reach a playlist's segments](bug-relay-playlist-ignores-ca-file.md)
- [A gateway logged that a body had two readers](bug-relay-reads-body-twice.md)
- [A redirected HLS playlist never played with `--source-ca-file`](bug-relay-redirected-playlist.md)
- [The relay repeated a file at an HTTP URL, unpaced](bug-relay-repeats-http-file.md)
- [The relay went silent when its video moved to another PID](bug-relay-silent-after-new-pid.md)
- [The backlog of a link that nearly stalled got the present time (partly open)](bug-relay-slowed-link-false-times.md)
- [The relay sent frames that were seconds old, under the present time](bug-relay-stale-frames.md)
- [A camera that confirms TCP with a UDP transport never played](bug-relay-udp-only-camera.md)
- [Frames vanished from the relay with no count](bug-relay-uncounted-frames.md)
- [A camera's password and frames passed through `http_proxy`](bug-relay-uses-http-proxy.md)
- [A gateway with an id of the operator's choice could sign models](bug-renamed-gateway-signs-models.md)
- [A repeated `restore` locked out the boxes of a token that was revoked before it](bug-repeated-restore-locks-out-joined-box.md)
- [A token's revocation after a restore readmitted a box, if it had been tried before](bug-repeated-revocation-readmits-box.md)
- [A machine that was replaced while it had no network forked the fleet](bug-replaced-machine-forks-the-fleet.md)
- [A replaced operator's credential still committed a model](bug-replaced-operator-commits.md)
- [A run's report gave a maximum latency under the deadline beside late replies](bug-report-latency-omits-refusals.md)
- [A hung disk silenced a box that still served](bug-reports-wait-for-the-disk.md)
- [A restart of the program made a box trust a clock that had stood still](bug-restart-trusts-slow-clock.md)
- [A restore and a secret's rotation locked out a parked box](bug-restore-and-rotation-strand-box.md)
- [After a restore, a revoked token's unlisted boxes joined again](bug-restore-hides-tokens-boxes.md)
- [A restore from a copy of the directory lowered the version](bug-restore-ignores-other-restore.md)
- [A restore from a copy of the directory revived a retired secret](bug-restore-revives-retired-secret.md)
- [A restore gave a later box a model from before a small step](bug-restore-shows-small-step.md)
- [A restore and `up` undid `small-steps off`](bug-restore-turns-small-steps-on.md)
- [A resumed upload got 202 although one replica alone held it](bug-resumed-upload-has-one-copy.md)
- [A box that got its canary back did not serve it](bug-returning-canary-is-held.md)
- [A rotation issued a revoked gateway a new key](bug-revoked-gateway-gets-new-key.md)
- [A rollback brought back a canary that had been withdrawn](bug-rollback-revives-canary.md)
- [`rollout advance` gave every box a model that `promote` had refused](bug-rollout-completes-without-check.md)
- [A rollout completed although its new task was wrong on every label](bug-rollout-ignores-new-task.md)
- [The runbook's rotation locked out every box at `retire`](bug-rotation-issues-old-key-credentials.md)
- [A second restore, from a copy of the directory, readmitted a box of a revoked token](bug-second-restore-readmits-revoked-tokens-box.md)
- [With one cut link, two replicas preempted each other's seeds](bug-seeds-preempt-each-other.md)
- [One slow clock deleted frames that were seconds old](bug-slow-clock-deletes-frames.md)
- [A box with a floor exited in a loop on a version that was too slow](bug-slow-floor-version-exits.md)
- [`small-steps on` ended an image's token for good](bug-small-steps-strand-token.md)
- [Other local users could read single boxes' updates](bug-spool-is-readable.md)
- [A rollout's 1% stage reached 42% of the boxes](bug-stage-exceeds-its-share.md)
- [One stalled gRPC call ended the others on its connection](bug-stalled-call-ends-connection.md)
- [`status` did not name an interrupted `rotate operator`](bug-status-omits-interrupted-rotation.md)
- [A running box never used its new credential](bug-stream-keeps-old-credential.md)
- [A stream's refusal of a large or compressed request had no id](bug-stream-refusal-without-id.md)
- [Street lamps tied the night's variant to the next drift](bug-street-lamps-pin-variant.md)
- [`backup` saved nothing from a survivor that lacked only the newest model](bug-survivor-gives-no-backup.md)
- [`tag` gave a box of 0.4.0 a detection canary](bug-tag-gives-old-box-detection.md)
- [With a damaged task history, labels could train another task](bug-task-history-lost.md)
- [After one pause, a TLS box answered nothing while the load lasted](bug-tls-box-never-recovers.md)
- [A token from before `rotate authority` still enrolled boxes](bug-token-outlasts-authority.md)
- [After a restore, a token's holder could take a parked box's id](bug-token-takes-lost-id.md)
- [One camera's trial kept another on the stable model at night](bug-trial-pins-other-camera.md)
- [Every fourth round took all drifted boxes off their variant (partly open)](bug-turn-leaves-variant-untrained.md)
- [Labels were used up by an update that never drew them](bug-undrawn-labels-used-up.md)
- [A repeated `join` that reached no server exited with 0](bug-unreached-join-succeeds.md)
- [One read error lost a segment's labels](bug-unread-labels-count-as-used.md)
- [An unread log stopped a box's agent and a replica](bug-unread-log-blocks-nodes.md)
- [An unread gRPC stream kept a rollback from a box](bug-unread-stream-blocks-swap.md)
- [Three ways to start a box ended in a traceback](bug-unusual-launch.md)
- [Three disk faults in turn lost 512 of 802 manifests](bug-unverified-files-count-as-copies.md)
- [Shadows kept the night's variant all day](bug-variant-stays-under-shadows.md)
- [A box waited for a verdict for ever](bug-verdict-wait-has-no-bound.md)
- [`versions` listed a canary with the stable model's accuracy](bug-versions-omits-canary-accuracy.md)
- [After every replica had restarted, nothing contradicted a wrong `trust-disk`](bug-votes-forgotten-at-restart.md)
- [A 16-bit TIFF in which zero is white was read as its negative](bug-white-is-zero-tiff.md)
- [A box began to serve a model 17 s after its rollback](bug-withdrawn-model-installed-later.md)
- [A zero update made a step of two boxes look like one of three](bug-zero-update-hides-small-step.md)

## Fixed in 0.7.0

These notes are new or revised. A few bugs came from this release's own changes, and were in no release.

- [The simulator's agreement test failed after one stall of the host](bug-agreement-test-counts-a-stall.md)
- [A box guessed whether a round was early, and which directive was newer](bug-box-guesses-from-directives.md)
- [Boxes that boot together fail their first install](bug-cold-start-fails-installs.md)
- [Learning without labels harmed cameras that see one class (partly open)](bug-crowd-alignment.md)
- [One flipped bit made a replica exit at every start, and stopped a restarting fleet](bug-damaged-file-stops-every-start.md)
- [A damaged model file passed into later versions](bug-damaged-model-is-linked.md)
- [A running box lost later labels after its files were deleted](bug-deleted-files-of-a-running-box.md)
- [Labels from before a drift made it a camera's normal view](bug-drift-becomes-normal-view.md)
- [A restore repeated the rollback of an earlier drill](bug-earlier-drill-rolls-back-a-restore.md)
- [A dead decoder was not replaced, and a stopped one held a batch for 5 s](bug-failed-decoder-is-not-replaced.md)
- [Two early rounds do not always halve a drift's error (partly open)](bug-first-rounds-omit-a-box.md)
- [A drift's first update was often zeros](bug-first-update-is-zero.md)
- [A drift's first updates had the weight of one label](bug-first-update-weight.md)
- [Three tests of timing failed now and then on crowded cores](bug-flaky-timing-tests.md)
- [Floats on another scale confirmed a model's datatype wrongly](bug-float-scale-confirms-datatype.md)
- [A frozen fleet kept every dataset that `gate-data` had replaced](bug-frozen-fleet-keeps-gate-data.md)
- [A full disk cost a box its selection, and so its boot without coverage](bug-full-disk-deletes-selection.md)
- [Metadata over 16 KiB ended a connection, whatever the limit](bug-grpc-large-metadata.md)
- [One call's oversized metadata ended a whole gRPC connection](bug-grpc-metadata-ends-connection.md)
- [One gRPC call with a long string stalled the box](bug-grpc-string-stalls-box.md)
- [A priority that needs half of the device loses to a lower one](bug-heavy-priority-loses.md)
- [An answer that flow control held got no status in a drain](bug-held-grpc-answer-gets-no-status.md)
- [`fit --image-size` wrote a detection model that could not answer](bug-image-size-keeps-feature-map.md)
- [A surge of JSON tensors shut out the other tasks](bug-json-surge-shuts-out-light-task.md)
- [A stream of labels keeps the agent from its rounds](bug-label-surge-blocks-agent.md)
- [After a pause, old gRPC and pipelined frames got 200](bug-late-answers-after-a-pause.md)
- [A late FIN cost pooled clients their next request (partly open)](bug-late-fin-loses-requests.md)
- [A change to batch statistics just before a round's end discarded the round's training](bug-late-switch-discards-fit.md)
- [A lower priority was refused although the CPU had time for it](bug-lower-priority-refused-in-spare-time.md)
- [The memory limit could end a whole gRPC connection](bug-memory-limit-ends-grpc-connection.md)
- [An overloaded box refused new connections late (partly open)](bug-new-connections-are-refused-late.md)
- [The round after a variant's founding ignored the cohort's size](bug-new-variant-ignores-cohort-size.md)
- [Niced servers took their own time for spare time](bug-niced-servers-count-as-spare.md)
- [A camera at night can join the variant of fog](bug-night-matches-fog.md)
- [Labels of one class collapsed a public variant (partly open)](bug-one-class-labels.md)
- [With no gate data, labels of one class collapsed a whole model](bug-one-class-without-gate-data.md)
- [Urgent requests delay a change of precision, and get `no_model`](bug-overtaking-drops-calibration.md)
- [A padded PNG took 20 times its predicted time](bug-padded-png-makes-others-late.md)
- [A flood closes without its remaining uploads if their senders pause](bug-paused-senders-end-a-flood.md)
- [Short pauses of the replicas hold a round for a whole period](bug-pauses-hold-a-round.md)
- [Masks in words of different lengths became class names (partly open)](bug-ragged-word-masks.md)
- [One refused request costs half of the answers for 10 s](bug-refused-request-costs-others.md)
- [A box took a replica's wait for its link's rate](bug-replica-wait-counts-as-transfer.md)
- [Two replicas called thousands of reporting boxes silent](bug-report-batches-overflow.md)
- [A request that crossed the close of its connection got no reply (partly open)](bug-request-crosses-close.md)
- [A restore served a model that had been withdrawn after the backup (partly open)](bug-restore-revives-withdrawn-model.md)
- [A resumed round stayed early](bug-resumed-round-stays-early.md)
- [A rollback after `gate-data` raised a drift alarm on every box](bug-rollback-restores-old-error-rates.md)
- [A rollback brought back a canary that had been withdrawn](bug-rollback-revives-canary.md)
- [A round closes without an upload that a crash restarted (partly open)](bug-second-transfer-is-cut.md)
- [In a surge, the calls of one gRPC connection waited unread](bug-shared-connection-waits-unread.md)
- [A reply after a short timeout was not counted as late](bug-short-timeout-lateness-uncounted.md)
- [A shortened round invited a third of an existing variant's cohort](bug-shortened-round-shrinks-cohort.md)
- [A few slow uploads keep a round open (partly open)](bug-slow-boxes-delay-a-round.md)
- [A slow CPU made valid PNG files invalid (partly open)](bug-slow-cpu-refuses-valid-png.md)
- [The agent could recover a snapshot that mixed two steps](bug-snapshot-sequence-reused.md)
- [A box began an early round with its view from before the drift](bug-stale-view-in-early-round.md)
- [Short stalls make boxes shed load on idle cores](bug-stalls-shed-load.md)
- [Standardised floats confirmed the wrong datatype of a model file](bug-standardised-floats-confirm-datatype.md)
- [A starved trainer reported `nothing_new`](bug-starved-trainer-reports-nothing-new.md)
- [Boxes that could not upload filled the cohort](bug-stuck-boxes-fill-cohort.md)
- [A closer's successor omits accepted updates](bug-successor-omits-accepted-updates.md)
- [A timely update is rejected as `after_gate` (partly open)](bug-timely-update-rejected-after-gate.md)
- [Connections that timed out together made other clients late](bug-timeouts-expire-together.md)
- [Two priorities halve an overloaded box's answers](bug-two-priorities-halve-throughput.md)
- [A version that could not be announced kept a camera on its variant](bug-unwritable-disk-keeps-variant.md)
- [With several workers, an overload of a high priority left no time for learning](bug-urgent-overload-gets-no-allowance.md)
- [The margin for recurring waits refused urgent requests on a quiet box](bug-wider-margin-refuses-urgent-requests.md)
- [An overloaded box with several workers fails admitted requests (partly open)](bug-workers-fail-admitted-requests.md)

## Fixed in 0.8.0

These notes are new or revised, and some record only a further attempt. A few bugs came from this release's own changes, and were in no release.

- [Learning without labels collapsed the camera of one task (partly open)](bug-alignment-ignores-task-scenes.md)
- [A module that is valid in float32 never learned on a CPU with bfloat16](bug-bfloat16-breaks-valid-modules.md)
- [A box with a blank camera counted as serving](bug-blank-camera-counts-as-serving.md)
- [A box with a monthly budget served a withdrawn model for days (partly open)](bug-budget-keeps-withdrawn-model.md)
- [A busy box answers clean cameras with its variant (open)](bug-busy-box-mixes-cameras.md)
- [The checker blamed an update that crossed a command](bug-checker-blames-an-update-during-a-command.md)
- [The promise check blamed a booting box when its own recorder stalled](bug-checker-dates-boot-late.md)
- [The promise check reported lost labels and a missing export in an upgrade (partly open)](bug-checker-reports-lost-labels.md)
- [A change of the class mix raises false alarms (open)](bug-class-mix-raises-false-alarms.md)
- [After a restore, a box in a cohort reported too few of its lost labels](bug-cohort-restore-omits-evicted-labels.md)
- [The commit delay omitted the replication and the swap](bug-commit-delay-omits-the-replication.md)
- [Learning without labels harmed cameras that see one class (partly open)](bug-crowd-alignment.md)
- [The dashboard kept a refusal beside the next canary](bug-dashboard-keeps-a-refusal.md)
- [A decoder's replacement made requests late (partly open)](bug-decoder-replacement-makes-requests-late.md)
- [A deleted label file lost its newest labels with no count](bug-deleted-segment-has-no-count.md)
- [No update of a model with a detection task was accepted](bug-detection-updates-fail.md)
- [A restore with a drill's records undid a revocation (partly open)](bug-drill-records-undo-revocation.md)
- [A report of another boot replaced a box's status and demand](bug-earlier-boot-replaces-the-newest.md)
- [An early refusal of `_all` counted every task](bug-early-refusal-counts-every-task.md)
- [An evicted label counted only in the round of its eviction (partly open)](bug-evicted-labels-of-a-missed-round.md)
- [A failed rename was logged at every retry](bug-failed-rename-floods-the-log.md)
- [A gateway on a slow link discarded its own transfers (partly open)](bug-failover-discards-transfers.md)
- [One fast clock deleted frames that were seconds old (partly open)](bug-fast-clock-deletes-frames.md)
- [The first labels of mistakes alone moved a camera (partly open)](bug-first-labels-of-mistakes.md)
- [A box missed its client's first pause in a surge](bug-first-pause-of-a-surge-is-missed.md)
- [Two early rounds do not always halve a drift's error (partly open)](bug-first-rounds-omit-a-box.md)
- [Some fixes narrowed promises of 0.3.0 (open)](bug-fixes-narrow-promises.md)
- [A box with a full disk kept serving a withdrawn model (partly open)](bug-full-disk-keeps-withdrawn-model.md)
- [With many tasks, the gate took 1.75 GB and stalled every replica](bug-gate-memory-with-many-tasks.md)
- [A stolen gateway could send its boxes any model or `ca.pem` (partly open)](bug-gateway-forges-models.md)
- [A gateway can reuse the tokens and credentials that it relays (open)](bug-gateway-reuses-credentials.md)
- [State in a closure or a global let one request change later answers](bug-global-state-changes-answers.md)
- [HAProxy resolved the replicas' names only at its start](bug-haproxy-resolves-once.md)
- [A stray request or an idle bus put a healthy box in trouble](bug-healthy-box-has-camera-fault.md)
- [A box whose slow link was hidden missed every round](bug-hidden-slow-link-misses-every-round.md)
- [A timeout that no device could keep was refused after it](bug-impossible-timeout-is-refused-late.md)
- [INT8 probabilities differ from the float model's (no bug)](bug-int8-probabilities-differ.md)
- [A variant for one task answered the camera's other task (partly open)](bug-labels-of-one-task-move-another.md)
- [After a pause, old gRPC and pipelined frames got 200](bug-late-answers-after-a-pause.md)
- [A late FIN cost pooled clients their next request (partly open)](bug-late-fin-loses-requests.md)
- [Late labels of another drift trained the present drift's variant](bug-late-labels-train-present-variant.md)
- [`MirabelModelWorse` missed a drift while no round committed](bug-model-worse-alert-misses-a-drift.md)
- [An error in the monitor left old warnings as current](bug-monitor-error-keeps-old-warnings.md)
- [A worker moved to a core that a more urgent program held (partly open)](bug-moved-worker-is-starved.md)
- [A new camera's first frames got the night's variant (partly open)](bug-new-camera-starts-on-variant.md)
- [A camera at night joined the variant of fog](bug-night-matches-fog.md)
- [A box showed no error after its drift had ended](bug-no-error-after-a-drift.md)
- [On an ordinary day, learning was slightly worse than a frozen model (partly open)](bug-noisy-labels-use-the-gate-tolerance.md)
- [One slow box of 0.4.0 held an early round for up to a period (open)](bug-old-box-holds-early-round.md)
- [A box of 0.4.0 loses the labels of a rejected update (open)](bug-old-box-loses-rejected-labels.md)
- [A box that is too old for the current version refuses everything after a reboot (open)](bug-old-box-refuses-after-reboot.md)
- [A box that returned with an old disk counted labels twice](bug-old-disk-counts-labels-twice.md)
- [Behind a gateway of 0.5.0, no box served a canary with a number above 4](bug-old-gateway-hides-canary.md)
- [The holder of the old secret kept access after its rotation](bug-old-secret-outlasts-rotation.md)
- [The old secret ran commands until `retire` (partly open)](bug-old-secret-runs-commands.md)
- [A join token of 0.5.0 still enrolled boxes after `rotate authority` (partly open)](bug-older-token-outlasts-authority.md)
- [One box's step of a class's column was public](bug-one-box-trains-a-public-column.md)
- [One box's step of a task's head was public](bug-one-box-trains-a-public-head.md)
- [An outage of all reports swung the task weights](bug-outage-swings-task-weights.md)
- [Masks in words of different lengths became class names (partly open)](bug-ragged-word-masks.md)
- [A reboot ended the warning about a dead camera](bug-reboot-forgets-a-dead-camera.md)
- [The live error omitted the labels that a box had not reported when it rebooted (partly open)](bug-reboot-loses-live-error-counts.md)
- [Refused urgent requests excluded the others from an idle device](bug-refused-overload-excludes-others.md)
- [The relay answered damaged H.265 frames (partly open)](bug-relay-damaged-h265.md)
- [The relay dropped healthy frames as stale (partly open)](bug-relay-drops-healthy-frames.md)
- [The relay's client failed on a descriptor above 1,023](bug-relay-high-descriptor.md)
- [The backlog of a link that nearly stalled got the present time (partly open)](bug-relay-slowed-link-false-times.md)
- [A gateway with an id of the operator's choice could sign models](bug-renamed-gateway-signs-models.md)
- [A reseed never ended on slow links (partly open)](bug-reseed-sends-whole-store.md)
- [A power cut erased the swap log of earlier boots](bug-restart-delays-swap-log-sync.md)
- [A replica's restart forgot a dead gateway and a worse model](bug-restart-forgets-trouble.md)
- [A restore repeated a rollback that was known to have failed](bug-restore-repeats-failed-rollback.md)
- [A restore served a model that had been withdrawn after the backup (partly open)](bug-restore-revives-withdrawn-model.md)
- [After a restore, labels of one task trained another](bug-restore-task-index.md)
- [The labels of rounds that a restore undid never trained again (partly open)](bug-restore-uses-up-labels.md)
- [A resumed round stayed early](bug-resumed-round-stays-early.md)
- [A returning replica reported old late requests as new](bug-returning-replica-reports-old-late-requests.md)
- [A box on a variant was not isolated when another of its cameras failed (partly open)](bug-second-camera-never-isolated.md)
- [A round closed without an upload that a crash restarted (partly open)](bug-second-transfer-is-cut.md)
- [A few slow uploads keep a round open (partly open)](bug-slow-boxes-delay-a-round.md)
- [Slow cameras were refused after a surge](bug-slow-cameras-refused-after-a-surge.md)
- [A slow disk reported nothing](bug-slow-disk-reports-nothing.md)
- [A slow link on the etcd leader's replica stopped every receipt and commit (partly open)](bug-slow-leader-link.md)
- [A head that one of three boxes trained was not recorded as a small step](bug-small-head-step-not-recorded.md)
- [A rollout on four boxes completed a slow or a worse model (partly open)](bug-small-rollout-completes-bad-model.md)
- [`MirabelRoundStalled` fired on a round that was waiting for uploads](bug-stall-alert-fires-on-a-waiting-round.md)
- [SIGTERM could drop admitted requests with a long deadline](bug-stop-cuts-a-long-deadline.md)
- [Boxes that could not upload filled the cohort](bug-stuck-boxes-fill-cohort.md)
- [A timely update is rejected as `after_gate` (partly open)](bug-timely-update-rejected-after-gate.md)
- [TinyViT's INT8 features differ in a few rows after an upgrade from 0.4.0 (no bug)](bug-tinyvit-int8-after-upgrade.md)
- [A busy trainer made two workers share a core](bug-trainer-hides-a-free-core.md)
- [Every fourth round took all drifted boxes off their variant (partly open)](bug-turn-leaves-variant-untrained.md)
- [After a restore, labels of a class with no name trained another class (partly open)](bug-unnamed-class-after-restore.md)
- [A clean camera that is unlike the gate's frames is `drifted` (open)](bug-unusual-camera-is-drifted.md)
- [A version that could not be announced kept a camera on its variant](bug-unwritable-disk-keeps-variant.md)
- [The upgrade of a box from 0.4.0 can count a few labels twice (open)](bug-upgrade-counts-labels-twice.md)
- [An upgrade keeps three kinds of faulty state that 0.2.0 stored (open)](bug-upgrade-keeps-faulty-state.md)
- [A variant without labels can harm one of several cameras with their own scenes (open)](bug-variant-harms-camera-of-other-scenes.md)
- [A variant outlasts a drift that keeps the signature (open)](bug-variant-outlasts-hidden-drift.md)
- [After every replica restarted, one wrong clock shortened the round](bug-wrong-clock-after-full-restart.md)
