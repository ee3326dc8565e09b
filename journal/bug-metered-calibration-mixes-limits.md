# A metered box underestimated its CPU-bound batches

**Found by.** The developer of [the fix to a starved loader](bug-real-time-loader-starves.md). An independent test of that fix (a model) traced it.

**Symptom.** A metered box with two cores got 500 requests a second and four rollbacks. In six runs, 26 to 106 of 15,566 requests were late,
with `slowdown`. With 0.3.0, 77 were, in one run.

**Cause.** A metered batch takes the longer of the meter's time and the CPU's. At 4.9 ms of CPU time a row, calibration measured the meter
at one row and the CPU at four, and fitted 5.4 ms of overhead and 3.2 ms a row. That line underestimates large batches, and its overhead
made the plan prefer them: 15 rows, predicted at 71 ms, took 91. On one core the CPU limits both measurements.

**Failed attempt.** Calibration also fitted the CPU times alone, and used the line with the steeper slope. In three pairs of simultaneous runs on a busy host,
the late requests fell from 106, 71 and 35 to 24, 47 and 15, with no fewer answers in total. Nine other runs with the fix had 0 to 47.

That was undone. An independent test of it (a model) showed that one-row batches, which the meter limits, then looked like a lasting
slowdown: an idle box refused all 55 requests of 20 rows, in three runs. No single line fits both ends.

**Fix.** The line takes the steeper slope, and the overhead that keeps it above the one-row measurement. So it lies above both limits,
and a one-row batch is no slowdown. The run with rollbacks was not repeated.

**A second cause.** A CPU-bound batch varies by more than the margin, and one beside a load took 112 ms instead of 43. Admission learns
of a slowdown only afterwards: `test_no_request_is_late_in_the_first_second_of_a_slowdown` is expected to fail.
In one of those twelve runs, the last two rollbacks were not served before the load ended. It kept no logs, and the cause is not known.

**Test.** `tests/box/serving/test_metered_calibration.py`.
