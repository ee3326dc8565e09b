# The checker blamed a paused trainer for a box that had no model

**Found by** chaos seed 5102 with `--damage`, in about one run of seven.

**How it showed.** P5 was reported broken: 79 points more requests were unserved while trainers were paused.

**Cause.** Four boxes had restarted with empty disks at 36 s, and the coordinators had no quorum until about 50 s. The boxes refused
with `no_model`, as P3 requires. The checker omitted only the 10 s after a restart, and trainers were paused from 44 to 49 s.

**Fix.** It also omits a restarted box until its first answer, but only during a coordinator's crash, pause, partition or hung disk, and the 10 s after it.
A box that has answered, or that fails to start beside healthy coordinators, is compared as before. The recorded run then passes.

**Cost.** An independent review (a model) showed that the checker now misses a box whose first answer after a restart waits for its
trainer, while even one coordinator has a fault. `test_first_answer_does_not_wait_for_the_trainer` covers the boot instead.

**Test.** `test_box_that_waits_for_a_coordinator_after_its_boot_is_not_compared`, three of whose four cases must still be violations, and
`test_coordinator_fault_that_blocks_no_boot_omits_no_box`.
