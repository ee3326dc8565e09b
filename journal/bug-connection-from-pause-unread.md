# A connection that was opened during a pause stayed unread after it

**Found by.** An independent check of clients' histories (a model).

**Symptom.** After a pause of 8 s, requests on such a connection got 200 after up to 4.9 s, and were not
counted as late.

**Cause.** Connections whose input was already late were read at 320 a second and not watched meanwhile. When
one was finally read, its pipelined requests were dated by the event loop's last poll, which had not covered
it.

**Fix.** Waiting connections are in the epoll set, and one is read as soon as it has fresh input. The earlier
requests of a first read are dated by the connection's age in `TCP_INFO`.

**Cost.** Pipelined requests in the first read of an old connection can be refused as `stale` although they
are recent.

**Test.** `tests/box/serving/test_input_backlog.py`:
`test_connection_from_a_pause_is_read_as_soon_as_a_request_arrives_on_it` and
`test_pipelined_request_on_a_new_connection_is_as_old_as_the_connection`.
