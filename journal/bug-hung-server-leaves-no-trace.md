# A hung server left no trace for the operator

**Found by** an independent test of the dashboard and the report in a browser (a model).

**Symptom.** A stopped server lost 249 and 568 requests. Its box was in trouble for under 10 s, and Late
stayed 0.

**Cause.** Only the supervisor's log recorded the hang, and the restart resets the counters.

**Fix.** Reports carry `hang_age_s`. A box is `hung` from its first missed probe until 5 minutes after the
restart, its late count is unknown, and `MirabelBoxHung` fires. A killed server cannot count what it lost, so
no number is given.

**Cost.** One more field in a report, which 0.3.0 ignores. `mirabel boxes` of 0.3.0 cannot read a list that
has a `hung` box.

**Test.** `tests/box/test_box_processes.py::test_box_is_in_trouble_after_the_restart_of_a_hung_server`
