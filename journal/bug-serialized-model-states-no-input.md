# `Model.serialize` stated no input for numbered classes

**Found by.** An independent test of models and publishing (a model).

**Symptom.** `publish` took a model that was trained at another image size.

**Cause.** One method wrote both users' files and versions, whose bytes every release must rebuild from a delta.

**Fix.** `serialize` states the input. Versions come from `serialize_version`, and keep their bytes.

**Cost.** Such a file no longer has the digest of the version that it becomes, as with a file from `fit`.

**Test.** `test_a_model_that_was_serialized_at_another_size_is_refused`.
