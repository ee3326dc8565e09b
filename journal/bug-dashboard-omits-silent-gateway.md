# The dashboard had no warning for a dead gateway

**Found by** an independent test of the dashboard (a model).

**Symptom.** After a gateway was killed, only the table of gateways showed it.

**Cause.** The command `status` adds that warning itself, so no replica had it.

**Fix.** The page's notice names each silent gateway.

**Cost.** None. A replica's restart still forgets such a gateway.

**Test.** `test_silent_gateway_gets_a_notice`.
