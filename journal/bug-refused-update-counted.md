# An update that got `conflicting_update` was counted

**Found by:** independent test of the coordinators' core (a model).

**How it showed:** A replica stored a box's update on a majority and crashed before it registered
it. A second update with that id got 409, and the round, closed without that replica, counted the
second.

**Cause:** The refusal came from the disks' conflicts alone, and left a copy in the refusing
replica's log. With nothing in the register, the close chooses by copies and then by digest.

**Fix:** A conflict is final only if the register has another digest; otherwise the answer is 503,
and the manifest decides. Registering the digest that the disks hold was rejected: conflicts may
name different digests, and carry no incarnations, so they do not prove that a majority has it. The
simulation's checker now also checks refusals.

**Cost:** One read of the register for each conflict. A second update retries until the round ends
if the first one's sender never returns.

**Test:** `tests/coordinator/test_conflicting_updates.py`.
