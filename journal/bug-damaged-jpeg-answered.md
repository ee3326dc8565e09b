# A JPEG without most of its pixel data got an answer

**Found by.** An independent test of the box's clients (a model).

**Symptom.** 40 of 40 files that were cut but kept their end marker got 200, and their labels were accepted.
Datasets read such files too.

**Cause.** libjpeg reports missing data as a warning and fills in the pixels, and Pillow discards its
warnings.

**Fix.** simplejpeg decodes every JPEG and stops at the first warning. Harmless flaws of the header also cause
warnings (padding, an unknown JFIF version, wrong parameters of a baseline scan), so they are corrected first;
ignoring those warnings would hide the damage after them. JPEG has no checksum, so a changed bit that still
decodes cannot be detected.

**Cost.** A new dependency. The pixels equal Pillow's. In one run on a busy machine, 320x180 to 96 px took
0.72 ms against 0.73, and 1920x1080 to 224 px 5.7 ms against 5.1. Files with stray bytes inside their scan
data, or with a subsampling that TurboJPEG does not know (such as 3x1), are rejected, except for
[the padding of cameras](bug-padded-jpeg-rejected.md).

**Test.** `tests/learning/test_jpeg.py`: `test_file_that_lacks_pixel_data_is_rejected`.
