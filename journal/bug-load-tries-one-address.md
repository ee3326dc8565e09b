# `load` reached no box whose name also had an IPv6 address

**Found by** an independent test of the clients (a model).

**Symptom.** With `http://localhost:PORT`, every request was recorded as missed, although curl reached the box.

**Cause.** The generator used the first address of the name, `::1`, and the box listened on 127.0.0.1.

**Fix.** Of several addresses it uses the first that accepts a connection. If none does, it prefers IPv4.

**Cost.** Before the traffic, up to 1 s for each silent address of such a name.

**Test.** `test_name_with_several_addresses_resolves_to_the_one_that_listens`.
