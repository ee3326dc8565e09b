# A box's kernel cut an upload that waited for its turn

**Found by:** independent follow-up of suspected faults (a model).

**How it showed:** Behind 500 uploads on a slow disk, a box's upload failed with `Connection timed
out` after 20 s, while the replica was healthy.

**Cause:** `TCP_USER_TIMEOUT` also expires while the receiver's window is closed.

**Fix:** The option is off while a connection carries an upload. The client detects a dead
connection by itself.

**Cost:** None.

**Test:** `tests/wire/test_upload_links.py::test_a_queued_upload_outlasts_the_sockets_user_timeout`.
