# A quiet box reported `nothing_new` in an early round

**Found by** an independent check of clients' histories (a model).

**Symptom.** `explain` said that a box with an update had nothing new to teach.

**Cause.** The box discarded the update before it chose the result code.

**Fix.** It reports `early_round`, which is no learning failure.

**Cost.** A replica of 0.3.0 accepts the code and quotes it, but shows the box as `not_learning` after two
early rounds.

**Test.** `tests/box/agent/test_round_machine.py::test_only_a_box_with_a_drift_uploads_in_a_short_round`
