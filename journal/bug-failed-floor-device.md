# A failed floor device stopped a box that had the current version

**Found by.** An independent test of labels and a box's boot (a model).

**Symptom.** It refused requests 30 s after a boot with coverage.

**Cause.** A floor that could be neither read nor written permitted no version.

**Fix.** The box serves the version that its swap log shows it last served, once the coordinators name it as current. That
version has raised the floor before. A newer one stays refused: the device can return with the old floor, and with an old data
directory and no coverage, the box would then serve an older version.

**Cost.** None. In a fleet that commits every round, this helps only a short stop.

**Test.** `test_failed_floor_device_permits_only_a_current_version_that_was_served`
