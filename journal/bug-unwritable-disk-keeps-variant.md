# A version that could not be announced kept a camera on its variant

**Found by** an independent test of installs (a model).

**Symptom.** A camera had the night's variant, and its box's disk filled. A version with the same models followed, and then day. The variant answered all 25 s of it, 62% correctly.
Before [hard links](cheaper-agent.md), the camera left it within a second, and 99% were right.

**Cause.** Links need no space, so the box installed the version, but could not raise its floor. The agent routes cameras only while the installed version is the announced one.

**Fix.** An install that only links first writes 32 kB to a temporary file. On a full disk it fails, as a copy does, and the box keeps its installed version.

If only the floor's own disk is unwritable, any version is installed and had this effect: 49% were right. The agent now applies its choices for the installed version to the one that it still serves.
If the two have different variants, the stable model answers every camera. Nothing is stored, and no further version is installed until the floor has risen.

**Tests.** `test_camera_leaves_its_variant_on_a_full_disk` and `test_camera_leaves_its_variant_with_a_read_only_floor`.
