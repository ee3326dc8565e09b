# A box that heard late of a rollback uploaded nothing for a round

**Found by** an independent check of clients' requests (a model).

**How it showed.** Boxes were offline for a third of a period, during a rollback. They then got 300 labels, and
reported `nothing_new`.

**Cause.** A box dated a round's start to when it heard of it. The round then looked like an early one, in which only
drifted boxes upload.

**Fix.** It takes the earliest possible start: the last time that it heard of the previous round.

**Cost.** A box that was offline may upload in an early round.

**Tests.**
`tests/box/agent/test_round_machine.py::test_a_full_round_that_a_box_hears_of_late_is_not_taken_for_an_early_one`.
