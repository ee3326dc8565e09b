# A power cut after a swap hid the previous entry

**Found by** an independent test of the fixes to models (a model).

**Symptom.** `served --at` named version 1 for an answer of version 2, 69 s before a power cut.

**Cause.** ext4 kept the file's new size without the appended bytes. Zeros replaced the newline, so the previous,
fsynced entry did not decode.

**Fix.** The reader ignores what follows an entry's closing brace. That also recovers existing logs.

**Test.** `test_entry_survives_an_append_that_a_power_loss_left_as_zeros`.
