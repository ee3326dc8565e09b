# A gateway can reuse the tokens and credentials that it relays

**Found by** an independent reading of the journal (a model). It is open.

**Symptom.** A gateway that has relayed a join can enroll another id with that token, and can use the credential of any box that has connected to it.

**Cause.** It ends TLS, and both are bearer secrets.

**Why no fix fits beside earlier releases.** A fix needs a box that sends a proof in place of each secret. Gateways and replicas up to 0.7.0 accept only the secret, and a box must work beside them.
A stolen gateway can send the bytes of such a node, so a box that ever falls back reveals its secrets to it. A box that never does is locked out during an upgrade.
As for [signed models](bug-gateway-forges-models.md), only a mark that no gateway relays could end the fallback, and so a further rotation of the authority.

These options for the token alone were worked out, and none was built:

| Option | Why not |
| --- | --- |
| An HMAC over the box's id, keyed with the stored hash | The hash becomes the secret, and every backup has it |
| A signature, with a public key in the stored token | A replica of an earlier release drops that field when it takes a use, which would end the token for new boxes |
| The secret encrypted for the replicas | The token would need their key, and so end with each rotation of the secret |

Each would still show the gateway the credential in the reply. No protocol keeps a relay from withholding versions.

**Test.** `test_gateway_that_relays_a_join_cannot_reuse_its_token`, which is expected to fail.
