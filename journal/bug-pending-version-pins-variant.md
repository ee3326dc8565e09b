# A box that could not install a version kept the night's variant by day

**Found by** an independent test of clients and connectors (a model).

**Symptom.** With a low budget or a full disk, the night's variant answered daylight: 46 to 52% right, against 99%.

**Cause.** A camera changed its model only in the loop that fetches, which was busy with the newer version.

**Fix.** A camera leaves the variant as soon as its evidence ends, and a task of its own announces that. A box with a variant of scales always holds that version's stable model.

**Test.** `test_camera_leaves_its_variant_while_a_download_hangs`.

**Cost.** One more small download for each version on such a box, and one more file on its disk. A whole model's box holds the stable model only if a camera needs it, or it switched in that version.
