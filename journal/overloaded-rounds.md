# Closing a round on replicas that are short of CPU time

Emulated runs here had one shared guest of 8 vCPUs for replicas and generator, whose hypervisor withheld up
to a quarter of the time. Each figure is one run, and the client changes were mostly not measured apart.

## A flood that outlasts the grace

With 1,000 boxes at peak traffic on the replicas' machine, a leader's crash in a flood left 313 of 999
updates counted. The others were on their way when the 2 s of grace ended.
`leader_crash --cases 1 --round-period 60 --server-cores 0-0` reproduces it.

| Option | Outcome |
| --- | --- |
| A grace of 2 s | 462 of 1,000 counted, committed after 3.4 s |
| A longer fixed grace | Rejected on paper: one slow link would delay every round |
| Extend it while a replica has a queue | Rejected on paper: a starved replica leaves the queue in the kernel and at the senders, where it looks like slow links |
| Repeat the grace while it brings over 1% of the round's updates, up to 20 s | **Chosen.** 1,000 counted, committed after 6.9 s |

With 1,000 real boxes on 32 vCPUs, three runs each, 0.2.0 counted 727, 947 and 1,000 updates after 6.0, 3.8 and 3.6 s.
The new code counted 1,000 each time, after 9.8, 17.2 and 11.1 s. Its replicas had no workers there, and
[are then slower](worker-processes.md) than the old ones.

This trades the 5 s commit for the updates, and only when both cannot be had. It also made a mistake
elsewhere dearer: see round 1 of [the whole fleet](whole-fleet.md).

The boxes had reported `link_too_slow`. A box cannot tell: a replica that does not read and a cellular
proxy both close its TCP window. The result is now `unfinished`, and `explain` says how many boxes share it.

## Busy peers

With one replica down, one heartbeat that took over 1.5 s made both others refuse every box and abort the
close. A longer timeout everywhere would slow every failover. So a peer gets 6 s only while no majority exists
without it, when suspecting it gains nothing. A heartbeat now relays at most 1,024 reports instead of 8,192.
No close failed in the run of 6,000 real boxes, two of whose rounds had two replicas.

## Handshakes

Every timeout closes a connection, and every probe of a replica during an upload needs a second one.
Each new one costs both sides milliseconds, so an overload feeds itself.

| Change to the box's client | Measurement | Kept |
| --- | --- | --- |
| A download waits 10 s for its first byte, connection included | `cold_start`: all 6,000 ready after 48 s instead of 82 | Yes |
| Probes during an outage slow from two a second to one in 4 s | Only together with the [new deadline](deadline-after-restart.md) | Yes |
| Probes of a queued upload at doubling intervals | `power_cut` on a slow guest: 4,977 counted against 4,501, which is within the noise | Yes: it sends 5 probes a minute instead of 30 |
| A timeout of four times the last report's latency | 12,000 boxes on 20 Xeon vCPUs: 9,683 counted against 9,208, and more failed reports | No |

In `cold_start`, 4,400-5,600 of the 6,000 boxes still fail once on every replica when they start within 5 s,
and 282 within 30 s. The generator's cores are full then, so some of those timeouts are its own.
