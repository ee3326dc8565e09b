# A reboot ended the warning about a dead camera

**Found by.** An independent test of a pilot (a model)

**Symptom.** A bus with a dead camera looked healthy after its next boot, and a camera that died while the bus was off
was never reported.

**Cause.** A box listed only the cameras that had sent a request since its boot.

**Fix.** `cameras.json` has each camera and how long it has been absent, in uptime, so that a parked bus forgets
nothing. An absent one is reported at once. One that had worked gets 5 minutes from the first model, since a camera may
boot more slowly than its box. The file is written after a change, at most every 10 s, and every 10 minutes while a
camera is absent.

**Test.** `tests/box/agent/test_camera_history.py`.
