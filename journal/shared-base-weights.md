# Versions share their base weights

**Problem.** A round that trains scales changes 28,000 of ResNet-18's 11 million values, and early
commits come seconds apart. Deltas were already small, but every version was still a 45 MB file: each
replica and each box wrote, hashed and fsynced it, and a rollback or a missed delta downloaded it.

| Option | Verdict |
| --- | --- |
| Store only deltas, with a whole file now and then | Not built. Every read replays a chain, and retention must keep the chain's start |
| Keep one file per version, with the frozen tensors first, and store its prefix once | Not built. Digests and downloads stay as they are, but a version's digest is no longer its blob's, so every check of a blob changes. A box that runs 0.2.0 would download 45 MB per version, only to refuse it |
| Two files: the version's file holds the parameters, and the base file's digest | Chosen |

The digest is a tensor, so it passes from version to version as a buffer does. Closes, deltas,
manifests, witnesses and the box's file names are unchanged, and work on the small file. A base file
is one more blob that a version names, which gives it majority storage, repair, pruning and backups
(P2). A box makes it durable before the file that names it, whose name still bounds the version (P3).

What it costs: `GET /v1/models/{digest}` alone is no longer a whole model, so `export` joins the two
files and folds the scales. A base file lives for months, so the agent verifies it at each start
and daily, and the server verifies the copy that it makes.
The agent checks once a round period, not only at a new version: a frozen fleet commits none, so a
rollback onto a base that had decayed on the box's disk would never have been served.

**Older releases.** Serving folded weights to 0.2.0 boxes would need a second digest and a 45 MB file
for each version. Instead `publish` anchors nothing while such a box or replica is known.

**What it gains.** One replica on 3 vCPUs, ResNet-18 at 96 px in float32, 1,000 gate frames
(`python -m benchmarks.rounds.publish`; one run of 0.2.0, and the worse of two now). Sharing the base
gives the sizes. The times also owe much to scales, whose variants need no pass over the gate's data.

| | 0.2.0 | Now |
| --- | --- | --- |
| One new model, on each replica and box | 44.8 MB | 0.1 MB |
| A close that trains one variant | not measured | 0.4 s |
| A close that trains the stable model | 4.5 s | 4.3 s |
| A close that trains it and four variants | 27 s | 4.8 s |
| Peak memory | 1.54 GB | 1.08 GB |
| `publish --canary` | 3.7 s | 10 s: it also anchors, and runs the stable model on the same rows |

What remains of a close is the gate's pass, at the runtime's own rate: 3.1 to 3.5 s for these frames
alone. At 224 px it is 17 s. In the photograph surge on three replicas, each commit came 0.2 to 0.5 s
after its round's end, and each replica peaked at 0.71 GB. Only variants were trained there.

**A wrong bound.** In a first run of that surge, a quiet box that tried a variant received 123 kB in
one round, where three deltas would have done. It had stored its unchanged model under each new
version, and the search for deltas went no further back than the newest of those. Without that bound,
and with the false alarms that caused the trial fixed, the run's mean fell from 94 to 67 kB a box every
two minutes. The two were not measured apart, and most of it is two early commits fewer.

**An upgrade.** Once, with three TLS replicas and two boxes as real processes, a ResNet-18 fleet that
0.2.0 created went through these steps. Every box served each version within 2.5 s of its commit.

| Step | Result |
| --- | --- |
| `publish` with one box still on 0.2.0 | Stays a whole model; both boxes serve it |
| `publish` after its upgrade | Anchored; the probe frame's probabilities are unchanged |
| Two rounds, then a rollback | 113 kB a version on each box, beside one base file |
| Rollbacks to version 1, and with one box downgraded, to the anchored version | Refused. With `--force` that box keeps serving its version, and follows after its upgrade |
| A backup, a restore onto empty disks, and a round | Same answers; the round commits |

## Traffic with other architectures

`mirabel simulate photographs` with four boxes in float32, three of which go to 60 frames/s at night: five commits in
420 s, one run each. Upload and download together, against a limit of 400 kB:

| Model | MobileNetV3 | ConvNeXt-atto | ViT-tiny | EfficientNet-B0 |
| --- | --- | --- | --- | --- |
| kB a box every two minutes | 90 | 87 | 131 | 190 |
