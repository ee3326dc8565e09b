# The grace ended while another replica drained a backlog

**Found by:** independent stress test of the coordinators (a model).

**How it showed:** With a slow link to the closer's successor, the round closed after 2 s while
receipts still came at 8 a second, and 43 to 63 of 300 updates were dropped.

**Cause:** The gain was measured in the closer's own log, which never gets its successor's uploads.

**Fix:** The gain is read from the register of receipts, which every replica of every release
writes. A period in which uploads waited for a disk, a peer or a worker is repeated whatever it
gained. Heartbeats also name the peers with uploads in flight, for a closer that is cut off from
only one of them.

**Cost:** One read of the register at the round's end, and one for each period of grace.

**Test:** `tests/coordinator/test_round_timer.py::test_the_grace_lasts_while_it_gains_updates`.
