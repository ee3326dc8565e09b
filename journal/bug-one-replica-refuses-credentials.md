# One replica with another secret stopped its boxes and every command

**Found by:** independent tests of the box and of the operator's tools (models).

**How it showed:** A replica that started with an earlier `secret.key` answered 401. The boxes that
preferred it got no further version, and `status`, `freeze` and the other commands failed, beside a
healthy majority.

**Cause:** Both clients took any one replica's 4xx as final, and a box's periodic return to its
first replica did not expect a refusal.

**Fix:** A 401 is final only once a majority has given it. Until then it is that replica's failure,
and `status` shows it in that replica's row.

**Cost:** A revoked credential is tried on a majority instead of one replica. With a majority down,
a command with a wrong credential retries for its 15 s.

**Test:** `tests/wire/test_client.py::test_one_replica_that_refuses_the_credential_is_left` and
`tests/cluster/test_refused_credentials.py`.
