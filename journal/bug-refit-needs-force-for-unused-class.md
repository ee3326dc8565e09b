# `fit --refit-heads` needed `--force` if classes were numbered from 1

**Found by.** An independent test of clients and models (a model).

**Symptom.** Refitting on the model's own dataset was refused, because it "would forget" class 0.

**Cause.** A model file did not say that a class never had a training row.

**Fix.** `fit` lists those classes in the file's metadata, and carries the list over with each head that it keeps. A
version has no such list, because boxes accept labels of every class. So a file from `export`, or from an earlier
release, still needs `--force` once, and the result has the list. Exempting class 0 instead would let a real class 0 be
forgotten silently.

**Cost.** One metadata key, which earlier releases ignore.

**Test.** `test_refitting_classes_that_are_numbered_from_1_needs_no_force`.
