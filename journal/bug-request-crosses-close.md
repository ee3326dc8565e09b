# A request that crossed the close of its connection got no reply

**Found by.** The rolling-upgrade benchmark: 1 to 4 requests a run.

**Cause.** A draining box closed idle connections after 0.2 s, and so did the idle timeout and the limit on connections.
A drain also reset all but 256 connections of the listen queue.

**Fix.** Each of these closes follows an unrequested 503 with `Connection: close`, which a crossing request reads as its
reply. A drain first accepts the whole listen queue, and at its end discards input for up to 0.1 s, to avoid a reset.
Marking the replies of a drain instead would not reach an idle connection, and would drop the requests of a pipeline.
An independent test (a model) then found that the expired connections of a pause were still read at 320 a second, and
reset at the exit. A drain now reads them all.

**Cost.** A box with connected clients exits up to 0.1 s later. A client that reuses a connection without checking it
gets that 503 instead of a connection error, however much later.

**Limits.** Requests that are pipelined behind the crossing one get only the `Connection: close`. The kernel resets a
connection whose handshake ends between the last `accept` and the listener's shutdown.

**Test.** `tests/box/serving/test_closing.py`.
