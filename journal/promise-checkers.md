# Checkers that are sound and can fail

## P1: how long a request lasts
A lost request is recorded when the client times out, long after its deadline. If it lasted until
then, a kill seconds later would excuse a real miss. It lasts until its reply or its deadline.

## P2: "on a majority" from outside
Requiring a majority to answer "I store it" fails every run that kills a replica just after a commit.
The rule is negative instead: only a ready replica that lacks the model, in a poll sent after the
commit was disclosed, counts against it. A negative rule passes on no data, so the newest version must
also be seen on some replica, and every round must be in a final list.

## P3: order at the client
"Versions never fall in order of receipt" is unsound: replies on two connections may pass each other.
"Never fall in order of sending" is unsound too: requests may. Only real-time order is evidence, a
request sent after a newer answer was received. The earliest receipt and the latest send per box and
version decide it. A property test compares this with the check of all pairs.

## P4: equal digests in two rounds
Chaos runs reported `counted_in_two_rounds`. From reading the learner: a box that is forced to upload
without having trained sent the same all-zero bytes in every round, because an update did not name its
base. Excusing a repeat that has its own receipt would also excuse a real replay, so the rule stayed,
and the remedy is for an update to record its base version. Two commits never share a base.

## P5: a check that can fail
- "No request is late" is P1 again. A server that waits 20 ms for each training step passes it.
- Comparing latency in busy and idle seconds is confounded. Surging boxes train less, and lazy
  batching raises their latency on purpose.
- Chosen: compare seconds of one box within a quarter octave of offered rate, with robust standard
  errors, and require a shift that is both large and significant.

To see it fail on the real system, I patched a copy of the server to hold each batch 10 ms longer if
a training step had finished in the last second. Four boxes, 60 s, trainers paused for 24 s:

| Server | P1 | Latency with the trainer busy | P5 |
| --- | --- | --- | --- |
| Unchanged | held | -0.03 ms, standard error 0.12 | held |
| Patched | held, max 128 ms | +24.2 ms, standard error 3.1 | broken |

Known biases. The simulator, in which training cannot delay serving, showed +1.0 ms (error 0.16) on
12 boxes, so significance alone would raise false alarms; hence the limit of 5% of the deadline.
Ten boxes on one saturated core showed -5.6 ms and -4.4 points unserved: when the host is short of
CPU, the `SCHED_IDLE` trainer stops and requests slow down together.
A saturated run of 1,000 boxes
showed -38.8 points and still printed "held", so a large negative shift is now inconclusive. A pause
of the trainer is not caused by load, so that comparison is two-sided: the patched server was 16.7 ms
faster while its trainer was paused, which my first, one-sided rule ignored. Short chaos runs have only 4 to 6
effective seconds in strata of two or three, so the errors include the degrees-of-freedom correction.

## Generator lag
Latency runs from the scheduled arrival, so lag cannot flatter a box's latency. It can still change
the arrival process, so it has its own limits. Sends to a killed or paused box are left out, because
that box blocks its connections.
