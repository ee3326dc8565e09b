# The dashboard gave two reasons for one absence

**Found by** an independent test of the dashboard and the report in a browser (a model).

**Symptom.** The table said "no attempt", and the lookup of the box "could reach no replica".

**Cause.** The table read only the manifest's `absent`. The lookup also applies what boxes report after the
close.

**Fix.** Both use `apply_corrections`, the table through `GET /v1/absences/{round}`. Reading the next manifest
in the page would not cover the newest round.

**Cost.** One more request per lookup.

**Test.**
`tests/coordinator/api/test_dashboard_operations.py::test_participants_have_the_reason_that_a_box_gave_after_the_close`
