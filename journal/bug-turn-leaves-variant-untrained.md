# Every fourth round took all drifted boxes off their variant

**Found by** an independent reading of the design (a model).

**Symptom.** In a simulated `stadium_exit`, all six drifted boxes trained the stable model in round 9. It fits a round with 11 updates among 1,000 real boxes.

**Cause.** Every box of a drift has labels from before its onset, and any such label gave a whole round to a turn, in the same round on every box.

**Fix.** A turn of the stable model waits while a round of the drift has more labels; each postponement doubles its weight. On a variant of eight boxes or more, each box draws one of two rounds, anew every four, so any three boxes still meet.

**Test.** `test_300_boxes_with_waiting_labels_train_their_variant_in_each_of_20_rounds` and `test_few_normal_labels_wait_for_a_bounded_time_while_the_drift_has_many`.

**Cost.** 60 labels from before a surge of 1,500 a round wait 20 rounds longer. Three boxes of a large variant meet in one turn of four. The boxes of a smaller variant can still leave it together for a round.

**Why small variants are not staggered.** A box sends one update a round, and each of the two steps needs three boxes. So five boxes or fewer cannot make both.
Six or seven could, but they know no order among themselves. Independent draws leave under three on the variant in 69% and 45% of the intervals, against all now,
while three of them with the same late labels would meet in one interval of four, against each now. An exact split needs the coordinators to assign the turns. The variant's labels count a round later.
