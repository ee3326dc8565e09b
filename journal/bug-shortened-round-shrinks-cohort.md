# A shortened round invited a third of an existing variant's cohort

**Found by.** An independent test of the rounds (a model).

**Symptom.** Of 42 real boxes on one variant with a cohort of 24, 10 and 8 uploaded in a round that another drift had shortened.

**Cause.** A box's weight included the labels that it expected in the round's remaining time. An earlier end divided all weights at once, while the threshold still came from the earlier reports.
An early round that a whole group skipped also took nine tenths of the weight of the boxes that it would not have invited.

**Fix.** The weight is that of a whole period, which in a full round is what boxes of 0.5.0 report. A skipped round reduces no weight. The same run then counted 20.

**Tests.** `test_shortened_round_keeps_the_cohort_of_an_existing_variant`, `test_early_round_that_the_whole_group_skips_reduces_no_weight`, `test_cohort_keeps_its_size_through_rounds_of_any_length_with_new_variants`
