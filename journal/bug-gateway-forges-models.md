# A stolen gateway could send its boxes any model or `ca.pem`

**Found by:** An independent reading of the journal and the promises (a model).

**How it showed:** The manual listed it among what a thief can do. A test in which the gateway alters
the digest of a directive confirmed it.

**Cause:** A gateway ends TLS, and the replicas' only signature was an HMAC, which a box cannot check.

**Fix:** A replica signs the hashes of a version's models, and its `ca.pem`, with its TLS key, and
attaches its certificate. A box checks that the fleet's authority issued it, and not to a gateway. The
attestation travels with the witness's signature, so once for each version.

The hard part is knowing when to insist, since a gateway can strip the signature:

| Option | Why not |
| --- | --- |
| From the first signature on | During an upgrade, boxes would refuse every replica and gateway that is still old |
| A key in the box's configuration | Boxes of 0.5.0 refuse unknown keys, and it would outlive a change to a balancer's authority |
| A mark in the authority's name | Chosen. Older releases ignore it, no gateway can remove it, and `rotate authority` turns it on |

**Cost:** About 600 bytes and 63 µs for each box and version, and 3 µs for each directive. A box's
supervisor imports `cryptography`: 3.6 MB of private memory, before it forks. A fleet from before
0.6.0 is protected only after `rotate authority`. A gateway can still withhold versions, and offer any
committed model, such as a canary.

**Other authorities:** At first any other authority in `ca_file`, such as a balancer's, turned the
check off. Now only a fleet's own unmarked one does, which a box recognises by its name. Foreign ones
attest nothing. So a box whose copy of the fleet's authority is stale now refuses new models, even if
its balancer's authority is enough for TLS.

**Why an older authority stays open:** A box with only that authority has two indistinguishable cases.
Its gateway may be an honest one of 0.5.0, which relays no signature, or a stolen one that strips it and
sends the same bytes. Only something that no gateway relays can tell them apart, and that is a changed
`ca_file`. A box with only a balancer's authority has no key to check with.

**Test:** `tests/security/test_attested_models.py`, and
`tests/security/test_joins.py::test_gateway_cannot_replace_a_boxs_authorities`.
