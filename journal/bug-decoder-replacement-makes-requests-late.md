# A decoder's replacement made requests late

**Found by** an independent check of a box's request history (a model).

**Symptom.** When a decoder of a two-core box was killed 60 ms into a surge, 2 to 9 admitted requests got 504, in 5 of 30 surges.

**Cause.** The new interpreter's imports took about 0.3 s of a core as an equal of the workers, which admission had not planned for.

**Fix.** The imports run in a thread that is 10 levels nicer. The whole process could not lower its niceness again without privilege, and at idle priority an overload would prevent its start.

**Measured.** On three cores, three runs of 30 surges had 0, 1 and 5 late requests. The old code had 16 there, all in one surge, so these runs are weak evidence.

**Limit.** The interpreter's own start, about 35 ms, still competes, and the failed batch is decoded again.

**Test.** `test_replacement_decoder_imports_at_a_lower_priority_than_it_decodes`.
