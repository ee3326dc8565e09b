# A refused `enroll` changed tags

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** `enroll --tag` failed with 409 and replaced the tag of the command that had overtaken it.

**Cause.** The tags, the generation and the revoked flag were three writes, and only one had a precondition.

**Fix.** The metadata store swaps several keys in one transaction. The keys stay as 0.3.0 reads them.

**Cost.** None.

**Test.** `tests/coordinator/api/test_command_lifetime.py`: `test_overtaken_enrollment_changes_no_tag`.
