# With no gate data, labels of one class collapsed a whole model

**Found by** an independent test of the [class prior](bug-one-class-labels.md) (a model).

**Symptom.** One round took a small model from 9% to 76% wrong.

**Cause.** The prior needs the gate's class mix, and did nothing without it.

**Fix.** A classification is assumed to have equal shares. That alone would unlearn a real imbalance that version 1 knows. So the box keeps the likelihood of its recent labels with and without
the correction, and if the model's own outputs fit better, it only masks the classes with no label. Counts, flags and detections have no natural reference, so they only give no gradient while all of their labels are equal.

With 100, 97, 90, 80 and 70% of one class, that model now ends at 9.2, 7.9, 9.2, 8.8 and 9.4% wrong, from 9.2%.

**Tests.** `tests/learning/test_class_prior.py`: the three with no gate data, and `test_model_that_trains_whole_keeps_the_classes_that_a_box_rarely_sees`.

**Limit.** With no gate data, a count or a set of flags that is nearly constant still moves the model toward that value.
