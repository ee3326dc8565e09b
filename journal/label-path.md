# The label path

## A rebooted box claimed its labels again

A new trainer reads the whole label log, and counted all of it in its next update. With 8,000 old
labels, one of ten equal boxes took 53% of a round's weight. A box that had been offline for hours did
the same without any restart.

| Option | Verdict |
| --- | --- |
| Count only labels younger than a round, by the wall clock | Fails on a box that boots in 1970, and counts the labels of the previous round twice |
| Store a cursor into the log with each update | Needs a second durable write, races with a trainer that restarts while the agent holds a checkpoint, and does nothing for an outage |
| **The agent writes into each record the round that counts it** | No clock and no state. Records of the first release have no round, and count in none |

Uncounted labels are still trained on. Their age comes from the wall clock, and a record that is dated
in the future is given an age at which it is replayed but is not recent.

## What was removed

Every example carried its probability vector through the ring and the log, so that the learner could
work out again whether the answer was wrong. It now carries that one bit, computed once by the server
for any kind of task. That also makes a record independent of the number of classes, which a published
model may change. The reader converts records of the old format.

## The ring

Each slot was rounded up to a page, so that it could be released alone. With 64 KiB pages the 16 MiB
ring held 256 rows, and a surge lost 55% of its labels. Rows are now packed, and the consumer releases
the pages that it has passed. The ring holds 4,096 rows up to 256 MiB, and still occupies memory only
for unread rows.

## Sizes

The fixed limits suited 784-byte inputs. With 224 x 224 x 3 frames the ring held 110 labels, the log
55 and the trainer's store 96, against 1,500 in a round of a surge. The defaults are now counts of rows,
capped at 256 MiB each. The agent saves at most 4 MiB per record, because one record above the log's
limit would have evicted everything else.
