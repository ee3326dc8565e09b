# A canary moved untagged boxes back to a variant that they had left

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Three founders had returned to the stable model. After `publish --canary` they served the variant
again, 65% right against 91%.

**Cause.** The canary's version kept the list of founders, and a box obeys it at every new version.

**Fix.** That version's table is advanced like a round's, which clears the list. That protects boxes of earlier
releases too.

**Cost.** A founder that has not heard of its variant yet finds it by a trial.

**Tests.** `tests/learning/test_closing.py::test_a_canary_does_not_return_founders_to_a_variant_that_they_have_left`.
