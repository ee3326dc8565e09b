# A box that is too old for the current version refuses everything after a reboot

**Found by.** The project's own known issues.

**Symptom.** It serves its last loadable version until it reboots. From then on it answers `no_model`.

**Cause.** Without a version floor, a booting box may serve nothing below the current version.

**Not fixed, since no change to the box alone is safe.** Take a box that runs an old release and holds version 1, while the
fleet is on version 2 in a newer format. Take another that was upgraded, served version 2, and then got back an old
image of its disk, with the old release. Both have the same program and files. The coordinators may hear nothing from
the second between its download and the restore, and the first also downloads version 2 before it finds that it cannot
load it. So the two act alike, and the second must not serve version 1. Only storage that is never restored separates
them, which is `version_floor_file`. A rollback, or upgrading the box, ends the refusals.

The coordinators' store is such storage too. If a box had to get its highest format recorded there before it first served that format,
a box with no such record could safely serve its last version. That is one write for each box and format, and can wait until a second format exists.
Such a box would also have to download the newest version in a format that it loads, since its disk may be older than that. Neither helps a box that is already released.
Every release since 0.5.0 loads the newest format, 4, so today only a box of 0.4.0 or earlier can be too old.

**Test.** `tests/box/agent/test_model_versions.py::test_box_that_cannot_load_the_current_version_refuses_after_a_reboot`.
