# A request that crossed the close of its connection got no reply

**Found by.** The rolling-upgrade benchmark: 1 to 4 requests a run.

**Cause.** A draining box closed idle connections after 0.2 s, and so did the idle timeout and the limit on connections.
A drain also reset all but 256 connections of the listen queue.

**Fix.** Each of these closes follows an unrequested 503 with `Connection: close`, which a crossing request reads as its
reply. A drain first accepts the whole listen queue, and at its end discards input for up to 0.1 s, to avoid a reset.
Marking the replies of a drain instead would not reach an idle connection, and would drop the requests of a pipeline.
An independent test (a model) then found that the expired connections of a pause were still read at 320 a second, and
reset at the exit. A drain now reads them all.

Requests that were pipelined behind the crossing one still got nothing, as a reading of this journal (a model) found. The
connection now stays open after that 503, and refuses each further request with its own: until the next check of the
timeouts after 0.25 s, or for a drain's last 0.1 s. Up to 16 evicted connections wait like that beyond the limit.

That late FIN [cost pooled clients their next request](bug-late-fin-loses-requests.md), so outside a drain it is only for
a connection that is unused or has pipelined.

**Cost.** On those, the FIN follows the 503 by up to 5 s. A box with connected clients exits up to 0.1 s later. A client that reuses a connection without checking it
gets that 503 instead of a connection error, however much later.

**Limits.** A pipeline that is sent after that time, by a client that has not read the 503, gets only that one reply.
So does the first pipeline of a connection that has carried only single requests.
The kernel resets a connection whose handshake ends between the last `accept` and the listener's shutdown. Its
client has then sent no request that the box has read, as with a connection that is refused a moment later.

**Test.** `tests/box/serving/test_closing.py` and `test_connection_isolation.py`.
