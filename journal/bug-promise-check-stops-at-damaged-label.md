# The promise check failed a correct run, for two reasons of its own

**Found by.** An independent test of the fixes to the replicas (a model), in stage 3 with seed 5127.

**Symptom.** It reported four updates of one box as `labels counted_twice`, and missed its planted `P3 version_decreased`.

**Cause.** A box now reads past a damaged label record, but the check's observer stopped there. So it did not know the labels that those updates counted; the same disk had shown them before the damage.
The planted answer happened to be from the box whose versions another plant lowers altogether.

**Fix.** The observer reads every intact record, and the planted answer is from another box. No rule changed.

**Test.** `test_the_observer_reads_the_records_after_a_damaged_one` in `tests/tools/test_promise_check_label_use.py`. With the second fix, that run's history reports the plant. A new run of that seed passed, with 56 of 56 plants.
