# Reports, upload timing and retries

## Reports
A report and its reply take about 1 kB with TLS. `python benchmarks/box/report_policies.py` runs the
product's planner and controller for 1,000 boxes with reports 10 s late. Three seeds agreed.

| Policy | Reports a round | Weights settle after |
| --- | --- | --- |
| Every 2.5 s | 48 | 19.5 s |
| Every 10 s | 12 | 24 s |
| Every 10 s, and on a change (chosen) | 12.3 | 20 s |

The change test assumes Poisson arrivals. Clumped traffic always looks changed, so a token bucket
holds it to 18 reports a round.

## Telling a slow link from a hung replica
The kernel accepts a whole update into its socket buffers, so the sender sees no progress either way.
A timeout on the upload must then suit the slowest link, and is useless against a stopped replica. The
box instead probes `/v1/health` on a second connection once an upload is overdue.

The first version cancelled the upload when the probe timed out, and resent it elsewhere. That was
wrong under overload. With 1,000 boxes on a saturated host, a round counted 457 updates while the boxes
had recorded 25 receipts: they were abandoning uploads that had been stored, and sending them again. An
attempt now continues beside the next one, and after every replica has failed, only probes are sent.
The coordinators' pacing was widened at the same time, so this change has no fleet figure of its own.

A box first returned to its own replica 5 minutes after a failover. In a 1,000-box flood, a restarted
replica then took no uploads while the other two were bound by CPU. It is now tried every 30 s.

aiohttp repeats a PUT by itself after a dropped connection, from the first byte. A middleware
disables that, or no upload would resume.

## Counting bytes
Summing body lengths would miss most of a report's cost. `TCP_INFO` gives bytes and segments
per socket, which is what an operator bills. Loopback's 64 KiB packets hide the headers of large
transfers, so the storm runs use a network namespace with an MTU of 1,500.

## The storm
`mirabel run storm --boxes 10`, seed 1, one run each, side by side on four cores. The fixed start is a
copy of the tree with `transfer_s = 0` in `UploadPlanner.plan_upload`.

| Variant | kB per box and round | Slow boxes counted in rounds 2 to 7 | Their error on the last version served | Bad answers |
| --- | --- | --- | --- | --- |
| Uncompressed, fixed start | 3,878 | 0, 0, 0, 0, 0, 0 | 78.7% | 60.8% |
| Uncompressed, start fitted to the link | 4,121 | 0, 2, 3, 3, 3, 3 | 16.1% | 34.6% |
| Compressed, start fitted to the link (the default) | 387 | 3, 3, 3, 3, 3, 3 | 12.1% | 27.5% |

With a fixed start, the only boxes that see the drift are never counted, and nothing is learned. The
fitted start alone gains 26 points, but loses the first round after the link slows, because it only
learns from uploads. Compression gains 7 more: a 150 kB update takes 2.5 s, which the margin and the
grace period cover without any measurement.

Two more variants, compressed with a fixed start and uncompressed without resuming, were stopped after
four minutes because five runs and another job saturated the cores. So resuming has tests but no gain
of its own. The first and third runs had 13 and 22 late answers while the cores were saturated.

## `storm` again, on idle cores

The runs above shared saturated cores. Repeated at fbe528a on two cores each, with every promise held,
the default gave 25.2% bad answers and counted 18 of the slow boxes' 18 updates. Uncompressed transfers
gave 45.6% and counted 12, missing rounds 2 and 3. The uncompressed result thus varies widely with which
rounds it misses.

## Measured traffic

On a 32-vCPU AMD EPYC virtual machine.

**Reports** cost 11.9 kB a round with TLS, 5.4 kB up and 6.5 kB down:

```sh
mirabel run benchmarks/box/steady.toml --boxes 4 --tls --policy frozen --output-dir out
```

At that rate, the task weights of 1,000 boxes settle 20 s after a surge begins
(`python benchmarks/box/report_policies.py`, in virtual time).

**Whole runs** with TLS, in a network namespace with an MTU of 1,500, one run each. They had
2.5-bit updates, 2.7-bit deltas and no early commits. With the defaults, the simulator counts 170 to
195 kB every two minutes for `stadium_exit` and `storm`, where it counts 250 to 310 kB for those settings.

| Scenario | Boxes | kB up and down per box and round | Bad answers |
| --- | --- | --- | --- |
| `two_drifts`: two variants, with trials and returns | 20 | 148 + 214 | 19.5% |
| `storm`: 3 surging boxes on 0.5 Mbit/s uplinks that cut a tenth of their transfers | 10 | 155 + 170 | 16.7% |

```sh
unshare -n sh -c 'ip link set lo up mtu 1500 && mirabel run storm --boxes 10 --seed 11 --tls --output-dir out'
```

No request was late or lost, and in `storm` every box's update was counted in all eight rounds. A box
that returns from a variant downloads up to 2 MB in that one round.

**ResNet-18 that trains scales**, in the nine runs [on photographs](../docs/photographs.md), with early commits and TLS. Six of eight
boxes surge into a drift, and a box moves **88 to 90 kB every two minutes** as a mean. The count starts at the first
commit, so it omits the 47 MB with which a box gets version 1. Loopback's large packets have fewer headers than a cellular link's.
