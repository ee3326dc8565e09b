# A version that could not be announced kept a camera on its variant

**Found by** an independent test of installs (a model).

**Symptom.** A camera had the night's variant, and its box's disk filled. A version with the same models followed, and then day. The variant answered all 25 s of it, 62% correctly.
Before [hard links](cheaper-agent.md), the camera left it within a second, and 99% were right.

**Cause.** Links need no space, so the box installed the version, but could not raise its floor. The agent routes cameras only while the installed version is the announced one.

**Fix.** An install that only links first writes 32 kB to a temporary file. On a full disk it fails, as a copy does, and the box keeps its installed version.

**Open.** If only the floor's own disk is unwritable, any version is installed and has this effect, as before the links: 49% were right. The agent would have to route the cameras of a version that it has left.

**Tests.** `test_camera_leaves_its_variant_on_a_full_disk`, and the known issue `test_camera_leaves_its_variant_with_a_read_only_floor`.
