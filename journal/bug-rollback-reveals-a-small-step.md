# A rollback gives a box that joined a small fleet the steps that it undoes (open)

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** One box of two made version 4. A third box joined and got version 4, and after `rollback 3` also the
model of version 3. Their difference is the first box's step.

**Cause.** Version 3 was withheld from the new box, but the current model never is, and the rollback made it current.

**Why no fix keeps the other promises.** The two files determine the step, so one of three events must be prevented.

| Event | What preventing it breaks |
| --- | --- |
| The box gets version 4 | A new box [must serve the current version](bug-new-box-derives-small-steps.md), and the rollback is not yet known |
| The rollback commits the bytes of version 3 | `rollback` restores every model of any stored version, and must need no new `--force`: it is the remedy for a bad model |
| The box gets the rollback's model | It would keep serving the model that the operator withdrew, and nothing after a reboot. It could not contribute, so a fleet of three would never make the next stable step |

The only other way is that a fleet of one or two never trains its stable model. A rollback before the box joins reveals
none of the steps that it undoes.

**Test.** `test_rollback_does_not_reveal_the_step_of_a_single_box` is expected to fail.
