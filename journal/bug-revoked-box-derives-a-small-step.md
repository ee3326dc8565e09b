# A box that was revoked and enrolled again got one other box's step

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** In a fleet of three, one box was revoked, another made the next step alone, and the first was enrolled
again. It then had the models before and after that step.

**Cause.** The close left revoked boxes out of the fleet's size, which turned the rule of three contributors off.

**Fix.** A revoked box counts if it has ever reported. The close cannot know whether it will return, under its own id
or another, and once it has returned it must get the current model. Revoking a box that was never deployed still
removes it from the count.

**Cost.** Revoking retired boxes no longer makes a fleet small. One or two boxes that remain of three or more,
replaced ones included, train the stable model only with `variants.shares_small_steps = true`, as `mirabel status`
says. They still learn drifts in private variants.

**Test.** `test_revoked_box_counts_if_it_has_reported`.
