# The relay's unit did not lift the journal's rate limit

**Found by** an independent comparison with specifications (a model).

**Symptom.** By reading only: systemd's issue tracker says that a unit's 0 selects journald's default.

**Cause.** `LogRateLimitIntervalSec=0`.

**Fix.** The unit allows 100,000 lines a second.

**Test.** `test_unit_raises_the_journal_limit`, which reads the unit. No journald was run.

**Cost.** None.
