# A request that pinned the current version got 404

**Found by.** An independent check of clients' histories (a model).

**Symptom.** While a box moved between two models of one version, pinned requests got "version '2' is not
served; the newest is 2" for about 70 ms.

**Cause.** `check_version` rejected every pin while any swap was pending.

**Fix.** Only a swap that changes the version rejects pins or waits for pinned requests. A pin of the version
that is about to be served still gets 404, now with a message that says so.

**Cost.** None.

**Test.**
`tests/box/serving/test_swaps.py::test_current_version_can_be_pinned_during_a_swap_between_its_variants`.
