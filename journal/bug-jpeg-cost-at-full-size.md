# A tiny JPEG blocked the device for 300 ms

**Found by.** An independent test of the box's clients (a model).

**Symptom.** A 120-byte lossless file that declared 8K pixels made 3% of another client's requests late.

**Cause.** The predicted cost assumed decoding at 1/8 scale. A lossless file cannot be reduced, and neither
can a long strip: 170x60000 pixels took 73 ms against a prediction of 18.

**Fix.** Lossless requests get 400, and the prediction adds 8 ns for each pixel that is left after the
reduction.

**Cost.** Ordinary frames are predicted a little higher, so an overloaded box refuses them slightly earlier.

**Test.** `tests/learning/test_jpeg.py`: `test_file_that_cannot_be_reduced_is_predicted_at_its_full_size`.
