# A box with a version floor kept expired frames

**Found by.** An independent test of labels and a box's boot (a model).

**Symptom.** 30 s after a boot with coverage, all 79,200 bytes of expired frames remained.

**Cause.** The box takes the coordinators' time from a reply's `Date`, which directives lack. With a floor and no new version, it
sent no other request.

**Fix.** After its first directive, a box with stored frames reads the current model unless it has the time already.

**Cost.** One request for each such boot.

**Test.** `test_box_that_boots_from_its_floor_learns_the_coordinators_time`
