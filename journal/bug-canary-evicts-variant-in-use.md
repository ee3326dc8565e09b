# A canary evicted a variant that a box served, although four numbers were free

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** With variants 1 to 4 in use, `publish --canary` removed variant 1. Its box fell from 30% to 2% right, and stayed there after the abort.

**Cause.** A canary considered only the numbers that a box of 0.4.0 can serve, even in a fleet with none, and ranked them by age instead of use.

**Fix.** It takes any free number of the eight, unless a box of 0.4.0 is known. Otherwise it takes the variant that the fewest boxes last reported, and needs `--force` if any did.
A member's pointer lists a high canary among the first variants, since a box of 0.5.0 looks for a canary only there.

**Test.** `tests/coordinator/api/test_canary_numbers.py`.
