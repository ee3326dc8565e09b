# A box with no compute was no longer listed as `not_learning`

**Found by** an independent test of the fixes of learning (a model). It was a regression of [the update of zeros](bug-overloaded-boxes-have-no-weight.md).

**Symptom.** One box of five got 600 requests a second for four rounds. It was only `refusing`, and `explain` said that its update was counted and capped.

**Cause.** Only the note `no_compute` showed it. An update has one note, and so busy a box usually gets `weight_capped`. A rejected update had none.

**Fix.** `no_compute` takes precedence, and a rejected update keeps it.

**Cost.** A rejected update has the field `note`, which 0.3.0 ignores. The cap of an update of zeros is not named.

**Test.** `tests/learning/test_aggregation.py::test_a_capped_weight_does_not_hide_that_a_box_had_no_compute` and
`tests/coordinator/api/test_inventory.py::test_a_rejected_update_keeps_the_note_that_its_box_had_no_compute`
