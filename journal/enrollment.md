# Enrollment, and one command line for every start

**Problem.** A trial of 0.4.0 for 300 buses (a model's measurements, one run each) found that deployment assumed hand-managed machines. For 6,000 boxes
`init` wrote 24,012 files in 13 s, which then had to be delivered. `enroll` took one id and 0.8 s. Behind a TCP load balancer the certificate check failed. A
repeated `--bootstrap` exited with 1. The options below were compared by argument; only the chosen ones were built.

## The join

A box's credential is already an HMAC under the fleet's secret, so a replica can issue one and needs no key of the authority.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does the box know the fleet? | The token contains the authorities, so ordinary TLS verification precedes the secret | A fingerprint: a shorter token, but a first unverified connection and one more public route |
| Where does its configuration come from? | The template is in the token, which then has about 1,500 characters | From the reply: a gateway could name the module that the box imports |
| How is the limit exact? | One transaction swaps the token's record, the box's generation and its entry | A signed token with no record cannot be counted or revoked. A quota for each replica strands uses in a crash |
| Who may repeat a join? | The box that drew a key and synced it before its first request | Any holder of the token: every copy of the image could take any id. The credential: it is in the lost reply |
| Which ids did `init` issue? | `initial_box_count`, and with none, every `box-NUMBER` | Scanning the fleet's directory: delivered directories get deleted. Known reports alone: a bus may never have reported |
| How does rotation reach a box? | The hourly repeat returns the credential under the current secret, and the current authorities | Operator's files: the fleet's directory has none for a joined box |

Joins conflict on their token's key, so each replica runs one at a time, which also bounds the reads that a stranger can cause. A repeat is answered from the
caches. The join's record names its generation, so `enroll`, `revoke` and `restore` invalidate the key without knowing of it.

A gateway relays joins, so its machine sees tokens and keys and can alter `ca.pem`. Preventing that needs the operator's signature on each bundle, which is not built.

## Restores

An operator's commands are recorded in the fleet's directory, and a restore repeats them. Joins are not, so a backup lacks the later ones.

- A restored token would regain spent uses, or be revived after its revocation. Revoking all would strand the images that have not booted yet. So a token
  is valid only in the restore that created or renewed it.
- That alone was not enough. A token revoked after the backup was listed as suspended, and `--renew` revived it; one created after the backup was lost.
  Both commands are now recorded. `--renew` with no limits also cut a token of 299 uses and 30 days to one use and a day, so it needs both.
- Each reply has a signed certificate of the join. A fleet restored since then accepts it for an id of which it has no record, with the same generation, so the running box's credential works again.
- Until that box returns, its id is free. No record of it exists anywhere else.

## The first start

The obvious fix, ignoring `--bootstrap` on a disk with data, is wrong. After the loss of every disk, or of a single replica's only disk, the flag starts a new fleet at
version 1, in which revoked credentials work. So the first start has to be recorded outside `data_dir`, or be no part of the command line.

Both are built. `bootstrap --data-dir` marks running replicas, and needs no writable configuration. `--bootstrap` leaves a file beside the configuration.
The rules for seeding are unchanged.

What the first version got wrong:

- A single replica now waits on an empty disk, to answer `/livez`. Any read would have created its database, which the next start takes for a fleet, so the store needs the mark too.
- `up` then waited for its whole timeout on an empty disk, where it had failed at once.
- A first start was allowed with no record, so that a read-only configuration could start once. After the loss of all three disks, the same command line
  started a second fleet at version 1, which accepted a revoked credential. That start is now refused.
- The first start on the files of 0.4.0 left no record, and a disk with models but no metadata passed for empty.

## Measurements

`python -m benchmarks.membership.joined_fleet DIRECTORY [--gateways 2]` runs the real commands and 300 real, metered boxes behind HAProxy 2.6, with three replicas and 20 s rounds.
It kills the leader during the joins, and later stops one node behind the balancer for 8 s across the second round's end. One run each, on 24 cores of an Intel Xeon virtual machine
that other work kept at a load of about 50.

| Behind the balancer | 300 `join` commands, 6 at a time | Updates and receipts in three rounds | Commit after each round's end | P1 to P5 |
| --- | --- | --- | --- | --- |
| Replicas | 40 s | 900 of 900 | 0.2, 1.1 and 0.1 s | Held |
| Two gateways | 35 s | 900 of 900 | 0.2, 1.8 and 1.3 s | Held |

`enroll` took 6.1 s for 300 ids, on the same machine.
