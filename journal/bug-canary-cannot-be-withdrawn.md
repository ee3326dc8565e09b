# After 32 commits, a canary could not be withdrawn

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** The documented `rollback` to the version before the canary failed with `version 2 is not stored`.

**Cause.** That version was pruned like any other, and every later one had the canary.

**Fix.** The catalog retains the newest version without a canary.

**Cost.** At most one more stored version. A version that was already pruned does not return, and a replica of an earlier release still prunes it when it commits.

**Test.** `tests/coordinator/protocol/test_version_retention.py`.
