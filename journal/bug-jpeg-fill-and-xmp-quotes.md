# Two valid forms of JPEG were refused or misread

**Found by.** An independent test of the box's clients (a model).

**Symptom.** A request with 700 fill bytes before a marker got 400. An XMP orientation in single quotes was
ignored, in datasets too, so the frame was answered upside down.

**Cause.** The search for a marker covered 512 bytes. The orientation was found with Pillow's pattern, which
expects double quotes.

**Fix.** A header may have 64 KiB of padding in all, which is less work at worst than 512 bytes before each of
256 segments. Requests and datasets share one pattern that allows either quote and spaces. A TIFF keeps
Pillow's reading.

**Cost.** None.

**Test.** The last two tests of `tests/learning/test_jpeg.py`.
