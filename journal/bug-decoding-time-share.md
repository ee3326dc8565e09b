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

**Open.** Three ways to charge reading and framing to that budget were tried, and none was kept. Each client sent
its next body after a reply, for 3 s, with a deadline of 150 ms. The table has the server's share of its core, in two runs.

| Attempt | One client, chunks of 4 MB | Eight such clients | One client, 2.4 MB in chunks of 8 bytes |
| --- | --- | --- | --- |
| None | 96%, 97% | 99%, 100% | 99%, 99% |
| Charge the reading to the request's job | 41%, 41% | 99%, 100% | 95%, 96% |
| Pause reading while the budget is spent | 48%, 48% | 42%, 41%; 91 of 97 and 85 of 85 replies late | 38%, 39%; 15 and 16 of 17 late |
| Pause, and refuse and close after 45 ms | 50%, 51% | 56%, 55%; every connection closed | 41%, 42%; every connection closed |

The first misses bodies that are refused or have no route, and cut a JSON client beside the uploader from 280 and 236
answers to 101 and 96. The second breaks the deadline: a request that the kernel has must be read, even to be refused.
The third also closed 98% of the requests' connections with four clients, whose bodies the box otherwise
decodes nine times in ten, and a close loses the pipelined requests behind it.
`tests/known_issues/test_chunked_body_time_share.py` shows the bug.

**Test.** `tests/box/serving/test_input_backlog.py`:
`test_large_jobs_of_small_steps_get_a_limited_part_of_the_time`;
`tests/box/serving/test_request_framing.py::test_blank_lines_in_a_chunk_do_not_take_a_step_each`.
