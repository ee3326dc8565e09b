# A slow command erased the record of a later revocation

**Found by.** An independent test of the fixes of the operator's tools (a model).

**Symptom.** A `tag` whose last reply came 2 s late finished after a `revoke` of that box. After a restore, the
revoked credential downloaded the model.

**Cause.** Each command overwrote the box's record with what it had read. Since `tag` began to record, it could
do so too.

**Fix.** Under a file lock, a record replaces only an earlier one. That also covers the viewer and the tasks.

**Cost.** One more file, `operator/.records.lock`.

**Test.** `test_slow_command_keeps_the_record_of_a_later_one` and `test_recorded_generations_never_fall`.
