# An election in etcd used up the grace

**Found by:** independent stress test of the coordinators (a model).

**How it showed:** With an election timeout of 3 s and the leader killed 1 s before the round's end,
all 150 uploads got `round_closed`.

**Cause:** No upload is read while etcd has no leader, so a period gained nothing. The close then
waited for the same election, and its fence overtook the uploads.

**Fix:** A period starts only after a successful read of the register. A read that fails or takes
over 1.5 s counts as a failure, which holds the round for the boxes that have backed off.

**Cost:** Such a round commits 8 s after the election, within the limit of the grace.

**Test:** `tests/coordinator/test_round_timer.py::test_an_election_does_not_use_up_the_grace`.
