# One flipped bit in the stored update pinned a box's version

**Found by:** independent test of the box under disk and link faults (a model).

**How it showed:** The box stayed on version 2 while the fleet reached 10, across reboots and with
no log line.

**Cause:** The digest covered only the payload. A damaged base version made every directive look
stale.

**Fix:** The header has a checksum, and so has `traffic.json`. A newer version is installed even if
its directive's round is stale.

**Cost:** Both files have one more field, which 0.3.0 ignores. A file that 0.3.0 wrote is not
checked.

**Test:**
`tests/box/storage/test_failed_disk.py::test_no_flipped_bit_changes_the_stored_update`.
