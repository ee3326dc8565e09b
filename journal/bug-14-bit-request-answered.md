# A 14-bit frame was answered at a quarter of its brightness

**Found by.** An independent test of the box (a model).

**Symptom.** A white frame of a 14-bit camera was read as level 63.

**Cause.** It has the bytes of a dark 16-bit frame, so no reading is right for both.

**Fix.** The request gets 400 with the cause, as for 10 and 12 bits.

**Cost.** A dark frame of a 16-bit camera must be sent with 8 bits, which are all that the model uses.

**Test.** `test_14_bit_values_in_a_single_16_bit_image_are_an_error`.
