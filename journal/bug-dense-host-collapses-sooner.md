# An overloaded host of many boxes collapses at a lower load than with 0.3.0

**Found by** a rerun of `taskset -c 0-1 python benchmarks/serving/dense_host.py --boxes N`.

**Symptom.** Two shared EPYC vCPUs ran the boxes and the generator, beside other work on the machine. The ranges cover the last
three intervals of 10 s. Each case ran once, and the last twice with this release.

| Boxes | Offered/s | 0.3.0: on time/s | Late | 0.4.0: on time/s | Late |
| --- | --- | --- | --- | --- | --- |
| 62 | 5,800 | 5,741-5,814 | 0 | 5,106-5,643 | 0 |
| 120 | 11,100 | 4,165-5,155 | 0.06% | 1,652-1,795 | 1.9% |
| 150 | 13,900 | 656-2,710 | 2.3% | 0 | 9% and 13%; 80% and 76% lost |

With 150 boxes the generator lagged too, with both releases.

**Cause.** Even refusing every request then takes more than the two cores have, and a client that has timed out opens another
connection. With 62 boxes, a request takes a server 202 to 212 µs against 176 to 192. In a profile with 110 boxes, the
[record of refused ids](label-tokens.md) took 7% of the servers' time, the
[check for a FIN](bug-request-dated-by-fin.md) 4%, and durable labels 3%.

**Fix.** Label tokens removed the record, and [one loop](serving-common-path.md#beyond-the-peak) made answers and refusals cheaper. With 150 boxes on two
Xeon vCPUs, 10,000 of 13,900 requests a second were then on time and 0.008% late, against 3,800 and 0.56% with 0.4.0 (one run each). 0.3.0 was not run again.

**Test.** None, since the threshold depends on the host.
