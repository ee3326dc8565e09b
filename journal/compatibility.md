# What a release stays compatible with

## The problem
0.4.0 could run beside every earlier release. That put branches for 0.1.0 to 0.3.0 into the head's format, the
publishing commands, the replicas' messages and the box. Several open bugs existed only in such mixed fleets, and none
of those mixtures had a test with a real old node: the tests patched today's code to imitate one.

## The choice
- **Stored data opens for ever.** Each release writes an archive of everything that it stores, before the next changes a format.
- **Only the previous release runs beside this one.** Boxes are on buses and are upgraded last, so
  `tests/compatibility/test_previous_boxes.py` runs three real boxes of 0.4.0, from the repository's history, beside three
  of today's replicas. It takes 10 s. It uses the perceptron, so it says nothing about PyTorch models.

The refusal to publish a model format that some box cannot load went too, since 0.4.0 loads every format. Boxes still report
their newest format. A release that adds one must restore that refusal.

## State that no migration can repair
| State of 0.2.0 | Option | Result |
| --- | --- | --- |
| A restore drill's signature, which equals the original fleet's | Ignore those of versions above 10^9, as 0.4.0 did (chosen) | A drill with a low first version still halts the fleet, which loses nothing |
| | Sign with a new prefix, and ignore the old one | Built and reverted. It also voided the signatures of 0.3.0 and 0.4.0: until the first commit after the upgrade, a replica with an old disk issued version 2 twice, on real processes |
| Gate data whose numeric class names were read as indices | Warn of every task with such names | A correct fleet could never clear the warning |
| | Warn if an old release also wrote the first manifest after the data was stored (chosen) | `gate-data` clears it. It misses data whose manifest has expired, or that no round followed before the upgrade |
| INT8 ranges that saturate | Warn by the ranges' format number (chosen) | Widening them helped one network and [hurt another](bug-upgrade-keeps-faulty-state.md) |
| Overconfident weights | None | A file does not say which release trained it. Training repairs them |

## A box that is too old for the current version
Without a version floor it refuses everything after a reboot. That stays, because no rule on the box alone keeps P3.

| Option | Why not |
| --- | --- |
| Serve the newest version that it can load | An old image of the whole disk has the old program too, and the box may have served the newer version since |
| Write down that it skipped the version | The image may have been taken after that record, and before the upgrade |
| Replicas store each box's highest format before it serves one, and offer the newest version of a lower format | Safe, but not built. It needs a durable write for each box and upgrade, which a restore must not lose, and no format exists yet that a supported box cannot load |

## Limits that are not bugs
Ten of 0.4.0's known issues came with an argument that no fix exists. Each was checked again, and they are now the
[fault model](../docs/promises.md#the-fault-model). Three arguments held only in a narrower form.

- **Late requests in a stall.** No margin covers every stall, but the tested one of 60 ms could be covered by a larger
  `safety_margin_ms`. Late requests at an overload's onset, and those with no known cause, stay a bug.
- **A box that another directory enrolled.** The claim was that no surviving file has the enrollment. That directory's records
  may have it, but the restore cannot read them.
- **An update whose every copy is corrupt.** Its box has one more copy, and sends it if it hears in time. Only the case in which it does not is a limit.
