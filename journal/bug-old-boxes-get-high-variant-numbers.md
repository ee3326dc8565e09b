# Boxes of 0.4.0 founded variants that they could not serve

**Found by** an independent test of the operator's tools (a model).

**Symptom.** With one box on each of variants 1 to 4, three drifted boxes of 0.4.0 founded 5, 6, 7 and 8 in turn, and stayed wrong on the stable model.

**Cause.** Numbers were ranked by their users. That such a box sees only the first four merely broke ties.

**Fix.** Boxes of 0.4.0, known by the length of their record, take one of those four if they outnumber its users. Otherwise a group of only such boxes is rejected as `no_free_variant`, and a mixed group takes any number.

**Test.** `test_boxes_of_0_4_0_found_only_variants_that_they_can_serve`.

**Cost.** They can evict a smaller variant while a higher number is free.
