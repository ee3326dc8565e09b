# An unset or far advanced clock expired stored frames

**Found by.** Independent test of the box (a model).

**Symptom.** Frames of a boot at 1970 were deleted once a later boot set the clock. A boot whose clock was years ahead
deleted all earlier frames.

**Cause.** Only a time in the future counted as wrong.

**Fix.** An age of over 90 days past `expiry_s` counts as wrong too, and the next segment dates those frames. If there
is none, an empty one is written, so that they still expire across reboots. Comparing with the release's date would
have missed a clock that is ahead. One that is ahead by less than 90 days cannot be told from a parked bus, whose
frames must expire; that remains open.

**Cost.** A box that was off for over 90 days keeps its frames for one more `expiry_s`.

**Test.** `test_frames_of_a_boot_with_an_unset_clock_expire_with_the_next_boot` and the next in
tests/box/storage/test_frames.py.
