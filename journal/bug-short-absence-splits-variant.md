# One box's short absence split a variant of three boxes

**Found by** an independent test of the operator's tools (a model).

**How it showed.** One of three boxes was stopped over a round's end. The other two moved to a private variant, the
returning box moved to another, and they stayed apart.

**Cause.** The fix for [a variant's last boxes](bug-last-boxes-of-a-variant.md) forked at the first close at which fewer
than three boxes reported the variant.

**Fix.** After a step of three or more contributors, the two-round wait always applies. The immediate fork remains for a
variant whose contributors have left, or whose last commit had only zero updates, since such a commit restarts the wait.
The existing test's case `others_left` asserted the immediate fork, and now asserts the one after two rounds.

**Cost.** Boxes that are really left alone lose two rounds. An absence of three rounds still splits the variant, and so
does one that directly follows a commit of zero updates only.

**Tests.** In `tests/learning/test_closing.py`:
`test_a_box_that_is_absent_for_up_to_two_rounds_does_not_split_its_variant`,
`test_the_last_box_of_a_variant_learns_after_a_commit_of_its_zero_update`.
