# A black 16-bit colour PNG was refused

**Found by** an independent test of the clients (a model).

**Symptom.** A covered lens got 400, "as from a 10-bit to 14-bit camera".

**Cause.** Pillow keeps only the high bytes of colour pixels, so the peak was rounded up, and was never 0.

**Fix.** An image whose high bytes are all 0 counts as black.

**Test.** `test_black_16_bit_colour_png_is_accepted`.

**Cost.** A colour image with no value above 255 of 65,535 is answered as black.
