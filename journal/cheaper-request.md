# A cheaper request

## Problem

On a crowded host, a server took 12% more CPU time per request than in 0.2.0 (c1d7227). The goal was 30% less.
**It is now 20% less with OpenBLAS's AVX-512 kernels, and 11% less without them, so the goal is missed.**

## Method

Separate runs differ by 10% or more. So the builds ran at the same time on the same four cores of a 2.1 GHz Xeon guest, 80-90 metered
servers in all, with the same arrivals: three in ten surging, and a label for one request in twenty. Two copies of one build then
agree within 0.6%. Each gain is from one or two such runs of 20 s, against the build without that change.

## The roofline

A request cost 257 µs, of which the forward pass took 40%, and the kernel 10%. On a surging box, OpenBLAS spent twice as long packing the weights
as multiplying by them. One core reads 2 MB from memory in 245 µs, and a box runs about ten batches a second whatever its rate.
The floor is about 25 µs of system calls, 16 of arithmetic, and 10-25 for reading the weights: 50-65 µs. The rest is the interpreter, which runs
with cold caches: a batch's weights alone fill the 2 MB second-level cache.

## Changes

| Change | Server time | Kept |
| --- | --- | --- |
| One sealed copy of a model file per host | -10% with 30 servers on a copy; nothing with 10 | Yes |
| Products by panels of 64 or 32 columns, which are not packed | -5% with AVX-512 kernels, +4% without | Only with them |
| Match a request against the last one of its route | -3.7% | Yes |
| Format the metrics without prometheus_client | -4% at one scrape a second, as in runs of up to 50 boxes; nothing at 1,000 | Yes |
| No softmax if only labels are requested | -1.7%; but 256 rows with 8,192 classes took 284 ms in place of 16 | Up to 4,096 logits a batch |
| The agent samples a small frame, and not the server | -0.2 to -1.8% | Yes |
| Replay the metered device, with fewer wake-ups | -1.5% | Yes |
| Send a lone reply without the queue | -0.6 to -1.2% | Yes |
| Pack labels with `struct`; `dot` in place of `@` | -0.6% each | Yes |
| Store a batch's answers together; join replies from parts | Within the noise; about 4% on the closed-loop peak | Yes |
| No `__slots__`, and a `bytearray` in place of the reader's offset | Nothing, in 45 fewer lines | Yes |
| Contiguous panels, copied from the file | -8% in place of -5%, but within 1.5% once the weights are shared | No |
| Weights aligned to 64 bytes, or on huge pages | -0.6%; -0.2 to -1.6% | No |
| Fold the biases into the ReLU | -0.6%, and 2-3% on the peak; it can lose precision | No |
| `recvmsg_into`; no garbage collection | +0.5%; +0.2% | No |

A constant reply would save only 3% more, and no label store 5%. With the outputs that tritonclient requests by default, which include
the probabilities, the total is 14.5% below 0.2.0, against 19% for labels alone.

### The shared copy

A bus runs the same code, but has one server and so gains nothing; the copy and its digest add about 30 ms of CPU time to a load of 45 MB.
On a host with many boxes it also lowers each one's PSS by the size of the model, which a bus does not see.

| Option | Verdict |
| --- | --- |
| Map the file | Each box has its own, so nothing is shared, and a damaged disk would change answers |
| Hard links between the boxes' files | One box's fault would reach all |
| `MADV_MERGEABLE` | It needs a setting of the host, and a scanner |
| Files in `/dev/shm` | They outlive a killed box, and can be modified |
| **A sealed memory file, found through a link** | The kernel frees it with its last user. A server checks the seals and the digest, so it need not trust the link |

### Templates

An earlier cache of the JSON around the id was deleted together with validation after admission. This one compares every byte outside the id with
a request that was validated, and decodes the id and checks the rows before admission. A client whose timeout differs in each request misses it,
and takes the general path.

## Together

`dense_host.py`, µs per request, with both releases running at the same time:

| | Server | Agent | Trainer | Generator |
| --- | --- | --- | --- | --- |
| 0.2.0: 40 boxes on two vCPUs of the Xeon, three runs | 216-226 | 5 | 25-27 | 43-46 |
| Now | 174-179 | 12-13 | 24-26 | 48-51 |
| 0.2.0: 50 boxes on two vCPUs of an EPYC with `OPENBLAS_CORETYPE=Haswell`, twelve runs | 155-181 | 5-6 | 20-26 | 37-45 |
| Now, but still with panels | 143-170 | 11-13 | 19-25 | 40-49 |

The agent's cost is still more than twice 0.2.0's. Signatures are about 45% of it, and the alarms' statistics 12%. We suspected the swap log's
provisional end, but writing it only once per tick changed nothing measurable. Idle trainers block, and the generator's profile is flat.

The closed-loop peak for one binary row is 0.91-0.98 of 0.2.0's, for one JSON row 0.94-0.98, and for 16 rows 0.93-1.02. An answer now also
keeps every request of a repeated id, and offers its frame for a signature.

## ResNet-18 on one core

Batches had been full at 15 ms, which is two rows, and the runtime is a fifth faster with four to eight. Batches of 33 ms took float32 at 96 px from 86 to 95
frames/s on the Xeon. Raising the limit for computing on the event loop from 35 to 50 ms added nothing.

docs/performance.md has the figures. 90% of the runtime is reached only in float32 at 96 px, on the EPYC, when the two alternate. On the Xeon that
ratio was 84-92%, and the peak 73-82% of the runtime. 0.1.0 reached 35.7 and 10.1 frames/s on the EPYCs where the box reached 194 and 177, and 3.1 against 93-100 on the Xeon;
its other runs timed out in the search for a peak.

Some requests are late in an overload. In two traced runs, which had none late, answers came closest to the deadline at the overload's onset,
and when batches suddenly took 1.6 times their prediction with no load under way.

**The longer batches added late requests, so they were removed.** A whole box served float32 at 96 px, offered 1.75 times the runtime's rate for
8-14 s, with a rollback in two runs of three. The two limits alternated on the same cores.

| Host | Full at | On time/s | Late | Runs with a late request |
| --- | --- | --- | --- | --- |
| EPYC | 7 rows or 33 ms | 180 | 251 of 148,501 | 25 of 34 |
| | 15 ms | 178 | 104 of 133,292 | 11 of 32 |
| Xeon | 7 rows or 33 ms | 102 | 20 of 27,766 | 8 of 12 |
| | 15 ms | 97 | 2 of 29,183 | 1 of 12 |

The remaining ones are nearly all in runs with a rollback, but on the EPYC none was at the swap itself. Most of those runs also answered
about a fifth fewer frames. The cause was not found.
