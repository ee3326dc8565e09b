# A box guessed whether a round was early, and which directive was newer

**Found by** an independent test of the rounds (a model), and a reading of the design (a model).

**Symptom.** A box that was paused as a full round began skipped it, with the reason `early_round`. So did every box with no drift after a late commit. A push that arrived together with a report's reply could be discarded.

**Cause.** The box took the time at which it read a directive for the round's start, and any short round for an early one. It also took every reply for newer than every push.

**Fix.** A directive has the replicas' `is_early`, and a sequence number of its gateway's process. Both are appended, so older boxes ignore them. The number is not the replica's, since a gateway changes its replica, and two directives
of one view differ. Directives of two gateways are ordered only by round. Behind an older gateway a box still guesses from the round's duration, since nothing tells a pause from a shortening there.

**Cost.** About 10 bytes a directive.

**Tests.** `tests/box/agent/test_directives.py`, and `test_directives_are_numbered_and_say_whether_the_round_is_early`.
