# One or two boxes on a public variant never learned again

**Found by** an independent test of averaging (a model).

**How it showed.** Three boxes founded a variant and one was switched off. All 24 later updates of the others were
rejected, and they stayed at 43% wrong with no alarm.

**Cause.** A public variant needs three contributors, and only an alarm led to a private one. A variant that takes no
step never gets the error rate that an alarm needs.

**Fix.** The contributors continue in a private variant with that parent, at once if under three boxes serve it
([since restricted](bug-short-absence-splits-variant.md)), and otherwise after two rounds with no step, so that one missed upload splits nothing. They never take the parent's
number, since the next night needs it. The parent's contributor count becomes 0, or the routine trial would take them
back to it as the larger variant. With no free number they get `no_free_variant`, which `boxes` shows as
`not_learning`.

**Cost.** The first boxes that return to last night's variant can take a free number until the public variant is the
larger again.

**Tests.** In `tests/learning/test_closing.py`: `test_the_last_boxes_of_a_public_variant_continue_it_in_private`,
`test_the_last_boxes_of_a_public_variant_do_not_take_its_number`. On a replica:
`test_skipped_rounds_end_when_a_variant_s_last_contributor_gets_its_own`.
