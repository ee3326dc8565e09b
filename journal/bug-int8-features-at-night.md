# At night, INT8 features were over 20% from float32's

**Found by** an independent test of models and learning (a model).

**Symptom.** At a tenth of the brightness, ResNet-18's features differed by 27%, and those of the night's variant by 37%.

**Cause.** The limit was checked down to 30% of the brightness.

**Fix.** It is also checked at 10%, so two more of ResNet-18's 20 layers stay in float32. Version 1 went from 26% to 15%, and an aligned variant from 39% to 17%. That variant's right answers rose from 47.0% to 50.8%, against 50.2% in float32.

**Test.** `test_stated_feature_error_covers_a_tenth_of_the_brightness`.

**Cost.** A row of 64 px takes about 0.33 of float32's time, in place of 0.27, on busy cores. A model file keeps its ranges until `fit --precision` measures them again. No variant is measured in INT8.
