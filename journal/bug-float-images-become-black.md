# Float images with a maximum just above 1 became black

**Found by.** Independent test of models and publishing (a model).

**Symptom.** After an antialiased resize, an archive's maximum was 1.0000001. Every pixel became 0 or 1 of 255. The
gate's rows had the same damage, so `up` printed 100% for a model that served at chance.

**Cause.** An exact comparison with 1 chose between the two ranges.

**Fix.** A value may leave either range by less than half a level, which rounding removes. Fractional images between the
ranges, or rows of both ranges in one file, are refused.

**Cost.** A float archive from 0 to 255 with fractions and an almost black row must be saved as uint8.

**Test.** `test_rounding_errors_do_not_change_the_range_of_float_images` and the next two in
tests/learning/test_ambiguous_datasets.py.
