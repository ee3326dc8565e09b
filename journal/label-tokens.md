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
- On disk, tokens and ids are 64-bit hashes in one index. The frame's checksum covers the token's hash.
- With `unique_request_ids = true`, a client that does reuse an id can still label the wrong frame.

## Cost

A model's measurement of the server's CPU time for 40,000 pipelined 28x28 requests on the native device,
in µs per request. The two builds ran alternately on eight reserved vCPUs of a Xeon guest.

COSTTABLE

## The property test

tests/box/serving/test_label_histories.py boots real servers six times for each seed, with three ids for
all frames, refusals, kills, truncated files, old files and old disks. It finds three planted bugs: a
counter without the random prefix, a hash that omits the prefix, and frames without a checksum.
