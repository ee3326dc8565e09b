# After a restore, a token's holder could take a parked box's id

**Found by:** An independent reading of the journal (a model).

**How it showed:** A test confirmed it: the rightful box was then locked out.

**Cause:** A certificate counted only for an id with no record.

**Fix:** A join records its restore, and the earlier join wins.

**Cost:** None.

**Test:** `tests/security/test_joins.py::test_earlier_join_takes_its_id_back_after_a_restore`
