# A fleet with no running box looked healthy

**Found by** an independent test of the dashboard and the report in a browser (a model).

**Symptom.** With every box killed, the first screen had a green badge and no red tile.

**Cause.** The badge and the notice described only the replicas.

**Fix.** While boxes are silent and none reports, the badge and the first tile are red, with a notice.

**Cost.** None.

**Test.**
`tests/coordinator/monitoring/test_dashboard.py::test_fleet_in_which_every_box_is_silent_gets_a_notice`
