# gRPC

**Problem.** In a model's trial of 0.4.0, `tritonclient.grpc` could not connect, and the statistics and repository index routes gave 404.
A second protocol must keep the promises of the first. The deadline runs from the kernel's receive timestamp, and every reply
of a version is in the kernel before the swap. Both need the socket.

## Options

All three translate a message to its HTTP request, so validation and admission exist once. Times are the server's CPU time for one
request from tritonclient, in three runs on one Xeon core; the hypervisor withheld at most 0.23 s in a run. The host's speed varied between
the two series, so compare within a column.

| Option | 784 B, first series | 150 kB | 784 B, second series | 150 kB | 50 requests during a pause of 0.5 s |
| --- | --- | --- | --- | --- | --- |
| HTTP | | | 0.47-0.53 ms | 3.3-3.5 ms | |
| grpcio in a proxy process, with the server (`alternatives/grpcio_proxy.py`) | 1.13-1.17 ms | 3.6-3.7 ms | | | **All answered, 350 ms after their deadline** |
| The h2 library on the server's own connection ([patch](alternatives/grpc_with_h2.patch), against d53d3cb7) | 1.01-1.04 ms | 3.7-4.1 ms | 1.11-1.34 ms | 4.7-4.9 ms | All refused |
| **Our own framing on that connection, with hpack** | | | 0.71-0.78 ms | 3.6-3.9 ms | Ten of ten refused, in the test |

grpcio owns its sockets, and its Python API tells neither when a request arrived nor when a reply left. A request that waits inside it
looks new, so the box answers late and counts nothing. That ruled it out, although it would have been less code.

## The wrong guess

We expected h2 to be fast enough, since a metered box answers 350 requests a second. But a box must also refuse in time. A profile gave h2 two thirds
of the gRPC path: it builds objects and a `repr` for each of a call's four frames, and encodes the same headers each time.

| Offered for 4 s, one run each | h2 | Our framing |
| --- | --- | --- |
| 600/s, metered | 1,297 answers, no late reply | 1,291, none |
| 2,500/s, metered | 290 answers, 5,363 late refusals | 1,308, none |
| 2,500/s, native | 1,943 answers, 4,273 late refusals | 10,000, none |

The replacement also caches the path of a repeated header block, sends constant header blocks, and accepts DATA frames of 1 MiB in place of 16 KiB.
These were measured only together. h2 remains as the tests' client. grpcurl, which is Go's implementation, worked over TLS, and 6,000 connections
with damaged frames caused no exception.

What remains is 0.25 to 0.4 ms over HTTP, for the two translations and the client's PING and WINDOW_UPDATE frames. Encoding protobuf from the batch
would save part of it, at the price of a second encoder for every kind of output.

## Smaller choices

| Choice | Reason |
| --- | --- |
| The HTTP port, told apart by the first four bytes | One listener, one set of limits and one TLS configuration. A connection changes class once, so HTTP's path has no test. HTTP took 0.47-0.53 ms with gRPC on and 0.46-0.48 ms with it off |
| A gRPC connection is read at once | Calls share it, and the kernel stamps only the newest bytes of a read |
| A table of fields in place of protoc's output | It has its own descriptor pool, so it can share a process with tritonclient or kserve |
| Statistics by subtraction from the existing counters | An answer costs nothing more. So they count rows by task, and latency only for the whole box |
