# One box's odd counter outweighed a surge of 300 boxes

**Found by** an independent test of averaging (a model).

**How it showed.** A backlog of 2^32 - 1 in one box's reports moved the surging task's weight from 0.78 to 0.49. A
huge count of labels moved it to 0.61.

**Cause.** The backlog, in rows, was clipped with a limit on rates and then divided by the deadline. Labels were not
bounded by what the box had been offered.

**Fix.** Both are clipped to the box's own offered rows, and the backlog also to the rate limit times the deadline.

**Cost.** After a reboot, labels of stored frames count toward the task weights only as fast as new rows are offered.

**Tests.**
`tests/scheduling/test_controller.py::test_a_counter_beyond_what_one_box_was_offered_does_not_outweigh_a_surge`.
