# The dashboard cut off the last digit of a restored version

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After a restore, versions and rounds have ten digits. At 1,400 px their tiles hid the last, which is the one that changes.

**Cause.** A number cannot wrap, and the tile scrolled instead.

**Fix.** A tile's value wraps at any character.

**Test.** `test_tile_shows_every_digit_of_a_restored_version`.
