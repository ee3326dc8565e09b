# A resumed round stayed early

**Found by** an independent test of the rounds (a model).

**Symptom.** A fleet was frozen in an early round, and resumed after the drift. The round then lasted a whole period, but every box with no drift skipped it as `early_round`. No label was lost.

**Cause.** The replicas remember an early round by its number, which a freeze keeps. In 0.5.0 that only shortened the close's wait, and kept boxes of 0.4.0 out. It reached all boxes once
[directives said whether the round is early](bug-box-guesses-from-directives.md).

**Fix.** A replica forgets the early round when it sees the frozen head, and takes it from a peer only if both have the same head. A resumed round is early if the leader shortens it again.
A replica that missed the freeze knows a resume by a new head of the same round with a whole period. An older peer still calls the resumed round early, so that is believed only once its end has moved.

**Tests.** `tests/coordinator/test_early_rounds.py`.
