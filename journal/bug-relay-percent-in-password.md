# The manual's encoding changed a camera's password

**Found by** an independent pilot deployment (a model).

**Symptom.** `Bus%4ever` reached the camera as `BusNver`.

**Cause.** The list of characters to encode omitted `%`.

**Fix.** The list has it.

**Test.** `test_password_that_is_encoded_by_the_manual_is_unchanged`.

**Cost.** None.
