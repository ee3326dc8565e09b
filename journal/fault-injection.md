# Injecting faults on one machine

## Problem

Every event of a scenario must act on real processes, disks and sockets, without root, and without
the product knowing about scenarios. An injection must not disturb anything beyond its target, or
the checker reports violations that the harness caused.

## Partitions

Each replica has one advertised address for all peers, and etcd's peer traffic is always encrypted. A
proxy in front of a replica sees where a connection goes, but not where it comes from.

| Option | Result |
| --- | --- |
| Network namespaces or firewall rules | Need root |
| One proxy per ordered pair | etcd stores one peer URL per member for the whole cluster |
| Block only the traffic into the isolated replica | Not a partition: its own connections to the others carry replies |
| Find the source in `/proc/net/tcp` | Lists every socket on the machine, 50,000 in a full-size run |
| **Ask `sock_diag` for the one socket's inode, then find its process (chosen)** | One system call and a scan of the coordinators' descriptors, only during a partition |

Only the last was built. Outages hold bytes instead of resetting connections. That is harsher: the
sender learns nothing until its own timeout, and stale messages arrive after the outage.

## Slow links

A rate limit in the proxy is not enough. A sender's buffer grows with the segment size, and
loopback's 64 kB segments let it take a whole 2 MB update at once. The proxy's listener now
advertises 1,400-byte segments and a small window. It delivers 0.50, 8.01 and 100.2 Mbit/s when set to
0.5, 8 and 100; before it allowed for timer slack, the last was 80.

## Old disks

A copy of a directory that is being written is not a state that any crash could leave. Stopping the
node for the whole copy would be an unplanned pause, for as long as it takes to copy etcd's 128 MB of
preallocated log and a round's uploads. So the first pass copies the running node, and the second,
with the node stopped, links every file whose ctime is older than the first pass and copies the rest.
On a box only the agent and trainer stop, because the server writes nothing.

The first version used a plain file copy, and caused violations itself: seed 15 twice had late
answers at 23.7 s, with up to 40 ms of send lag. I suspected the history's compression thread, then
a crash at that time. `perf` showed the copy spending 0.5 s zeroing pages in the kernel as it read
the preallocated log. Copying only data extents cut each copy from 133 MB to 11 MB, and the kernel
time left the profile.

## Dead trainers

A box's supervisor restarts a killed trainer after 0.1 s, so a plain SIGKILL would test almost
nothing. The supervisor is stopped for the event's duration.

## What the first chaos runs found

Fourteen seeds broke none of P2 to P5. They found:

- Late answers on every box 0.3 to 0.9 s after an overload began, 36 to 65 per run on seed 1. My
  first guess was CPU contention between runs, but it repeated on idle cores. The batch plan did not
  count the gap between batches.
- Refusals that took 247 ms after a paused box resumed, behind connections that clients had abandoned.
- A background read that outlived the etcd session at shutdown. The benchmark fails a seed for any
  traceback in a log, which is how this appeared.

Other seeds showed an update counted in two rounds. An update did not name its base version, so two
forced uploads without new training could have the same bytes. The format changed, and the check did
not.

## Damaged files, hung disks and progress

The first chaos runs passed a cluster that was stuck for most of a run, as long as it was ready 60 s after
the end. Now a round must be decided after every period of faults.

| Fault | Options | Chosen |
| --- | --- | --- |
| A hung disk | FUSE or a frozen loop device need privileges, and `LD_PRELOAD` misses etcd's raw system calls | Python's sync and block calls wait, and the member is stopped or left running. Neither is a process in uninterruptible sleep |
| A compacted log | Writing 6,000 entries takes CPU from the boxes | etcd snapshots every 10 entries. A restarted member then has only the log since its snapshot |
| A damaged file | A uniform choice among files would nearly always hit a blob | A directory first, then a file, then an offset in its written part |

The first 84 runs with these faults had late requests in 28. Those that we looked at all fell inside a
`cpu_shortage` with stops of 2 to 6 ms, yet were up to 85 ms late: the runner's event loop sent both
signals, and was sometimes busy in between. With the signals sent by a process of their own, two machines
went from 7 failures in 32 seeds to none. A third still failed 16 of 16, all on P1, while its hypervisor
stole a fifth of its time. We stopped using it for chaos runs, and the benchmark now prints stolen time.
