# Early commits

## The problem
A drift that starts in mid-round is served by the old model until that round commits, and the first
commit has seen only part of a round's labels. No two-minute method can avoid those bad answers.

## The rule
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

## Why it is off
The operator asked for two-minute rounds and pays for the bytes. These runs closed two more rounds
than the usual eight, at about 350 kB a box each.
