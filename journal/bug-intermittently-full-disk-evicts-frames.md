# An intermittently full disk evicted the stored frames

**Found by** an independent test of the clients (a model).

**Symptom.** After another program had filled and freed the disk 330 times, the labels of all 200 stored frames were
`unknown`. The store held 2.4 MB of its 1 GiB.

**Cause.** Each failed write ended its segment, and the store keeps 256 segments. A failed fsync and a boot end a
segment too, so 256 of those within `expiry_s` had the same effect.
[The label log](bug-intermittently-full-disk-evicts-labels.md) had the same bug.

**Fix.** From 128 segments on, the store reopens its newest segment unless that is full, old or cannot be opened. An
append first truncates what a torn write left. A failed append is also truncated at once: a complete record that it
left was unknown to `mark_repeated`, and after a restart could take the label of another frame.

A time in the future also ended a segment, so 256 boots with ever earlier clocks still evicted frames. From 224 segments
on, such a segment is reopened too, and its age counts from the boot.

**Cost.** With 128 segments or more, a newest file that opens but takes no append stops the store for up to a sixteenth
of `expiry_s`. Labels are `dropped` meanwhile. With 224 or more, frames that join a segment whose time is in the future
expire with that segment, which is early or late by the difference between its time and the true time.

**Test.** The first three and the last in tests/box/storage/test_frame_durability.py.
