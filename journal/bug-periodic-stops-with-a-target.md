# With a latency target, periodic stops made requests late

**Found by.** Random periodic stops in virtual time.

**Cause.** Such a box widens its margin only for a stop that recurs, and sleeps for up to 90 ms. The stops after the
first fell inside its sleeps, unseen, until one met the end of a batch.

**Fix.** For 1.25 s after any stop it wakes every 24 ms, as a box without a target always does. Of 300 runs with stops of
10 to 60 ms every 0.1 to 0.4 s, 1 had a late request after the first second, against 17. Both refused 6.5%.
Doing so only after stops of over 40 ms left 16.

**Cost.** About 50 wake-ups for each box after a stop of over 24 ms. This was measured only in virtual time.

**Test.** `tests/scheduling/test_core.py::test_box_with_a_latency_target_is_on_time_after_a_second_of_periodic_stops`.
