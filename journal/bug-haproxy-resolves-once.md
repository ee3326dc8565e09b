# HAProxy resolved the replicas' names only at its start

**Found by** an independent check of the product against the specifications (a model), by reading.

**Symptom.** With `deploy/haproxy.cfg`, a replica that got a new address stayed down, and one name that did not resolve kept HAProxy from starting.

**Cause.** The configuration had no `resolvers` and no `init-addr`.

**Fix.** It has both. HAProxy disables a server whose name has had no answer for the `hold` period, which would include every name of `/etc/hosts`, and all servers in an outage of DNS. So that period is 24 days, near the maximum.
With such a name, and a name server that denied it or was dead, the server stayed up for the 40 s of a run.

That only postponed the outage, as an independent test of the fix (a model) showed with a period of 4 s: after 24 days, HAProxy would have disabled every server with such a name.
No period is unlimited, so each replica is also a backup server with the address of the start, which is never resolved again.

**Test.** `tests/security/test_load_balancer_names.py` runs HAProxy against a name server of its own.

**Cost.** HAProxy queries each name about once a second, and checks each replica twice. It applies no search domain, so a short name keeps its first address.
After 24 days, the connections to such a name may be closed once.
