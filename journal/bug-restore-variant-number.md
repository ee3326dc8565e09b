# After a restore, a box served another group's variant

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** A box on a canary moved to the backup's drift variant with the same number, and was 30% to 62%
right instead of 91%.

**Cause.** A box keeps a number whose `created_version` is at most the version that it serves. That assumes one
history, and the restore kept the old values.

**Fix.** The restore writes new details with `restore_table`, as a rollback does, and treats every variant as
new: it cannot know which ones survived the lost versions.

**Cost.** Boxes on a variant return to the stable model at a restore, and choose again.

**Test.** `tests/coordinator/test_restored_state.py`:
`test_variant_number_of_a_later_version_selects_no_restored_variant`.
