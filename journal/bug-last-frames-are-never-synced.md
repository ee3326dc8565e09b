# The frames of a server's last second were never fsynced

**Found by** an independent test of the clients (a model).

**Symptom.** 60 frames were answered, the box was restarted, and the power was cut 15 s later. Their labels were `unknown`.

**Cause.** The store synced only in a successful operation at least a second after the previous sync. None followed a
drain, a kill, or the moment at which the disk became full.

**Fix.** During a drain every operation syncs, and the drain starts one. A boot syncs the segments that it loads. An
operation whose write fails still syncs the earlier writes.

**Cost.** Two fsyncs in a drain, within its 2 s, and two per segment after a boot. No answer waits for them.

**Test.** The last three in tests/box/storage/test_frame_durability.py.
