# A slow download started again at each version

**Found by:** independent test of the box under disk and link faults (a model).

**How it showed:** At 100 kbit/s with short outages, a booted box transferred four models in six
rounds and still had none.

**Cause:** Each retry aimed at the newest version, and at boot it also raised the minimum version.

**Fix:** Only a boot's first read sets the minimum. A download is finished while the newest version
is a round's commit of the same variant. A publish, a rollback or a 404 ends it.

**Cost:** Such a box first serves a version that is a few rounds old.

**Test:**
`tests/box/agent/test_model_versions.py::test_cut_download_is_finished_if_newer_versions_descend_from_it`.
