# A request whose client had given up was answered, and not counted as late

**Found by.** A comparison of the dashboard with a client's record after stops in a surge (a model): 769 late against 853.

**Cause.** The kernel merges a FIN into the unread data before it, which gets the FIN's timestamp. A request that had
waited through a stop thus looked new, and was computed for nobody.

**Fix.** The first read of a connection, and a read with `EPOLLRDHUP`, also take the time of the last data from
`TCP_INFO`. A TLS close_notify is data, so a request that is read with it gets its earliest possible arrival.

The test then failed once in the whole suite. The likely cause, which a new test shows, is a stop between the poll and the read: the
mask lacks the FIN. So a read that comes over 20 ms after the start of its poll takes that time too.

**Cost.** One `getsockopt`, about 2 µs, for each connection and for each such read.

**Tests.** `test_request_is_not_dated_by_a_fin_that_follows_the_poll`,
`tests/box/serving/test_late_requests.py::test_request_whose_client_gave_up_in_a_stop_is_counted_as_late`
and `tests/box/serving/test_connection_isolation.py::test_request_is_not_dated_by_a_later_close_notify`.
