# Where the documents disagreed, and which side was right

Readers (models) who wrote none of the code listed 45 places where the documents of 0.5.0 contradicted each other or the code. The rule was to change the code wherever the stronger
statement is the right one. Where the weaker one is right, the manual now says it. The manual's new figures were read from the code and the packages' pages, and not measured again.

## The code changed

| The stronger statement | Now |
| --- | --- |
| An update with a receipt is rejected only if its model took no step (two places) | [`after_gate` is gone](bug-timely-update-rejected-after-gate.md). `variant_exists` and `unknown_variant` concern a model that is not founded or not there, which P4 now says. `every_copy_corrupt` needs a receipt from before 0.5.0 |
| A round that waits for uploads is healthy | [The alert waits for it](bug-stall-alert-fires-on-a-waiting-round.md) |
| A canary takes any free number, and evicts nothing | It does so, and needs `--force` otherwise. Only an old node limits it to four numbers |
| The commit delay runs to the commit | [The metric and the page do](bug-commit-delay-omits-the-replication.md). A manifest cannot |
| `MirabelModelWorse` fires while the error is high | [Also after a restart](bug-restart-forgets-trouble.md) |
| The boxes' three alert rules work | deploy/prometheus.yml has their job |
| Labels are dropped only at stated limits, and then logged (two places) | Every drop is reported, also of damaged labels: [label-gaps.md](label-gaps.md). Uninvited boxes keep theirs within the same limits, at a falling weight, which the manual now says |
| Only an update that trained on a label uses it up | Only a label that a step drew is used up, and an outlying frame is reported as dropped |
| A stopping box answers what it has admitted | [With any deadline](bug-stop-cuts-a-long-deadline.md). An unfinished post of labels was never confirmed, so its client repeats it |

## The stronger statement is right, and the code does not keep it yet

Each is a known issue, with a test.

- An interrupted command takes effect within 5 s, but within 20 s if its client falls silent without a disconnection. A shorter lease would cancel commands over slow links.
- A camera with no drift gets the stable model, but a whole model's variant answers it [on a busy box](bug-busy-box-mixes-cameras.md).
- A booting box refuses with 503, but [not while it builds its model](bug-booting-box-replies-late.md). The watchdog's 120 s for that build are right, and now stated.

## The weaker statement is right

| Subject | What holds, and why |
| --- | --- |
| A dead box's rates | 15 s in the figures, 25 s until `silent`, 90 s in the controller. A tunnel must not move the task weights |
| A round's cost | 300 boxes for each of a model's four groups, so that a new drift is not outdrawn by quiet boxes |
| A replica that is cut off | It refuses every credential but still shows its own health, which the alerts need |
| A backup without a majority | It needs the secret, since nobody can check whether the operator's credential was replaced |
| A box's connections | Two to its gateway, and a standby to its next URL. One proxy URL means two |
| The margins of paced uploads | They scale with the period |
| A rollout's withdrawal | After half a round or 60 s, whichever is less: sooner is safer |
| Faults never cost a right answer | They never make one wrong. The requests in flight on a killed box are in the fault model |
| P1's exemptions | P1 has its original words. A kill, a pause, a slowdown and a stall of the host are rows of the fault model, each with its reason |
| Images never leave the bus | No frame does. Gateways and replicas see single updates, which the README and the security page now say |
| A stolen backup | It also has private variants, the gate's data and the last reports, so encrypt it |
| The dashboard's credential | The page is public, since it holds the sign-in. Its figures are not |
| The number of replicas | Commands create 1, 3 or 5. Refusing an edited number would stop a fleet that runs today |
| The kept versions | Also the newest without a canary |
| No admitted request waits for training | With several workers one is left idle, but only while every admitted request stays on time, and whatever the trainer does. Draining first would idle them all |
| No admission depends on the trainer | None depends on its state. Its trials choose among committed models, whose cost admission must know |
| The gate's half point | The shortest step passes if its loss against the best is within two standard errors. The gate's own standard error is up to 1.1 points |
| Rounds change no buffer | They train the running statistics of batch norms, which are most of a recovery |
| A tilt raises an alarm | The synthetic one does. A slight one can keep the statistics |
| An onset needs three boxes | Or all of a smaller fleet, and no round is under 1.5 s |
| A repeated label is `accepted` | For 16,384 unconfirmed ones, which bounds the memory. It is stored once either way |
| Any UUID names a frame | Not one that may be a padded counter, which could repeat |
| The relay's exit status | 1 only if a file ends with no answer, not after a signal. The page has the 30 s |
| `priority`, `camera` and an unknown task | A priority above 5 counts as 5, a name is printable, and a box with no model answers 503 |
| Dark 16-bit images | A dataset can tell a dark frame from a 14-bit camera by its other images. A box cannot, and refuses |
| A box's memory | 25 MiB at its start |
| A worker on each core | Only with ONNX Runtime, as docs/scheduling.md says. The changelog's line links to it |
| An update's weight | The task weights apply with a drift, or with variants off |

## The README's results

Three entries were about omitted bad runs and an undercount of the losses. The README has those runs, and the whole list of known issues. The fourth compared 25.4% and 25.3%, which are
from two benchmarks of the earlier augmentation. The README now says that its tie is from that one too.
