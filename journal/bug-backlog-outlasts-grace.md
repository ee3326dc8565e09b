# Timely updates missed their round when the replicas' backlog outlasted 20 s

**Found by.** The benchmarks of large fleets (a model).

**Symptom.** Boxes that had started on time got `round_closed`, while the replicas were still issuing receipts.

**Cause.** One limit ended every wait, whether for a box's slow link, for a failover, or for the replicas' own queue.
Boxes gave up 2 s later, left the replica after 25 s, and its health check failed after 30 s.

**Fix.** While a replica reports a backlog and the register grows, the closer waits for up to half the period and
at most 60 s. A box keeps uploading while directives show the round open, and the other two limits follow.

**What remains.** The wait must be bounded, or replicas that are too slow for their fleet would delay every
model without limit. A longer backlog still loses its last updates, which have no receipt.

**A failed attempt.** The closer waited for as long as a backlog lasted and the register grew. In virtual time,
`test_round_waits_for_timely_uploads_in_a_backlog_of_70_s` passed, but a backlog of 115 s delayed the close by 115 s, and
`test_the_round_waits_longer_for_the_replicas_own_backlog` failed with 100 s for its limit of 60 s. The change was dropped.
Any other finite limit only moves the loss to a longer backlog.

**Cost.** Such a commit comes up to 40 s later. A stuck round with uploads in flight is reported after 70 s, not
30 s. A box of 0.3.0 still gives up after 22 s.

**Test.** `test_the_round_waits_longer_for_the_replicas_own_backlog`, and
`test_upload_continues_while_directives_show_its_round_still_open`.
