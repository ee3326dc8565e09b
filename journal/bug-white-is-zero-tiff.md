# A 16-bit TIFF in which zero is white was read as its negative

**Found by** an independent test of connectors (a model).

**Symptom.** A brightness of 0.30 was read as 0.70, with no error.

**Cause.** Pillow applies the tag `PhotometricInterpretation` only up to 8 bits.

**Fix.** The reader inverts such a file.

**Test.** `test_16_bit_tiff_states_whether_zero_is_white`.
