# The card of a canary that had passed offered only its withdrawal

**Found by** an independent test of the dashboard (a model).

**Symptom.** After the last stage of `--stages 30%,60%`, or for a tag's canary, the card named neither the next step nor the variant.

**Cause.** It described only stages that advance by themselves.

**Fix.** It names the variant, and `mirabel promote` once no stage remains. It still omits the tag, which may name a box and which a viewer must not see.

**Cost.** None.

**Test.** `test_card_of_a_canary_names_its_variant_and_the_next_step` and `test_card_of_a_rollout_names_promote_only_at_its_last_stage`.
