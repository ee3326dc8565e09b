# A full disk cost a box its selection, and so its boot without coverage

**Found by** an independent test of installs (a model).

**Symptom.** A box's disk was full, and a version with an unchanged model was committed. The box kept serving, but after a boot without coverage it served nothing.

**Cause.** A hard link needs no space, so the install reached `selection.json`, which a failed write of the model used to prevent. That write failed, and the old file was
[deleted](bug-old-read-only-floor.md). The floor could not rise either, and the old selection could not be written again. Only it proves that the floor's version may be served.

**Fix.** A selection that cannot be replaced stays until the floor has risen, and the swap waits for it. Without a floor it is still deleted, since such a box boots only with coverage.

**Test.** `test_link_on_a_full_disk_leaves_a_version_for_a_boot_without_coverage`.
