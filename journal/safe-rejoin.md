# Restarting from an old, empty or damaged disk

## The problem

Stock etcd lets a member with an old disk vote. With one lagging member it forms a majority that
lacks acknowledged writes. `test_stock_etcd_loses_an_acknowledged_write` shows a version key going
from 20 back to 1. A replica cannot always tell whether its own disk is old, so every restart is
affected. The rules and the safety argument are in [docs/replicas.md](../docs/replicas.md).

[confirmed-results.md](confirmed-results.md) has what later replaced the delayed notes and the single
comparison of digests that are described here.

## The first design, and what it broke

Release 0.1.0 replaced the member at every restart. Without a quorum, each member copied the longest
log and rewrote it under its own id. That held under 755 kills and 269 lost disks, but those faults
never damaged a file or compacted a log, and nothing checked that writes resumed.

| Fault | Cause | Test, which fails on 9b64863 |
| --- | --- | --- |
| One damaged database destroyed all three replicas | The longest log was copied unverified, and the intact copies were deleted | `test_damaged_database_with_the_longest_log_harms_no_other_copy` |
| An empty replica restarted a healthy member 310 times | Each attempt to copy stopped the source | `test_empty_disk_stops_no_peer_while_the_others_lack_a_quorum` |
| `trust-disk` dropped 300 of 301 receipts | It took an etcd log as proof that the disk was not empty | `test_operator_cannot_trust_an_emptied_disk_before_it_has_recovered` |
| A death during another's restart stopped both survivors | The restart had removed a voter | `test_restart_changes_no_membership_unless_the_peers_know_the_disk_to_be_old` |
| A single replica reused versions, even with `progress_dir` | It never read the record | `test_single_replica_with_a_second_record_refuses_an_old_disk` |

## Options while the others have a quorum

| Option | Outcome |
| --- | --- |
| A boot counter that the peers remember | Rejected on paper: a snapshot taken during the last boot has the right count |
| Always remove, add as learner, promote | The first design. We judged it by its 0.2 to 0.7 s, and missed that the cluster tolerates no fault meanwhile |
| The others commit one entry, then an ordinary restart | Chosen. It does not prove the disk current. It makes whatever the disk forgot irrelevant |

That entry alone would let an old log run and catch up as a voter. It is safe, but the rule is that an
old disk catches up before it votes. So each replica also tells its peers the length of its log, and a
log that is shorter than any such note is replaced. The same note, kept in `data_dir`, catches a log
whose tail was zeroed, which etcd repairs in silence as a torn write. etcd reports an index before it
has synced the entry, so a note is published one poll late. A copy that is younger than the last note
passes, and there the entry carries the safety.

From the first design we kept these details of a replacement:

- It adds the learner before it removes the old member. Otherwise two replicas of five could be out at
  once, with commits on only two disks. Promoting before removing would never shrink the cluster, but
  a crash in between leaves four voters with two dead.
- A majority of the peers must answer and one must have a quorum. Requiring three of four to *have* one
  left three replicas waiting forever after two interrupted rejoins.
- A user name in the peer URL makes it unique for each incarnation, or a lagging peer gives the old id.
- `strict-reconfig-check` is off, because it refuses the learner until every voter has been connected
  for 5 s, and for as long as one of five is dead.

## Options without a quorum

The logs usually differ by an entry or two, so only one member can be shown to be current.

| Option | Outcome |
| --- | --- |
| `--force-new-cluster` on the best log | Rejected on paper: it drops entries beyond the local commit index, which can be acknowledged ones |
| Copy the best log under the member's own id | The first design. Verifying the copy would have needed a trial run of etcd and more code |
| Start everyone, with a long election timeout on the shorter logs | Rejected on paper: they could still vote for a lagging member that starts on its second record |
| Limit a member's peers by certificate | Rejected on paper: etcd 3.4 takes one allowed name, and five replicas need two |
| Let only a minority of the shorter logs run | Chosen |

We had rejected the last option because the others would have to promise durably to stay stopped. They
do not. The order of stopped logs cannot change, and the only members that ignore it are those with a
proof, which are counted first. `trust-disk` is the one way to gain a proof later, so it is refused while
a peer runs unproven, and such a member stops when a replica goes silent.

A peer restarts its member once for each *process* of the requester, not for each attempt, and an empty
or damaged replica never asks. That ends the loop.

## Finding damage

etcd walks its whole database at start, so running it finds broken pages. An exit counts as damage only
the second time, and never for a full or failing disk: otherwise a full disk with the longest log and an
old disk would together lose a commit.

Values have no checksum, and a restart no longer rebuilds the database from the leader. So a member
compares a digest of all keys with its peers before it answers. etcd's own
`--experimental-initial-corrupt-check` was rejected on paper: it fails whichever member starts last, so
a healthy one would replace itself from a damaged leader. With 18,000 keys, a log of two segments and a
snapshot, a restart took 1.6 to 1.7 s, and repairing a flipped bit 2.9 s.

## Size

`coordinator/consensus` went from 1,496 lines to 1,491. The rewriter, the protobuf encoder and the
archive went; the checks for damage, the notes and the single replica's record took their place. The
log reader went from 173 lines to 85, and reads a full 64 MB segment in 1.8 s instead of 7.7 s.

## The second record

etcd acknowledges entries by itself, so no counter of ours can keep in step with it, and a periodic
one would accept any copy from its last period. So `progress_dir` holds etcd's log itself, and the
counter covers uploads, fences, models and a single replica's metadata. Its two fsyncs took 1.1 ms on a
virtual disk. It is off unless the operator names the directory, because software cannot check that one
snapshot does not cover both. `up` sets it, since nobody restores half of a trial cluster.

Three real power losses, which dropped unsynced writes while versions were being committed, lost no
acknowledged version. Two replicas of three committed again 2.1 to 2.6 s after their start.

## Witnesses

If a majority of the disks is rolled back together, only the boxes know. A signature in every directive
and report would add about 140 bytes to each exchange on a metered link. So a report names the version of the
signature that the box holds, a directive carries one only if it is newer, and the box presents it only
after a contradicting directive. Believing an unsigned version number was rejected: one faulty box
could then stop the fleet. The evidence is stored in the metadata store, so a restart does not clear it.

## Random faults

The current results are in [fleet performance](../docs/fleet-performance.md#replicas). To check the test
itself, we once made a replica start its member on whatever disk it has, as stock etcd does.

| Fault schedule | First design | With the procedure disabled |
| --- | --- | --- |
| Independent kills, pauses and disk faults | 48 seeds, none failed | 6 seeds, **none failed** |
| Also a fault that leaves the last writes on one disk | 30 seeds, none failed | 10 seeds, 4 lost writes |

So the first schedule showed only that replicas come back: the dangerous combination was too rare.

## Left as it is

- A new member asks every peer for its membership and version, with timeouts that no flag sets. With
  one of five replicas paused, a replacement took 26 s (3.4.23) and 33 s (3.5.16) on busy cores.
- A learner that needed a snapshot took 7 s with 3.4.23, and 1.1 s with 3.5.16.
- No build of etcd 3.6 or 3.7 was to be had from Debian (unstable has 3.5.30) or from the conda-forge packages
  at hand (3.4.16), so they are refused. Accepting them untested was rejected: 3.7 drops a flag that we pass,
  changes its protobuf library and no longer loads `.snap` files, and the replica reads the log's records.
- If one replica dies while another is being replaced, the third has no quorum until one returns. That is
  two faults of three.

## Random faults and a rolling upgrade, with confirmed results

### Random faults

`benchmarks.membership.random_faults` injects faults in real replicas while clients increment a counter.
It fails if a read goes back, a value is acknowledged twice, no write succeeds within 15 s of the last
fault, or a replica has not rejoined 30 s later. No seed below failed. Together they had 1,298 kills, 188
old disks, 175 empty disks, 161 damaged files, 58 hung disks, 31 compactions, 126 kills during another's
restart, 43 crashes inside a replacement and 37,207 acknowledged writes.

| `python -m benchmarks.membership.random_faults` | etcd | Longest time to resume |
| --- | --- | --- |
| `--seeds 10 --first-seed 1000` | 3.4.23 | 6.6 s |
| `--seeds 10 --first-seed 2000 --progress-dir` | 3.4.23 | 2.1 s |
| `--seeds 10 --first-seed 3000 --replicas 5` | 3.4.23 | 4.1 s |
| `--seeds 10 --first-seed 4000 --replicas 5 --progress-dir` | 3.4.23 | 2.3 s |
| `--seeds 5 --first-seed 5000` | 3.5.30 | 3.6 s |
| `--seeds 5 --first-seed 6000 --progress-dir` | 3.5.30 | 2.1 s |

The first four ran side by side on eight vCPUs, and the last two on three.

### A rolling upgrade

`python -m benchmarks.membership.rolling_upgrade --old-source DIR` starts three TLS replicas and six boxes
with release 0.2.0, whose `src` is `DIR`. It upgrades them one by one under 120 requests/s with labels,
and checks the promises. In three runs on three vCPUs, one of them with `--boxes-first`, all 453 receipts
and 77 commits survived, and no admitted request of the 38,835 was late or lost. A replica was ready
again within 2.7 s.

A box does not serve while it restarts: 154 to 178 requests a run could not connect. One to four a run
crossed the close of their connection, after the box had stopped admitting, and got no reply.

Replicas of release 0.1.0 must be upgraded to 0.2.0 first, or all at once.
