# An overloaded box left new connections unread for seconds

**Found by.** An independent check of clients' histories (a model).

**Symptom.** At 1,200 JPEG frames a second, each on its own connection, up to a quarter of the replies were
late, by up to 7.7 s.

**Cause.** The acceptor read a fixed 16 connections per iteration of the loop, and an iteration of a busy
native box includes a batch of 15 to 35 ms. Deferred pipelines and jobs had such quotas too.

**Fix.** Each source of input gets a time slice. While any has a backlog, the next batch is postponed by up to
a fifth of the deadline, within its slack. That alone still left late replies on a loaded machine: admission
used up the slack at the start of a burst, and the rest of the burst then made the admitted requests late. So
admission also leaves 5 ms before each batch during a backlog, and a route that was just refused for overload
is refused undecoded until the next batch ends.

**Cost.** In a backlog the box admits fewer requests, and its answers can come up to 30 ms later per batch,
within their deadline.

**Test.** `tests/box/serving/test_input_backlog.py`:
`test_new_connections_are_read_for_a_time_and_not_up_to_a_count`, and the three tests of the core.
