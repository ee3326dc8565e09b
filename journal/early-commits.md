# Early commits

## The problem
A drift that starts in mid-round is served by the old model until that round commits, and the first
commit has seen only part of a round's labels. No two-minute method can avoid those bad answers.

## The first rule
An onset is a rise of the fleet's wrong answers per second to twice their recent average. Rounds then
last a quarter of the period, four times. A round is only ever shortened, and boxes get a whole short
round of notice, since they hear of the deadline only when they report. The first half period after a
leader starts is ignored, because its estimate rises from zero.

Simulator, 100 boxes, with the server step before its exponent was capped:

| Scenario, seed | Off | On |
| --- | --- | --- |
| `stadium_exit`, 1 | 20.8% | 19.3% |
| `stadium_exit`, 3 | 19.5% | 17.7% |
| `storm`, 3 | 16.0% | 14.1% |
| `drift_only`, 1 | 14.8% | 14.8% |

It gains 1.5 to 2 points, half of what an earlier prototype did with commits at fixed times and no
upload cost. It never triggers in `drift_only`, where wrong answers rise by less than twice. A lower
`onset_ratio` was not tried.

## Why it was off for a whole model
The operator asked for two-minute rounds and pays for the bytes. These runs closed two more rounds
than the usual eight, at about 350 kB a box each.

## The rule for scales
A round of scales costs 35 kB, and the first 10 s of labels remove four fifths of what can be removed
([scales.md](scales.md)). So the time to the first commit decides the result: 10 s cost 1.2 points of a
six-minute surge.

- **The onset is the boxes' drift alarm**, on three of them. The first rule was a third detector. It
  missed a drift without a surge, and fired on a surge without a drift.
- **Rounds grow.** Night and rain gave 34.5, 31.0, 28.7 and 26.6 after commits at 20, 36, 84 and 204 s, so
  equal short rounds would spend bytes for little. Each round lasts twice the time since the onset.
- **A box with a new alarm reports at every tick for 10 s.** Otherwise the shortest round would have to
  be 17 s, for boxes to hear of it.
- **The trainer starts its round again at an alarm.** With a momentum of 0.1, six steps would move the
  running statistics less than half of the way.
- **Other boxes skip a short round.** A close that also trains the stable model runs the gate, and
  took 4.3 s against 0.4.

On real processes, with three of four boxes on night, the alarm came after 11 s and the first variant
was served after 23 s, which took the error from 74% to 33%. The first such run raised no alarm at all:
the server kept 2,400 answered frames, 8 s of the surge, and every label came 10 s late.

## On for a whole model
[Transfers of 1.5 bits](update-codec.md#fewer-bits) pay for the extra rounds. The perceptron with 40
boxes, on seeds 1 to 4; synthetic / Fashion-MNIST:

| | Bad answers: off | on | kB per box and two minutes: off | on |
| --- | --- | --- | --- | --- |
| `stadium_exit` | 16.4 / 19.0 | 14.5 / 17.2 | 210 / 183 | 194 / 170 |
| `storm` | 17.6 / 22.8 | 15.9 / 20.2 | 207 / 177 | 194 / 168 |

- **The first round is 12 s.** At 6 s, the second round had about ten steps, and bad answers were 0.3
  to 1.1 points higher.
- **They stay off for a period under a minute.** A real fleet with a period of 6 s learned almost
  nothing with them, in one run on a busy host.
- **An onset needs 2% of the fleet**, since three false alarms a minute are likely among 6,000 boxes.
  That share was not tuned, and early commits of a whole model were simulated with at most 40 boxes.

Ten real boxes, five of them drifted, went from 60% wrong to 40% and 30% in the two short rounds. The
simulator had 38% and 31%.

With links too slow for a short round (40 kbit/s up, 160 down), both short rounds were skipped and the
third committed. Bad answers were 32.9% against 36.3% without early commits, on the first 600 s of
synthetic `storm` with 14 boxes; one of four seeds was worse, by 1.6.

## Shorter rounds, and less waiting around them
[The first table of 6,000 boxes](where-the-time-goes.md) showed a drifted box waiting for most of the repair, and then serving a model
that was a third wrong for 96 s. The figures are the share of the drifted task's requests that were wrong or refused, from the onset.
Simulator, 16 boxes of which 12 surge and drift, seeds 1 to 3:

| First round | Later rounds, t s after the onset | Margins | First 60 s | 120 s | 240 s | Versions served after, s |
| --- | --- | --- | --- | --- | --- | --- |
| 12 s | 2t | Usual | 41.0 | 32.5 | 25.3 | 20, 44, 117 |
| 12 s | 2t | None | 40.1 | 31.7 | 25.3 | 20, 44, 117 |
| 12 s | t | Usual | 40.2 | 31.2 | 24.6 | 20, 34, 56, 104, 202 |
| 12 s | 0.6t | None | 39.2 | 30.1 | 23.8 | 20, 34, 46, 72, 109, 168 |
| 8.4 s | 0.6t | None | 37.7 | 29.5 | 23.2 | 16, 27, 35, 52, 79, 121, 184 |
| 6 s | 6 + t | None | 38.3 | 30.3 | 24.3 | 14, 28, 50, 100, 194 |
| 6 s | 6 + 0.6t | None | 37.8 | 29.4 | 23.3 | 14, 24, 41, 63, 104, 165 |
| 3.6 s | 3.6 + 0.6t | None | **43.0** | 33.1 | 26.1 | 13, 22, 32, 48, 74, 116, 185 |

We chose 8 + 0.6t. A first round of 6 s is no better, and is near the cliff of the last row. A real commit and install take up to 7 s, so no later round may be as short as the first.
On seeds 4 to 6, before and after:

| | First 60 s | 240 s |
| --- | --- | --- |
| Surge and drift | 45.5, 42.1 | 28.9, 26.4 |
| The same on links of 250 kbit/s up and 1 Mbit/s down | 46.3, 44.9 | 29.6, 27.6 |
| A surge of 450 requests/s, which overloads the box | 66.3, 65.1 | 56.8, 55.8 |
| Three drifted boxes of four | 47.2, 44.9 | 33.7, 31.2 |
| A drift with no surge | 59.1, 58.8 | 46.9, 44.7; one seed was 0.1 worse |

**The cost** is six commits in those 240 s in place of three. Each takes 95 kB of a drifted box's downlink, as much of its uplink if it is invited, and an install on every box.

Four changes only show on real processes or in a large fleet. They were not measured apart.

- **Pacing counts one cohort.** It had counted the whole roster, which early in a round still lists boxes that will not upload.
- **The round after an early one is short from its start.** It was pushed as 118 s and then again, so every agent woke twice and quiet boxes began to train.
- **The close does not wait for a tenth of the weight that has not begun to upload.**
- **A quiet camera is analysed again only for a new drift.** Every version moves a variant's signature a little, and each cost a quiet agent about 9 ms.

**Only a box that trains a whole model on labels drops its margins.** One without labels announces nothing, so the close does not wait for it: without
margins, its update missed the round in a test. For scales the change was not measured. In that test's first rounds of 3 s, some boxes align while others
train on labels, and only one or two updates of three count. We first blamed the later stop, but it happens with the usual margins too.

## Boxes with a drift install first
After a commit, every agent of a shared machine installs at once. An early version changes nothing but the number for 70% of them, yet each takes about 30 ms.
They now wait for a random 25 to 85% of the round, of at most 15 s, unless they see a drift. Real boxes on three shared cores, with 30% of them in a surge and a drift; one run each, by seed:

| Boxes for each core | Build | From a commit until 90% of the drifted boxes serve it, s | Second round's training, device s | Wrong or refused in 60 s, % |
| --- | --- | --- | --- | --- |
| 25 | Shorter rounds | 3.4-4.6; 3.4-3.9 | 0.7; 0.6 | 40.4; 40.1 |
| 25 | With the wait | 1.9-2.1; 1.9-2.5 | 1.0; 1.3 | 38.6; 40.7, with 7% withheld |
| 31 | Rounds of 12, 36 s | 6.9-12.9; 6.1-11.4 | 1.5; 1.8 | 51.1; 56.1 |
| 31 | Shorter rounds | 5.1-5.9; 6.6-7.8 | 0.7; 0.6 | 49.8; **57.6** |
| 31 | With the wait | 3.6-6.4; 2.2-3.6 | **0.0**; 0.6 | **56.5**; 50.7 |

**At 31 boxes a core the gain is within the noise, and trainers still starve:** in one run the second round had no update. Servers and generators take 70% of those cores, and agents, which precede
trainers, most of the rest. The wait moves their work and removes none. A profile of that work is flat. What it offered, and why it was not built:

| Option | It would save, of 30 ms on a quiet box and 50 on a drifted one |
| --- | --- |
| A hard link for an unchanged file | 1.4 ms |
| Applying a delta in place | About 6 ms, nearly all page faults. Version 1's header can differ, so it needs a second path |
| No job for a trainer that skips the round | 12 ms of a quiet trainer. But the label log's eviction follows the trainer's position |
