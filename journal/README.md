# Journal

Each entry records one design decision: the problem, every option that was tried with its numbers, and the
choice. An entry describes the code of its day. The [manual](../docs/README.md) describes today's. [alternatives/](alternatives) has the
code of rejected options, and each entry names the commit that its patch applies to.

## The decisions that shape the system

| Decision | Entries |
| --- | --- |
| A box admits only what it can answer in time, and trains with the rest | [Admission](serving-scheduler.md), [the refusal budget](refusal-budget.md) |
| A user's PyTorch model is served as it computes each row alone, in INT8 where that pays | [Certified graphs](certified-graphs.md), [the runtime](model-runtime.md), [INT8](int8-by-default.md) |
| A box uses all its cores under one plan | [Workers](one-worker-per-core.md), [the common path](serving-common-path.md) |
| A drift gets its own variant, and an early commit | [Variants](variants.md), [grouping](variant-grouping.md), [influence](bounded-influence.md), [early commits](early-commits.md) |
| A camera's inputs find its drift and its variant, and boxes learn it without labels | [Signatures](input-signatures.md), [alignment](alignment.md), [augmentation](augmentation.md) |
| A label names its frame by a token that is never issued twice | [Label tokens](label-tokens.md), [stored frames](stored-frames.md) |
| Only a counted update uses up a label, and single labels add up | [Label use](label-use.md), [pooled steps](pooled-steps.md) |
| No box sees a step of fewer than three boxes, unless the operator says so | [Small steps](small-steps.md) |
| Large models train only scales, shifts and heads | [Scales](scales.md), [the codec](update-codec.md) |
| One controller splits leftover compute between tasks | [The controller](controller.md) |
| A round is one compare-and-swap, and a receipt follows the commit | [The protocol](round-protocol.md), [the close and the receipt](close-and-receipt.md) |
| Gateways push versions, and only a cohort trains | [Gateways](gateways.md), [cohorts](cohorts.md) |
| No node trusts its own disk after a restart | [The replicas' own copy](own-copy.md), [boxes](box-boot-rule.md) |
| Detection is a small head on the shared feature map | [Detection](detection.md) |
| A rollout is a canary that compares boxes, and a box enrolls itself | [Staged rollouts](staged-rollouts.md), [enrollment](enrollment.md) |
| gRPC shares the box's event loop, and video is a client | [gRPC](grpc.md), [video](video-input.md) |
| A variant needs evidence, a label needs a counted draw, and a vote names its disk | [Evidence](camera-evidence.md), [gaps](label-gaps.md), [incarnations](disk-incarnations.md), [what no change removes](fault-model-of-commits.md), [a short third update](short-third-update.md), [intact frames](relay-integrity.md) |
| Stored data opens for ever, and only the previous release runs beside this one | [Compatibility](compatibility.md) |

The other entries follow, by subject.

## Serving

- [One serving core, and a box that is short of CPU time](serving-core.md)
- [A scheduler that forgets, and images that are decoded after admission](short-memory.md)
- [Replay of the metered device, and shedding on a crowded host](replay-and-shedding.md)
- [Shedding on a host with spare time, and the scheduler's own cost](spare-time.md)
- [Why a real-time server still stalls](stalls.md)
- [The server's request path, and 1,000 servers on 32 cores](serving-request-path.md)
- [Bounding the work that a body causes](untrusted-bodies.md)
- [A cheaper request](cheaper-request.md)
- [The server's CPU time for each answer, a fourth attempt](answer-cost.md), and [that of a gRPC call](grpc-cpu-time.md)
- [1,000 boxes on 32 cores](thousand-boxes.md), and [what the fixes of 0.6.0 cost them](cost-of-0.6.0.md)
- [A smaller model for surges](surge-model.md), which is not built
- [Priorities and shorter deadlines](request-priorities.md)
- [One admission rule for every priority](one-admission-rule.md)
- [JPEG and PNG requests](encoded-images.md)
- [Telling an operator a box's capacity](box-capacity.md)
- [Serving ResNet-18 on one core](resnet-serving.md)

## Models and data

- [What is served is the named weights](served-weights.md)
- [Version 1, and tasks that are not classifications](version-1-and-task-kinds.md)
- [When a model needs `--force`](model-quality.md)
- [A label means one thing](reading-labels.md)
- [Input with two meanings](ambiguous-inputs.md)

## Learning

- [The optimiser on the box](local-optimizer.md)
- [Re-centring the first layer at a drift](recentering.md)
- [The first steps of a drift](first-steps-of-a-drift.md)
- [What 0.8.0 keeps of the gains of 0.5.0](gains-of-0.8.0.md)
- [The length of the update that founds a variant](founding-update.md)
- [From the average to the next version](server-step.md)
- [How much each update counts](aggregation-weights.md)
- [Adaptation between commits](adaptation.md)
- [A drift on boxes with few labels and idle compute](quiet-boxes.md)
- [Which rules of variants to keep](variant-rules.md)

## The box

- [The agent and the trainer](box-processes.md)
- [A cheaper agent, and cheaper installs](cheaper-agent.md)
- [The trainer's CPU time](trainer-cpu-time.md)
- [One agent and one trainer for the real and the simulated box](box-state-machines.md)
- [A box that hangs, cannot write its floor, or has no clock](box-recovery.md)
- [A box's memory](box-memory.md)
- [The label path](label-path.md), and [its CPU time](label-costs.md)
- [Reports, upload timing and retries](cellular-transfers.md)
- [Variants within 400 kB a round](variant-downloads.md)

## Rounds and storage

- [The receipt follows the commit](close-and-receipt.md), which supersedes the next two
- [Receipts after an fsync, or from memory](receipts-after-fsync.md)
- [A register of receipts](receipt-register.md)
- [The upload data path](upload-data-path.md)
- [6,000 boxes on slow links, and what a replica does when it is overloaded](slow-uplinks.md)
- [Worker processes](worker-processes.md), which gateways replaced
- [A cohort's burst of uploads](burst-of-uploads.md)
- [Summing updates as they arrive](running-sums.md)
- [No input may stop the rounds](commands-and-closes.md)
- [Variants in the head, and 90 days of manifests](versions-and-history.md)
- [Versions share their base weights](shared-base-weights.md)
- [Flat memory on a coordinator](coordinator-memory.md)

## Replicas

- [Choosing the coordinator leader](leader-election.md)
- [The replicas keep the store, and etcd only orders it](own-copy.md), which supersedes the next two
- [Restarting from an old, empty or damaged disk](safe-rejoin.md)
- [Believing etcd only where a majority agrees](confirmed-results.md)
- [Replicas that answer heartbeats and cannot work](coordinator-health.md)
- [A round's deadline after every replica restarts](deadline-after-restart.md)
- [Closing a round on replicas that are short of CPU time](overloaded-rounds.md)
- [The dashboard and the report](dashboard.md)
- [The live error and its alert](live-error.md)

## Security and upgrades

- [Recording a credential's change before it is sent](credential-intents.md)

## Test tools

- [Starting 1,000 boxes on one machine](local-launcher.md)
- [The load generator](load-generator.md)
- [Injecting faults on one machine](fault-injection.md)
- [Checkers that are sound and can fail](promise-checkers.md)
- [The history format and the streaming check](history-format.md)
- [The simulator](simulator.md)
- [Synthetic scenes and drifts](synthetic-data.md)
- [A workload of photographs](photograph-workload.md)
- [Checks that were loosened before 0.4.0](loosened-checks.md)
- [The test suite's duration](test-suite.md)

## Comparisons

- [Making the learning measure sound](measure.md)
- [Tuning the oracle and the baselines](baseline-tuning.md)
- [The comparison of policies for 0.3.0](policy-evaluation.md)
- [What each part of `dpp` gains by itself](learning-ablation.md)
- [The main job against the ordinary stack](photograph-benchmark.md)

## Runs and reviews

- [The recorded cases of late requests, repeated](late-cases-repeated.md)
- [Fitting 1,000 boxes on 32 cores](full-size-runs.md)
- [The whole fleet: 6,000 real boxes](whole-fleet.md)
- [Where the time goes](where-the-time-goes.md)
- [Faults on separate machines, and what the chaos runs found](machine-faults.md)
- [An independent check of the promises](independent-promise-check.md)
- [First use, and inputs that nothing was tuned to](first-use-review.md)
- [The acceptance runs for v0.1.0](first-release.md)
- The serving figures of [0.2.0](serving-figures-0.2.0.md) and [0.5.0](serving-figures-0.5.0.md)
- [Where the documents disagreed, and which side was right](disagreeing-documents.md)
- [The known faults of 0.1.0](known-faults.md)
- [The known faults of 0.2.0](known-faults-0.2.0.md)
- [The fixes of 0.4.0, and their costs](fixes-0.4.0.md)
- [The coordinators' figures of 0.1.0](coordinator-figures-0.1.0.md)
- [Twelve suspected faults, tried on real processes](suspected-faults.md)
- [A check of clients' records on the final source of 0.4.0](final-record-check.md)

## Single bugs

[The notes on single bugs](bugs.md) have their own index. The bugs of 0.5.0's development are in the entries of the designs that they concern.
