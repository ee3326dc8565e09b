# One flipped bit in the etcd leader's database kept every restarted replica out

**Found by.** An independent test of the replicated store (a model).

**Symptom.** An intact replica joined 38 times in 65 s, and each of its members exited with `failed to unmarshal mvccpb.KeyValue`. The leader reported no fault.

**Cause.** A new member loads the leader's whole database. The leader never reads old revisions, so it stayed healthy, and beside a healthy peer the only repair was another join.

**Fix.** After two members in a row have received a snapshot and failed, the joiner tells its peers, and the leader replaces its member. A count of failed joins alone
would let a replica with a fault of its own machine stop its peers in a loop. A new cluster has no snapshot for 1,000 entries, which bounds that.
A transfer of the leadership was rejected: it never ends if two databases are damaged.

**Cost.** With three replicas that is a seed. A joiner whose own machine fails after the snapshot can cause one for each 1,000 entries of etcd's log. A leader of 0.5.0 ignores the message.

**Test.** The planted bug `damaged leader is kept` in `tests/coordinator/consensus/test_store_simulation.py`.
