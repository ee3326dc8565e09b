# Small steps are a stored setting

## The problem

A step that one or two boxes made reveals their images, so shared models refuse it. A fleet of one or two boxes must
still learn. Up to 0.4.0 the close inferred such a fleet from reports, and the download routes then withheld its history
from boxes that joined later. Independent tests (by models) kept finding ways around both halves:

| Way around | Patch in 0.4.0 | Left open |
| --- | --- | --- |
| A new box downloads an old delta, or the models on both sides of it | Record the fleet's boxes with each version, and withhold | The current model minus version 1 is the sum of the steps |
| A published model shares tensors with an earlier one | Withhold every earlier model | |
| Pruning removes the version that lists a step's boxes | Withhold the model before a gap | The source of a published model (2 of 2 runs) |
| A rollback makes the withheld model current | None exists: every box must serve the current model | The steps that it undoes |
| A revoked box leaves the count, and is enrolled again | Count it if it ever reported | Revocations by 0.3.0, and reports that only a dead replica had |
| A restore loses reports | Assume that the box reported | An undeployed box then stopped a fleet of two from learning (2 of 2 runs) |

A box must serve the current model, so no withholding can keep a committed public step from it.

## The decision

`shares_small_steps` is a field of the head, which only a command changes. The close reads it from the head that it swaps, so a
close that races with `off` fails. While it is off, no public model takes a small step, and history needs no protection. While it is
on, nothing is promised, and `enroll` asks. The fleet's size now only selects a warning.

| Option | Outcome |
| --- | --- |
| Keep patching the withholding | Rejected: two rows above have no fix |
| Make every variant public, and drop the rule ([patch](alternatives/public_and_more_variants.patch), against eedcd8e) | Rejected. In a model's simulation of 18 boxes that meet six drifts one by one, the drifted error fell by 4.1, -0.1 and 0.1 points on three seeds, and any box could read one box's step |
| A small fleet trains only private variants | Rejected: they have no accuracy gate, and the training is lost when the fleet grows |
| A setting in each replica's configuration | Rejected: replicas could disagree. The file gives only the initial value |
| On for `init` with no box | Rejected: that is the default of `init`, and fleets of any size are then built by `enroll` |
| After `off`, withhold the versions before it | At first not built, since a rollback, or version 1 from elsewhere, defeats it. But then an upgrade gave later boxes every one-box delta that 0.4.0 had withheld (3 of 3, on real processes). Now one rule does it: a box that a small step's manifest omits gets no file from that round or before, except the current models |
| Refuse a rollback to a model that is withheld from a later box | Built, with `--accept-small-steps` to overrule it, since a rollback is the remedy for a bad model |
| Judge a rollback by the stored versions alone | It missed pruned small steps. Now a pruned gap after the target counts as one, unless the head says that the fleet never had any |
| End the confirmation once those versions are pruned | Not built: version 1 is always stored, and a rollback or canary can keep a small step's model current |

## Migration

An old head has no setting, and follows the policy override, which is off by default. Turning it on from the reports would repeat the
inference, so `status` warns. Only `up`, whose directory lists the boxes, turns it on, as for a new cluster. Whether `enroll` must ask is read
from the manifests of the stored versions; a missing one counts as a small step. If an older release rewrites the head, it drops both
fields, which leads to the same path.

## Costs

- A fleet that ever committed a version with the setting on needs `--accept-small-steps` for each new box.
- A fleet that may have small steps, as any from before 0.5.0, reads the manifests of its stored versions once after each command and each start of a replica.
- The cap on one box's share of a step of three or more now also applies with the policy override, since the command can overrule that.

## The test

In `test_no_history_reveals_a_small_step_unless_shared`, each update changes parameters that no other changes, so the difference of two
models names its contributors. Five boxes request every model after each of 18 shuffled commands and rounds. With the setting on, the same check must find a leak.
