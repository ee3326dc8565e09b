# Variants in the head, and 90 days of manifests

## Variants and the rolling upgrade

**Problem.** A version now has up to five models, a table of variants and its own tasks. Release 0.1.0
decodes the head and the catalog, drops the fields that it does not know, writes them back, and
deletes the blobs that they no longer name. It also fails on a blob kind that it does not know.

So new fields are not enough. The head has a format number, and stays at 1, with nothing new in it,
until every replica supports 2.

| How to know that every replica supports it | Verdict |
| --- | --- |
| From heartbeats | Rejected. It is forgotten at a restart, and unknown for a replica that is down |
| An operator's command | Rejected. One more step to forget, and a new fleet would need it too |
| Each boot stores its incarnation number under a second key | Chosen. 0.1.0 raises the incarnation without that key, which also exposes a downgrade |

The table lists the boxes that a round moved, up to thousands of ids, and heartbeats carry the head
four times a second. So the table is a blob, and the head has only each variant's digests.

Version 1 has no gate reference, because measuring it would delay the bootstrap by a pass over the
gate's data. Each replica measures it in the background. Boxes need those error rates to recognise a
drift in the first round, so waiting for the first close was not enough.

A rollback or a publish fences the open round, which makes the closer start on it at once. With the
model replicated after the fence, a large one could lose that race every time. It is now replicated
first.

## Manifests

**Problem.** 90 days are 64,800 rounds. With one file each, a replica hashed every file at boot, listed
them to each recovering peer, and rewrote a catalog of about 5 MB in every round.

The close now packs the oldest 32 manifests into one compressed blob, and packs are verified in the
background. Expiry needs both the clock and the count of later rounds: by the clock alone, one replica
with a wrong date would delete the whole history in one commit.

`benchmarks.rounds.history`, one replica with 1,000 boxes in each manifest, one run each:

| | Start with no history | Start with 90 days (3.0 GB) |
| --- | --- | --- |
| Packs not hashed at boot | 1.06 s | 1.71 s |
| And not fsynced at boot, since each was synced before its rename | 1.01 s | 0.74 s |

The start is timed by polling, so 0.3 s is noise.

## Memory with five models

With ResNet-18 and four variants a replica peaked at 1.97 GB. Freeing the running sums before the gate,
together with fewer gate passes for the variants, gave 1.66 GB. The close still holds each model's
base, sum and result at once, 135 MB for each. Finishing one variant at a time would remove most of
that, and is not built.

## The time to publish

| One replica, with 1,000 frames of gate data | Reference perceptron | ResNet-18 scales, 96 px | 224 px |
| --- | --- | --- | --- |
| `gate-data` | 0.04 s | 0.2 s | 1.4 s |
| `publish --canary` | 0.12 s | 10 s | 43 s |
| `promote` | 0.08 s | 7.5 s | 31 s |
| `rollback` | 0.04 s | 0.13 s | 0.13 s |
| A close that trains one variant | 0.4 s, 2.1 MB | 0.4 s, 117 kB | 0.4 s, 117 kB |
| A close that trains the stable model and four variants | 0.7 s, 10.6 MB | 4.8 s, 534 kB | 17 s, 534 kB |
| The replica's peak memory over all of these | 0.13 GB | 1.08 GB | 1.10 GB |

Sizes are what the commit adds to each replica's disk. The longer times are passes over the gate's
data in float32: one for a close that trains the stable model, and two for `publish` and `promote`.
From `python -m benchmarks.rounds.publish` on 3 vCPUs of a shared Xeon host, without the command's
start-up. The column for 96 px is the worse of two runs, and the others are one run.
