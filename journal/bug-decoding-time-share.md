# Decoding was not limited to 30% of the server's time

**Found by.** An independent test of the box's clients (a model).

**Symptom.** One client's JSON, gzip or label bodies took 38% to 100% of a core. A chunk of 4 MB of line
breaks took 3 s.

**Cause.** Only steps that predicted over 1 ms were charged, and most work comes in smaller steps. The chunk
parser ended a step at each blank line, in order not to read into the next request.

**Fix.** The measured CPU time of each job beyond its first millisecond is charged to a budget that grows at
30% of real time, up to 50 ms. Large jobs have their own queue, so that small ones do not wait for the budget.
A job with a deadline that has started runs to its end, and the next waits for longer. A second parser looks
ahead for the end of a chunked body, so only its last 8 KiB is fed line by line. Reading sockets and HTTP
framing are not charged: a client that uploads without a pause can still keep the loop busy, in time slices.

**Cost.** Large JSON and gzip requests get at most 30% of a core, also on an idle box. Binary tensors are not
affected.

**Test.** `tests/box/serving/test_input_backlog.py`:
`test_large_jobs_of_small_steps_get_a_limited_part_of_the_time`;
`tests/box/serving/test_request_framing.py::test_blank_lines_in_a_chunk_do_not_take_a_step_each`.
