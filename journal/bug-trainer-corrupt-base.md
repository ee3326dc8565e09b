# The trainer trained from damaged weights

**Found by:** independent test of suspected faults (a model).

**How it showed:** A zeroed block of the base file gave running statistics 80 times too far from
zero, and they were committed.

**Cause:** The trainer mapped files from the disk and verified none.

**Fix:** It loads through the server's code: a sealed, verified copy, normally the same one. Later
damage to the disk cannot reach it.

**Cost:** The trainer copies and hashes each version's file once. Its weights are memory and no
longer page cache, which adds one copy where it cannot share the server's.

**Test:**
`tests/box/training/test_trainer.py::test_nothing_is_trained_from_a_corrupt_file_until_it_is_repaired`.
