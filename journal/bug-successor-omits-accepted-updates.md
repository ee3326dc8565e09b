# A closer's successor omits accepted updates

**Found by.** A reading of the close (a model).

**Symptom.** If the closer of a flood crashed near the limit of the wait, its successor omitted the updates with a 202 that it could not fetch in 2 s.

**Cause.** The fetch had only what was left of the round's limit, although updates were still arriving.

**Fix.** Past that limit, the fetch ends only after 10 s without a new update.

**Test.** `test_successor_of_a_crashed_closer_counts_every_accepted_update`.
