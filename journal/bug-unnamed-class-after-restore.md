# After a restore, labels of a class with no name trained another class

**Found by.** A reading of the journal (a model).

**Symptom.** A publish appended a fourth class with no name, a restore removed it, and another publish appended a different one. The first one's labels trained it.

**Cause.** A box recognised a new meaning only by a new name.

**Fix.** The pointer names the last restore (`restored_version`). From that version on, a class with no name keeps its meaning only if the restored model has it.
A box that never saw that model, since another command followed, keeps only the classes of its configuration. A running trainer reads its log again.

**Rejected.** Taking every class that goes and returns for a new one. That needs no message, but a rollback and a second publish of the same model
would strand its labels, and a parked box sees four classes both times.

**The same model again.** An operator usually repeats a publish that a restore undid. With the first fix, 20 labels of its class on a real box then never trained
(independent test of the fixes of labels, a model). The box now records the digest of the file that added the class. If the first model that has the class
again is that file, the class keeps its meaning.

**Cost.** A box that missed either publish, and got only a later version, cannot compare the files. Its earlier labels of such a class wait until they are evicted and reported.
Name the classes to keep them. A restore by 0.7.0 or earlier sets no `restored_version`.

**Test.** `test_unnamed_class_that_is_added_again_after_a_restore_has_a_new_meaning`, `test_random_restores_and_publishes_mix_no_two_unnamed_classes`, `test_later_versions_name_the_last_restore`.
