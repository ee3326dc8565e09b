# The promise check blamed a booting box when its own recorder stalled

**Found by.** An independent check of clients' records (a model).

**Symptom.** Three pauses of 5 s of the recorder gave 131 and 151 cases of `stopped_serving`, and none without them. That may explain 91 cases of an earlier run on starved cores.

**Cause.** `no_model` is excused from 1 s before a boot. Only the recorder's probe dated the boot, and the load is another process.

**Fix.** The boot is also dated by the load's first `no_model` after the outage's last request with no reply. Excusing every refusal after an outage's start was rejected,
since it would hide a box that loses its model while it drains.

**Test.** `test_boot_is_dated_by_the_load_if_the_recorder_lags`.

**Seen in the rerun.** `round_lost` was reported in an upgrade, also with no pause, because `mirabel versions` prints the defaults of three new fields for old manifests.
The check now adds the same defaults (`test_manifest_of_0_4_0_equals_the_one_that_the_command_prints`).

The one run with pauses, on two cores, also reported `export_differs` and `uncommitted_version` for one version, and `labels lost` for one box. The run with no pause did not.
Those were [errors of the check](bug-checker-reports-lost-labels.md) too.
