# 14-bit images were read at a quarter of their brightness

**Found by.** An independent test of suspected faults (a model).

**Symptom.** `convert-dataset` gave a brightest pixel of 63, with no message.

**Cause.** Each 16-bit image was judged alone, and one with values below 16,384 may simply be dark.

**Fix.** A dataset is refused if none of its 16-bit images exceeds that. A request has one frame, which cannot be told
from a dark one, so requests are unchanged.

**Cost.** A 16-bit dataset of only dark frames must be saved with 8 bits.

**Test.** `test_a_dataset_whose_16_bit_images_all_have_14_bits_is_refused` in tests/learning/test_ambiguous_datasets.py.
