# A lossless JPEG killed a box that had Pillow before 13

**Found by.** An independent test of the box's clients (a model).

**Symptom.** One valid 29 kB file aborted the server with a corrupt heap. The locked Pillow was not affected,
so no test saw it.

**Cause.** `draft` sized its buffer for a reduced image, and libjpeg does not reduce a lossless one.

**Fix.** A request's JPEG must be baseline or progressive. A dataset's lossless file is decoded at full size,
nothing calls `draft`, and the lower bound of Pillow is 13.1.

**Cost.** Lossless and arithmetic-coded JPEG requests get 400.

**Test.** `tests/learning/test_jpeg.py`:
`test_lossless_file_is_rejected_before_admission_and_read_in_a_dataset`.
