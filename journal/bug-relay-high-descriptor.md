# The relay's client failed on a descriptor above 1,023

**Found by** a search for calls of `select`.

**Symptom.** In a process with over 1,023 open files, the second request on a connection to the box raised `ValueError`.

**Cause.** The check for a connection that the box has closed used `select`, which takes no higher descriptor.

**Fix.** It uses `poll`.

**Test.** `test_connection_with_a_high_descriptor_is_reused_unless_the_box_closed_it`.
