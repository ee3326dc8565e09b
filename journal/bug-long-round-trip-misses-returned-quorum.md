# With a round trip of 1 s, uploads miss a quorum that returns beside a silent replica (open)

**Found by** an independent test of [the fix for a silent replica](bug-silent-replica-hides-returned-quorum.md) (a model).

**Symptom.** One replica dropped packets, and another was down from 20 s before a round's end until about 30 s after it. In four rounds, 7 of 14, 13 of 14,
9 of 10 and 10 of 10 updates counted. No receipt was lost. All counted if the dead replica reset connections, or with a round trip of 0.6 s and an earlier return.

**Cause.** By the code, a wait of 2.5 s or more for the silent replica, a new TLS connection, a report and the upload's start together exceed the 8 s that the round waits.
In virtual time, the directive alone takes up to 11.5 s. The real runs predate [sending the headers first](bug-slow-uplink-gets-no-grace.md), which shortens only the last step.

**Not fixed.** No fix has been tried.

**An unconfirmed lead.** With five replicas, two of them silent, and a round trip of 0.1 s, 9 of 10 updates counted in one of three rounds. The quorum returned 20 s after the end.

**Test.** `test_upload_with_a_round_trip_of_1_s_reaches_a_returned_quorum` is expected to fail.
