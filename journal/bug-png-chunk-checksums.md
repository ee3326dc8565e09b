# A PNG with a damaged palette or orientation got an answer

**Found by** an independent test of the clients (a model).

**Symptom.** One flipped bit in the type of `PLTE`, or in `eXIf`, gave 200 with other probabilities.

**Cause.** The box drops unknown chunks and reads the orientation itself, so no decoder saw those checksums.

**Fix.** It verifies every chunk of up to 64 KiB that holds no pixels.

**Test.** `test_png_with_a_damaged_chunk_that_changes_its_pixels_is_refused`.

**Cost.** A CRC-32 of the metadata. A file with a damaged comment is refused too.
