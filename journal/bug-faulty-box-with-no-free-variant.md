# With no free number, a mislabelling box counted in a shared variant

**Found by** an independent test of averaging (a model).

**How it showed.** With three private variants in use, an alarmed box counted in the night variant in 9 of 9 rounds.
The healthy boxes went from 7% to 16% wrong.

**Cause.** A group that got no number went back into its parent, which has no gate.

**Fix.** A group of one or two is rejected as `no_free_variant`, and still counts as serving its variant. Three boxes
that agree show a real drift, and stay. The existing test of that return now uses three boxes.

**Cost.** While all four numbers are in use, one or two boxes with a real second drift do not learn it.

**Tests.** In `tests/learning/test_closing.py`:
`test_with_no_free_number_a_box_that_alarms_does_not_count_in_its_shared_variant`.
