# A starved trainer reported `nothing_new`

**Found by** an independent test of the limits (a model).

**Symptom.** A trainer that first ran after its stop time sent an empty checkpoint. Its box reported `nothing_new` with hundreds of new labels, had no weight, and was listed as healthy. On a full host all 120 boxes did so in one round.

**Cause.** The checkpoint took a planned step as the only evidence of work left. None is planned before the first step, between two steps, or while a trial runs. On the native device a step runs as soon as it is planned, so there the evidence never existed.

**Fix.** The checkpoint asks the learner whether a step is due. If so, a box with no drift uploads the weight of its labels, which stay unused, and a drifted one with no step reports `no_compute`.

**Tests.** `test_labels_of_a_trainer_that_was_starved_all_round_keep_their_weight`, and `test_weight_has_every_label_wherever_the_trainer_is_starved` on seeded sequences.
