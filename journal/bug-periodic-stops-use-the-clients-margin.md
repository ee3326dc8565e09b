# Under periodic stops, replies left only 6 ms before their deadline

**Found by.** `test_promises_hold_under_chaos[1]`, in 2 of 40 runs on a busy host.

**Symptom.** During a `cpu_shortage`, four answers were late. The first of each run took 150.2 and 151.4 ms, of which 4 and 17 ms were the client's.

**Cause.** The margin for a stop replaced the ordinary margin of 20 ms, although the client's delays add to a stop.

**Fix.** If the box runs for over three quarters of a deadline between stops, it keeps both margins. In virtual time, the slowest reply
then takes 132 ms instead of 144. Denser stops are unchanged: the same addition broke their limit on refusals.

**Cost.** An overloaded box refuses 1 to 4 points more during stops of up to 60 ms. In an independent test (a model), a metered box at 250 requests/s
that was stopped for 100 ms of every 200 refused 11% to 16% instead of 4% to 6%, and a native one lost more. The rule then used the period; it now excludes those cases.

**Test.** `test_periodic_stops_leave_the_client_its_margin`, `test_long_periodic_stops_leave_no_time_for_a_second_margin`.
