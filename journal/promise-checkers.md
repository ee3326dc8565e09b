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
- Chosen: compare seconds of one box within a quarter octave of offered rate, and require a shift that
  is both large and significant. The simulator, in which training cannot delay serving, showed +1.0 ms
  with a standard error of 0.16, so significance alone would raise false alarms.

Real runs and a review corrected five wrong guesses.

1. **One-sided everywhere.** Service that improves when the trainer is paused is the clearest evidence
   of all, and load does not cause a pause. That comparison is now two-sided.
2. **Independent seconds.** Three chaos runs showed -7 to -10 ms around a trainer crash. In the one
   that I read second by second, the box had left lazy batching two seconds before the crash and never
   returned, which moves mean latency by 35 ms. I generated 1,000 one-minute histories with such mode
   changes (probability 0.15 a second) and an unrelated trainer pause. Heteroskedasticity-robust errors
   raised 207 false alarms. Taking the larger of that error and the shift that the same exposure finds
   at 64 other times raised 3.
3. **A negative shift is a pass.** When the host is short of CPU, the `SCHED_IDLE` trainer stops and
   requests slow down together. A saturated run of 1,000 boxes showed 38.8 points fewer unserved with
   the trainer busy, and printed "held". A large, significant shift of that sign is now inconclusive.
4. **Not significant means held.** The larger error of item 2 widened the pass region. On the same
   noise model, a planted wait of 25 ms was reported as held in 40 of 40 histories with an 8 s pause
   and in 32 of 40 with a 20 s pause. A pass is now an equivalence test, and the rest is inconclusive.
5. **An idle trainer is a control.** A run on separate machines showed +10.6 ms (2.0) with the trainer
   busy. The cause ran the other way: after refusals the box batched greedily, which lowered its latency
   to 54-68 ms and took 95-99% of the device, so the trainer had nothing. It trained only when lazy
   batching returned, at 68-94 ms. Seconds now count only if serving left a tenth of the device, and
   that run shows -1.5 ms (1.5). Excluding only idle seconds, the first attempt, missed a 10 ms wait that
   the independent review planted in the same record.

To see the final check fail on the real system, I patched a copy of the server to hold each batch 10 ms
longer if a training step had finished in the last second. Four boxes, 60 s, trainers paused for 24 s,
one run each; the shifts are in mean latency, with standard errors:

| Server | P1 | Trainer busy | Trainer paused | P5 |
| --- | --- | --- | --- | --- |
| Unchanged | held | -0.11 ms (0.12) | -0.05 ms (0.07) | held |
| Patched | held, max 125 ms | +29.7 ms (5.7) | -19.5 ms (2.0) | broken |

Short chaos runs have only 3 to 6 effective seconds, so there the check detects only gross waiting.

## Generator lag
Latency runs from the scheduled arrival, so lag cannot flatter a box's latency. It can still change
the arrival process, so it has its own limits. Sends to a killed or paused box are left out, because
that box blocks its connections.
