# Three moments of coverage made labels count twice

**Found by.** An independent test of the fixes of labels (a model).

**Symptom.** A bus lost coverage after an upload that counted, and then had it three times, each just long enough for a
directive. Updates counted 120 labels of 60. 0.5.0 counted 60.

**Cause.** The [bound on the wait for a verdict](bug-verdict-wait-has-no-bound.md) took any failed query in a new round for a
verdict that cannot be had, also one that never reached a replica.

**Fix.** Only a replica's reply with no verdict counts toward the bound.

**Cost.** A box whose queries alone always time out waits for as long as that lasts, and logs `verdict_query_failed`.

**Test.** `test_box_that_hears_of_rounds_between_outages_counts_no_label_twice`
