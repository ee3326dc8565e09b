# A surge of the whole fleet committed the unchanged model in every round

**Found by** an independent test of recent fixes (a model).

**How it showed.** Three overloaded boxes uploaded only zero updates. Four rounds committed four versions with one digest,
which would in time displace the versions that `rollback` can use.

**Cause.** A zero update has its box's weight, and the close skipped only a step with no weight.

**Fix.** If every update that would count has no step and is zero, the round is skipped with the reason `no_compute`.

**Test.** `tests/learning/test_closing.py::test_round_with_only_zero_updates_is_skipped`.
