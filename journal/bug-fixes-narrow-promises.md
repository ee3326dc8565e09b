# Some fixes narrowed promises of 0.3.0 (open)

**Found by.** A comparison of the tests and the manual with those of 0.3.0 (a model that wrote none of the fixes).

**Symptom and cause.** Each fix below removed a worse bug, and the manual now promises less.

| 0.3.0 promised | Now | The bug that this fixed |
| --- | --- | --- |
| Stored frames obey `expiry_s` | Frames that are overdue at a boot stay for a sixteenth of `expiry_s`. If they are over 90 days overdue, or have no valid time, they expire with the next later frames | [A wrong clock expired frames](stored-frames.md) |
| A round that is open 30 s after its end is reported | With an upload in flight, after 70 s | [A backlog missed its round](bug-backlog-outlasts-grace.md) |
| A replica serves the fleet's figures with no quorum | Where they need a credential, only for 5 s | [It accepted revoked credentials](bug-revoked-credential-without-quorum.md) |
| A slow disk only delays labels | After 2 s with no progress they get 504, and the client must post them again. Since 0.5.0 that takes 30 s, unless connections are scarce | [An accepted label was not on the disk](bug-accepted-label-not-on-disk.md) |
| A booting box replies with 503 | It refuses connections until its model's factory has returned | [Those replies were late](bug-booting-box-replies-late.md) |

Two more are among the changelog's costs and upgrade steps: a box [refuses if it cannot prove its read-only floor current](bug-old-read-only-floor.md),
and one [on a slow link](bug-long-round-trip-counts-no-update.md) needs up to 16 s to leave a hung replica, instead of 2.

**Fix.** One for the figures [failed](bug-no-figures-without-quorum.md). None was attempted for the other rows.

**Tests.** `tests/known_issues/test_narrowed_promises.py` has one for each row.
