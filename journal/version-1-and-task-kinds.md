# Version 1, and tasks that are not classifications

**Problem.** `init` went through the scenario harness, so version 1 saw 30% of the user's rows. It
could not take weights: a pretrained ResNet-18 meant 51 minutes of training at 96 px, and over five
hours at 224 px. Every task was a classification.

## Heads on a pretrained backbone

Users bring a backbone with no heads, so `--weights` fits them on features from one pass. Accuracy
on 1,000 other frames of the worked example at 96 px, after fitting on 200 and on 1,000:

| Method | hazard | people (count) | objects (multi-label) | Time per task |
| --- | --- | --- | --- | --- |
| AdamW with version 1's settings, 1,200 steps | 99.8, 100 | 50.9, 61.4 | 84.0, 91.8 | 0.1-0.3 s |
| Preconditioned Nesterov, weight decay 1 | 99.4, 99.9 | 59.1, 64.8 | 76.0, 78.8 | |
| The same, 0.1 | 99.7, 100 | 58.7, 68.2 | 82.0, 90.2 | |
| The same, 0.01 | 99.8, 100 | 52.5, 65.0 | 81.9, 92.3 | |
| The same, 0.001 | 100, 100 | 49.4, 60.7 | 84.6, 92.9 | |
| The same, chosen on held-out rows | 100, 100 | 58.7, 68.2 | 84.6, 92.9 | 0.2-1.2 s |

No one weight decay suits both a count and a multi-label task, so it is chosen for each. The
preconditioner makes the fit independent of the features' scale, which differs between backbones.
The whole command takes 17 s for 2,000 frames on three cores.

## At the limits

`init` from random weights, one core each, with random data:

| Dataset | Time |
| --- | --- |
| 10 million rows of 28x28 (7.8 GB), 6 tasks | 57 s |
| 64 tasks of 128 classes | 97 s |
| 104x104 colour and 8,192 classes, 4,000 steps | stopped; it predicted 21 to 28 minutes |
| The same, 500 steps | 116 s |

So the default number of steps falls with the model's size, and `--training-steps` overrides it. The
old limit of 64 tasks of 4,096 classes meant 262,144 logits for every row of every step; a dataset now
has at most 8,192 classes in all. A budget of wall time was rejected because a seed would no longer
determine the model.

## One integer per label

A label passes through the server's store, a shared ring, a log, the trainer's store and the gate.
A vector of floats per label would have changed all five, and the log's format. Instead every label is
one 64-bit integer: a class, a count, or a bitmask. The price is a limit of 63 classes in a multi-label
task. "Wrong" is then one expression, `|answer - label| > tolerance * label`, with a tolerance of zero
except for counts.

A count is regressed as its square root with a Huber loss. Its gradient is then bounded like a
softmax's, so the box's optimiser needs no setting per kind. Poisson regression has an unbounded
gradient and was not tried. With counts from 0 to 8, nine classes did as well as the regression (57.4
and 69.5%, against 58.7 and 68.2%); the regression needs no highest count, and no example of each.

## The file format

A release rebuilds each version from a delta and checks its digest, so old and new nodes must write
the same bytes. A model is therefore written in format 1 whenever that can describe it, and format 2
appears only with a feature that 0.1.0 cannot serve anyway.
