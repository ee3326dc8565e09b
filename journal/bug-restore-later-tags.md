# A restore discarded later tags

**Found by.** A review of the project's journal and documents (a model).

**Symptom.** After `backup`, `tag` and `restore`, the box had its old tags, which may select a canary.

**Cause.** Nothing outside the metadata store recorded tags.

**Fix.** `tag` and `enroll` record the box's entry in the directory, and the restore takes the
later entry.

**Cost.** One read after each `tag`.

**Test.** `tests/coordinator/test_restored_state.py`: `test_tags_are_the_latest`.
