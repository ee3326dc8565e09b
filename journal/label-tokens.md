# Label tokens

**Problem.** A label named its frame by the client's request id. A camera whose counter restarts gave
labels to other frames: in one test, all 565 labels of refused frames were stored with earlier pixels.
Up to 0.4.0 the box answered with a history: hashes of a million evicted ids, checksums of a million
unanswered requests, a record on disk for every id, and a marker that emptied the stored frames if one
might be missing. That left five known faults.

| Fault | Needs a reused id |
| --- | --- |
| A label reaches another frame after a power cut, or after a million answers | Yes |
| The same if the id was refused before its body was read, or before a crash | Yes |
| The label of a frame that was refused, and answered after a restart, is `ambiguous` after a crash | No |
| The same for a compressed frame that was refused for another task | No |
| A restart while fsync fails deletes every stored frame | No |

The defence against a client that broke the manual caused three faults for clients that kept it. The
first two have no fix by ids. No answer waits for the disk, so a power cut can follow an answer with id
17 or one with id 18, and leave equal disks. A later label for 17 must be refused in one run and accepted
in the other. Bounded memory and an unread body give the same argument.

## Options

| Option | Verdict |
| --- | --- |
| More history, such as periodic writes of the refusals | It narrows the cases and cannot end them. The record already took 7% of an overloaded server's time |
| A token from a stored counter | An old disk repeats it |
| Only tokens | A door sensor may know a frame's id and never see its answer |
| Ids behind a setting that an upgrade turns on | It keeps the wrong labels for exactly the clients that have them |
| **64 random bits from each start, and a sequence number. Ids if they are UUIDs, or declared unique** | A lost record can only give `unknown`. Ids index the held frames, with no history |

The first four verdicts are from a model's study of 0.4.0. It expected 800 lines to go. About 670 did,
since labels by id still compare the frames of a retry, and 0.4.0's segments are still read.

- A token is 28 hexadecimal digits, so replies keep one length and it fills a prebuilt field.
- Samples were chosen by the id. A client with tokens may send one id for ever, and would then have all
  of its frames sampled or none. The token decides now, unless the id is unique.
- 32 hexadecimal digits count as a UUID only with its version and variant bits, so a padded counter does not.
  With hyphens, a value below 2**64 is none: `uuid.UUID(int=counter)` gave a label to another frame after a reboot.
- On disk, tokens and ids are 64-bit hashes in one index. The frame's checksum covers the token's hash.
- With `unique_request_ids = true`, a client that does reuse an id can still label the wrong frame.

## Cost

A model's measurements, in µs of CPU time, on eight reserved vCPUs of a Xeon guest. The endpoints ran
with no socket or model, on 28x28 frames. The builds alternated three times; each figure is the best of 15 passes.

| | 0.4.0 | Tokens |
| --- | --- | --- |
| An answer, with a counter as its id | 8.4, 6.5, 8.0 | 7.3, 6.5, 5.3 |
| An answer, with a UUID, which is matched and indexed as well | 7.5, 7.7, 7.1 | 9.0, 8.3, 9.8 |
| A refusal | 9.8, 8.6, 8.7 | 3.7, 4.2, 2.8 |
| Matching a label | 25.9, 25.6, 23.7 | 26.3, 27.9, 27.2 |
| An unknown label | 5.5, 5.2, 5.0 | 6.4, 5.8, 7.4 |

In a whole server a pipelined refusal took 16 to 19 µs against 22 to 28, in seven pairs of runs. Answers took
145 to 450 µs with either build, and the hypervisor withheld 17% of the CPU time in four of those pairs, which hides any difference.

The first version rebuilt the table of tasks for each unknown label. Twelve bodies of 65,000 such labels
then took over 30 s, against about 20 s for 0.4.0.

## The property test

tests/box/serving/test_label_histories.py boots real servers six times for each seed, with three ids for
all frames, refusals, kills, truncated files, old files and old disks. It finds three planted bugs: a
counter without the random prefix, a hash that omits the prefix, and frames without a checksum.
