# `init` with an absolute DNS name made a fleet that never formed

**Found by** an independent test of clients and connectors (a model).

**How it showed.** `init --coordinator c0.example.net.` exited with 0. Every replica then waited with "hostname mismatch".

**Cause.** The certificate had the final dot. aiohttp removes it before it verifies the name, and urllib keeps it, so no certificate suits both.

**Fix.** `init` removes the dot from the address.

**Cost.** The resolver's search list applies to the name, as to any other.

**Test.** `tests/cli/test_initial_model.py::test_absolute_dns_name_is_stored_without_its_final_dot`.
