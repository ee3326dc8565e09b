# A box whose slow link was hidden missed every round

**Found by** independent tests of the changes and of the limits (two models).

**Symptom.** Behind a gateway with a slow uplink, a TCP proxy, or a round trip of 5 s, a box measured 0.5 s for an upload of 5 to 11 s, and was late in nearly every round.
A fleet of three then stopped committing. The gateway's case was a regression of [omitting a replica's wait](bug-replica-wait-counts-as-transfer.md).

**Cause.** An upload's duration omits its waits, and the box cannot tell a slow link beyond the first hop from a wait. A missed round only doubled that wrong duration.
The closer gave the last two boxes 2 s, also when a step needed them.

**Fix.** An upload that ends after its round's end makes the waits count: up to a twelfth of the period, twice that if it missed the round, and doubling from there. Each later upload's
elapsed time replaces that figure, so it stays while the link is slow, and is gone after one fast upload. Early rounds never change it, since their uploads are planned to end with them, and they use it only once a timely upload has confirmed it.
The closer waits 10 s for uploads that give a group its third update, unless they need over 10 s more.

An independent test of this fix (a model) found two regressions. One box at 0.3 Mbit/s, the third of its group, held a round of 41 for 10.1 s, against 2.1 s before the fix and 2.6 s now.
And a model of scales, whose uploads no round awaits, did use the unconfirmed figure in an early round, and so trained for at most a third of it. That was shown on the box's state machine only.

Recording the missed upload as one of the three measurements was rejected: it expires after three rounds, so every fourth would be missed again.

**Cost.** After a tunnel at a round's end, the box's next upload starts up to a quarter of the period earlier. After a replica's wait past the end, up to an eighth.

**Tests.** `test_link_that_shows_no_progress_is_on_time_from_the_fourth_round`, `test_one_missed_round_moves_only_the_next_upload`, `test_round_waits_for_the_third_update_of_a_step`,
`test_round_waits_only_for_a_third_update_that_can_arrive`, `test_one_missed_round_takes_no_training_time_from_an_early_round`.
