# A cohort's burst of uploads

**Problem.** With 6,000 real boxes, an early round took 4.3 s from the last step to the commit, against a [limit](where-the-time-goes.md) of 0.8 s, and an upload 1.6 s.

**Method.** `python -m benchmarks.rounds.burst --workers 1`: about 300 emulated boxes with the real client start an upload of 90 kB in a round's last second. Every link has TLS, a 60 ms round trip
and 1% loss each way, through a TUN device, with BBR. Three replicas with a gateway each share three cores of a busy guest, and the boxes have one. So CPU time weighs more than on separate machines.
With `--mtu 60000`, 0.5.0 reproduces the upload's duration. With 1,500, forwarding the packets also takes half of a core. Each run has three rounds.

## Where the time went

- **Every copy was a request of its own,** 600 in a second, on connections that close after 2 s of rest. So most paid TCP's and TLS's handshakes and slow start, and passed through two gateways.
- **A copy that took 0.5 s longer than the majority was cancelled.** If it was the closer's, the closer took the box for missing, and waited for the grace or for its own fetch 2 s later.
  That shows even with 30 boxes: two of four rounds waited 1.7 and 1.9 s, although no upload took over 1.3.
- **A complete round still waited** while any replica had been busy for 0.5 s, although it was only forwarding updates that the closer held.
- **Each update was decoded four times,** at about 2 ms each: once to validate it, and for each replica's running sum. The copies waited for the first replica's sum.
- **The new model went to the peers whole,** 2 MB where its delta has 89 kB.

## Result

Seconds, for each round of one run. Every round counted every update.

| MTU | Build | Median upload | From the end to the first notice | Replicas' and gateways' CPU s, over about 9 s |
| --- | --- | --- | --- | --- |
| 60,000 | 0.5.0 | 1.5, 1.2, 1.5 | 3.2, 4.3, 4.0 | 9.6, 9.7, 9.5 |
| 60,000 | Now | 1.2, 0.7, 0.6 | 2.2, 1.1, 1.1 | 7.1, 5.7, 5.7 |
| 60,000 | 0.5.0, again | 2.0, 1.3, 1.4 | 3.9, 3.7, 3.0 | 11.4, 8.7, 9.3 |
| 60,000 | Now, again | 1.0, 0.5, 0.5 | 1.5, 1.4, 1.7 | 5.8, 5.4, 5.2 |
| 1,500 | 0.5.0 | 2.0, 2.3, 2.4 | 4.9, 5.9, 5.3 | 12.5, 14.2, 14.2 |
| 1,500 | Now | 2.4, 2.1, 2.1 | 4.6, 4.3, 3.0 | 10.6, 10.2, 9.5 |

The changes in turn, one run each. Differences under a second at an MTU of 1,500 are within the noise.

| Change | Its gain |
| --- | --- |
| Copies of small updates in batches | The gateways' CPU time fell from 6.3 to 6.6 s to 3.5 to 4.8 s. The commit did not move at 1,500: 4.6, 3.6 and 5.3 s against 4.9, 4.7 and 4.7 |
| Only the closer sums a burst; the copy does not wait for the sum; a queue of held updates and a second heartbeat delay nothing. Measured together, with the collection below | At 60,000, 2.9, 0.9 and 1.2 s against 2.2 and 1.9. The replicas took 2.9 to 4.1 CPU s against 4.4 |
| A copy outlasts its caller by 2 s | At 1,500, 4.1, 3.4 and 3.3 s against 4.4, 4.2 and 4.4 |
| Peers rebuild the model from its delta | Its replication takes 0.16 to 0.24 s against 0.32 to 0.88 at 1,500, and 0.14 against 0.23 to 0.33 at 60,000 |
| A replica lists only the uploads of a peer that holds some | Not measured apart. Those requests were about 3% of a replica's samples at the sender |

## What failed

- **Batches of up to 2 MB on 6 or 12 connections.** One lossy connection carries too little: the last batch came up to 1.2 s after both peers had everything. Batches now have 384 kB, on up to 32.
- **Collecting a small body in memory** before its one write. It broke the bound on memory while the spool's disk hangs, and a test showed that. It was undone.
- **A box that opens its connection ahead of the upload.** The median upload of a first round was 1.06 and 1.11 s, against 0.96 and 1.00 without.

## What stands in the way

- **CPU time.** At 1,500 the four cores are about 80% busy in each second of the burst, in a flat profile: half is the interpreter, mostly aiohttp, and a tenth is decoding. Separate machines were not measured.
- **A fleet's first round** takes up to 1 s longer than its later ones. It is not the boxes' handshakes, and the cause was not found.
- **The close itself** takes about 0.5 s after the last update: a round trip to list the updates, 0.1 s for the stable model's gate or 0.2 s for each variant, a round trip to store, and two to swap.
- **After the commit,** half of the boxes have the notice 0.05 s after the first, and the delta after 0.25 s, or 0.5 s at 1,500, probably for slow start. Lost packets put the 99% at 0.5 to 1.1 s. Nothing was changed there.
- **On a host with 100 boxes** the coordinators' CPU time is periodic: heartbeats, votes, the election and batches of reports. None has over a quarter of the profile. Longer intervals would detect failures later, so they stay.
