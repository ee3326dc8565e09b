# The CPU time of a gRPC call

**Problem.** On a dense host a gRPC answer took the server about 400 us, against 104 over HTTP. That is the limit here, since a call is handled as its HTTP request.

**Where it goes.** A surging box wakes 193 times a second for gRPC, and 23 for HTTP, because a shared connection is read at once. Each wake-up finds the caches cold.

**Changes,** measured only together: 15 boxes of each build side by side on four cores, grpcio clients, one run of 10 s.
- A request's fields other than its id and raw input are translated once, and the call skips the job runner.
- An answer's shared fields are encoded once. The id, the token and the outputs are appended, since protobuf allows any order.
- The answers of a batch, and the refusals of a read, leave a connection in one write.

| us an answer | Before | After |
| --- | --- | --- |
| Surging boxes | 381 | 312 |
| Quiet boxes | 597 | 523 |
| All | 406 | 337 |

**What stands in the way.** The wake-ups. A delayed read would date all of its calls by the first, since the kernel stamps only the newest bytes, and so take up to 75 ms from their deadlines. It was not tried.
