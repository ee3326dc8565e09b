# A delayed report of a box's previous boot doubles the live error's counts

**Found by.** An independent test of the fixes to the coordinators (a model).

**Symptom.** A box restarted while its replica was paused. When that replica resumed, replicas counted 600 of 300 labels (3 of 3 runs).

**Cause.** The resumed replica reads the old boot's report from its socket, and relays it. `FleetTelemetry` takes any other `boot_id` for
the newest, and `LiveErrors` then has no baseline. It adds the old boot's whole counts, and then the new boot's again.

**Fix.** A replica keeps the last record of a box's three earlier boots, and compares each report with that of its own boot. The total of
late requests had the same fault.

**Cost.** Up to three more records for each box. Boot ids have no order, so `mirabel boxes` still shows the delayed report until the next one.

**Test.** `test_delayed_report_of_the_previous_boot_counts_no_label_twice`.
