# Boxes that could not upload filled the cohort

**Found by.** An independent test of the rounds (a model).

**Symptom.** Eight of 24 real boxes had spent their byte budgets. They held 5 of a cohort's 8 invitations, 3.2 updates arrived, and 5 of 12 rounds were skipped.

**Cause.** A weight fell only if the box was not drawn or its update counted. So that of a drawn box that could not upload grew until it was always drawn.

**Fix.** One miss changes nothing. After two in succession, in a group that is sampled, the labels lose weight as an uninvited box's do, and the box claims a quarter of the rest. That covers any cause, such as a dead trainer.
The same run then had 6.2 updates a round, 1.2 wasted invitations and no skipped round.

**Rejected.** If such boxes claimed nothing, a fault on all of them would remove the threshold and invite the whole fleet.

**Cost.** A box that has recovered claims a quarter for up to eight more rounds, and an update of those rounds weighs four times as much as another member's.
At first the misses never expired, so among 6,000 boxes it waited about 80 rounds instead of 20. A round that a command ended also counted as a miss, for every invited box. Both were found by reading (two models).

**Tests.** `test_boxes_that_cannot_upload_take_only_their_share_of_the_cohort`, `test_missed_invitations_expire_until_the_next_miss`, `test_round_that_a_command_ends_is_no_missed_invitation`
