# An upgrade keeps three kinds of faulty state that 0.2.0 stored

**Found by.** The project's own journal.

**Symptom.** A gate whose numeric class names were read as indices measures the wrong accuracy. INT8 ranges saturate in
light that their calibration lacked. Weights that were trained with a temperature of 2 give overconfident probabilities.

**Cause.** 0.3.0 fixed the code that writes each of these, and not what was already stored.

**Not fixed.** In each case the stored bytes lack what a repair needs.

| State | Why an upgrade cannot repair it | What does |
| --- | --- | --- |
| Gate classes | For the classes `1`, `2` and `3+`, 0.2.0's reader gives the indices 1 and 2 both for the labels `1`, `2`, which is wrong, and for `2`, `3+`, which is right. The two gate files are byte for byte equal, and the fleet does not keep the CSV file | `mirabel gate-data` with the original file |
| INT8 ranges | Any other ranges change the answers of a committed version, which an upgrade promises not to do. Widening them at load was tried on the tests' small convolutional network. Eight times the width lowers the features' error from 55% to 7% if the calibration was dark, and raises it from 2% to 7% if it was not. Twice the width gains nothing in the dark case | `export`, `fit --precision auto` and `publish` |
| Weights | A file does not say which release trained it, or how much. Halving the logits was tried, with labels that are 75% right. It undoes the temperature's doubling (0.87 to 0.77), and takes a model that was never affected from 0.77 to 0.66 | Training: five rounds of 300 labels on one box, at the test's learning rate, gave 0.79 |

Fitting a temperature on the gate's data was tried too. With 500 labels as noisy as the fleet's, it took the confidence from 0.87 to 0.69, where 0.75 is right. With clean labels, as a curated gate
has, it chose the highest temperature offered, and the confidence rose to 1.00. No rule on the file can work either: the doubled heads are exactly a sound model of labels that are 87% right.

**Test.** tests/known_issues/test_state_of_0_2_0.py shows all three, and is expected to fail.
