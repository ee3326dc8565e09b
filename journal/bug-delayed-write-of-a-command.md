# A command's write could take effect at any time after the command had ended

**Found by.** The fix of delayed commands, and an independent test of it (models).

**Symptom.** A write that waited in a paused or cut-off etcd member took effect whenever that member returned,
although its command had been interrupted and the operator had since seen the old state.

**Cause.** The command's lease ends only the replica's handler. The write itself was bounded only by its
comparison, which holds for as long as nobody changes that box, or the fleet stays frozen.

**Fix.** Each write of a command names a new etcd lease of 5 s, and etcd refuses a transaction whose lease has
expired. The expiry is an entry of the same log, so no wall clock is involved.

**What remains.** A write can take effect within those 5 s, and one that is already in the leader's log does so
when a quorum returns, before any later read. No protocol avoids that: some last message makes a command take effect,
and the client can end just after it is sent. A confirmation would only become that last message.

**Cost.** Two more entries in etcd's log for each write of a command, and the key `write-lease`.

**Test.** `test_delayed_write_of_an_ended_command_expires`. `test_write_in_flight_ends_with_its_command` shows what remains.
