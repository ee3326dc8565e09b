# A gateway with an id of the operator's choice could sign models

**Found by:** An independent test of the fixes to access control (a model), by reading.

**How it showed:** After its `id` was changed to `depot-north`, `rotate certificates` gave it a key whose
signature a box's verifier accepted. A replica named `gateway-hub` got one that it refused.

**Cause:** A box [tells a gateway's certificate](bug-gateway-forges-models.md) by the prefix of its
common name, and the renewal copied that name from the configuration.

**Fix:** Where the id would show the wrong role, the name is `gateway` or `coordinator`. The
command of 0.5.0 still copies the id, so a box also requires the host 127.0.0.1. Every release names
it in a replica's certificate, and in that of no gateway on another machine.

**Cost:** None.

**Test:** `test_renewed_certificate_signs_by_the_nodes_role_and_not_its_id`, and
`test_only_a_replica_of_the_fleet_can_attest`
