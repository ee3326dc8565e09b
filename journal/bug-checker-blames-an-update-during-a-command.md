# The checker blamed an update that crossed a command

**Found by.** A reading of the journal against the code (a model)

**Symptom.** `mirabel run` reported `accepted_update_dropped` for an update that got 202 as a rollback ended its round.

**Cause.** The rule assumed 1.5 s of notice before a round's end, which no command gives.

**Fix.** For a round that a command ended, the rule applies up to a second before the last poll that saw it open,
or to the round's own end if that is earlier.

**Test.** `test_update_that_got_202_during_a_rollback_breaks_no_promise`, and
`test_update_that_got_202_well_before_a_rollback_must_be_listed` for the other side.
