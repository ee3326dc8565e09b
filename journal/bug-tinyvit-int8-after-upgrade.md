# TinyViT's INT8 features differ in a few rows after an upgrade from 0.4.0 (no bug)

**Found by** the project's own [comparison of releases](certified-graphs.md), in 1 of 16 rows.

**Symptom.** With three sets of random weights and the ranges that 0.4.0 measured, 383 of 384 rows had that release's features. The other differed by 0.7%.

**Cause.** The float32 graphs differ by 4e-7. The runtime now folds attention's constant scale into a product, where 0.4.0 computed it from shapes, and that is the likely source. An activation
on the border of two levels then rounds the other way.

**Why it is no bug.** INT8's own rounding is ten times as large, and is the same in both releases: 7.378% and 7.377% from float32 on average. A change of one level in one input value moves 0.4.0's features by up to 11%.
Restoring the old arithmetic would change the answers of every later release in the same way.

**Test.** `test_upgrade_changes_int8_attention_by_far_less_than_its_own_rounding` has the ranges and features of 0.4.0 for such an attention layer, and needs no timm.
