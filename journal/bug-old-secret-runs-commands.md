# The old secret ran commands until `retire`

**Found by** an independent test of the fixes to access control (a model).

**Symptom.** After `promote` and `rotate operator`, a credential that the old key signed for an operator of another name enrolled a box. One for a replica could fetch a new operator's credential.
`retire` waits for parked buses, so that could last for days.

**Cause.** Every key of the secret verified every role, and any name of an operator had the valid generation 0.

**Fix.** Once every replica signs with the new key, `rotate operator` records the old one as superseded. Every route then refuses it for the operator and the replicas.
An operator of another name is never valid, so a command that had begun fails at its commit. A restore derives the record from the directory whose secret it deploys.

| Option | Why not |
| --- | --- |
| Refuse the old key from `promote` on | The replicas restart one by one, and the last ones still sign with it |
| A replica decides from its peers' signatures | Its secret does not show whether the second key is the old one or the new |
| Record it while a replica is down | That replica may return with the files of `add`, and would be locked out. The command warns instead |

**Test.** `tests/security/test_superseded_keys.py`.

**Cost.** One more HMAC for each request to a replica, between that command and `retire`. A replica of an earlier release ignores the record.

**What remains.** Boxes, gateways and the viewer need the old key until they have new credentials, so its holder can pass for them. etcd reads its trusted authorities only when it starts, and
derives one from each key, so its peer port admits the old key until `retire` is deployed. A replica that has restarted accepts the old key from a peer until it has read the store.
