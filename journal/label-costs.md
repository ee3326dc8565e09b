# The CPU time of labels and stored frames

All measurements are a model's, on three vCPUs of an EPYC guest whose other cores were busy. The hypervisor withheld under 0.5% in the runs of whole fleets.

## Where it went

75 real boxes played `uneven_surges.toml` with seed 7: 730,000 answers, and 6,350 posts of one to six labels. Wrappers read the thread's CPU clock around each
function. Each column is one run. The agent's other code, `describe_frames` and its number of flushes changed between the two as well.

| µs per answer | Before | After | Per call, after |
| --- | --- | --- | --- |
| Server: matching a post | 2.3 | 1.8 | 180 to 220 µs |
| Server: the append, in its thread | 5.0 | 4.8 | 490 to 590 µs |
| Server: recording the labels, and the reply | 2.4 | 2.5 | Two calls of 110 to 150 µs |
| Server: keeping the answers | 2.1 | 2.0 | 20 µs a wake-up |
| Agent: reading, judging and releasing new labels | 7.6 | 3.9 | 0.5 ms on a quiet box, 1.5 ms on a surging one |
| Agent: `find_waiting_labels` | 1.0 | 0.3 | 4 ms |

**The server is hardly cheaper.** Side by side with servers that get no labels, posts cost 9 to 14 µs an answer. The limit is about 3: `perf` shows 2.2 in `fsync`, 0.3 in
`pwrite`, and 0.4 in waking the thread. The rest is flat. About 55 functions run once for each post, with cold caches, and none takes over 0.4 µs an answer.
The agent's limit is one `describe_frames` for each flush that needs it, about 1.2 µs an answer.

## Each change

| Change | Its own gain |
| --- | --- |
| Reviews join 256 records, whatever their times; a record's header is parsed once | See the next table |
| Fewer array operations for repeats and late labels | 1,296 to 1,062 µs a call, on 669 recorded calls with flushed caches and equal results |
| `find_present_rows` gets the statistics that its caller has | 508 to 278 µs a call |
| A label's class is decoded once for each spelling; the shared counters lie in few pages | Together 0.1 and 2.4 µs an answer in two runs side by side, which is within their noise |
| No second turn of the disk's thread without tombstones | 550 fewer turns in the run; not timed |
| Large blocks are reused while large frames are judged | [Over twice the labels a second](bug-label-surge-blocks-agent.md) |
| Stored frames share an append, and a segment's paths are computed once | Their cost fell from 135 to 60 µs an answer, in one run side by side |

A review paid for each 2.5 s of the log, and decompressed the exceptions each time:

| `find_waiting_labels`, ms (median of 3) | Before, two runs | With this change alone |
| --- | --- | --- |
| 60 single labels | 8.8, 13.9 | 2.5 |
| 7,000 waiting labels, in posts of 6 | 483, 513 | 166 |
| 7,000, one every 3 s | 12,643, 9,381 | 254 |
| 7,000, in posts of 250 | 229, 196 | 115 |

Most of what remains is `describe_frames`. The audit of the same logs takes 2 to 17 ms, and was left alone.

## The alarm no longer waits for a tick

The server scores each label of the stable model with the detector's hypothesis of a large rise, against the error rate that the agent publishes. At three scores above an alarm's
it wakes the agent, unless the task alarms already. The agent still decides. Without a drift, under one label in 3,000 wakes it, and the score costs 0.13 µs an answer.

| 12 boxes side by side, 9 of them drifted; seeds 1 to 4 | Ticks only | With the wake-up |
| --- | --- | --- |
| The median alarm, s after the first drifted label is due | 3.1, 2.6, 3.6, 3.1 | 2.1, 1.5, 3.0, 1.4 |
| Bad answers in 75 s, % | 47.6, 59.8, 46.6, 54.3 | 48.1, 59.2, 45.5, 50.7 |
| Drifted boxes whose first update counted in the variant, of 36 | 22 | **11** |
| Seeds 5 to 7, after later changes to learning: the median alarm | 2.7, 2.9, 2.4 | 2.2, 1.6, 1.5 |
| Their bad answers | 47.2, 48.3, 46.4 | 46.7, 47.0, 45.6 |
| Their first updates in the variant, of 27 | 27 | 27 |

Labels that a variant answered wake nobody, so a second drift on the same camera is still found at a tick.

## Not built

| Option | Gain, estimated | Why not |
| --- | --- | --- |
| Segments filled with zeros in advance, and `fdatasync` | 1 µs an answer; more with a journal | A segment's size is its end for every reader, 0.5.0's too |
| At most one fsync a second | 3 µs | A client that waits for each reply would get one post a second, and alarms would be later |
| The reply waits for the loop's next wake-up | 1 µs | The same, by about 100 ms |
| Kept answers in a sorted list | 0.3 µs | One answer out of order would make a label `unknown` |
| Stored frames are written four times a second | Most of their 60 µs | A crash would lose frames that it keeps today |
| No late-label check for a few correct labels | 0.5 µs | One label of an ended drift must be enough |
