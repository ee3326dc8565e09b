# A drift's first updates had the weight of one label

**Found by** a developer (a model), in the records of a simulation of 220 boxes.

**Symptom.** Over half of a first round's updates counted one label or none, often of another task. Fifty of them had the noise of 7 or 8 equal ones.

**Cause.** Up to 40 of the newest labels stay unused for a drift's remaining epochs, and the weight covered only the older ones. A surging box has about 40 in all.
The close also took those counts for the labels that were trained on, and shortened the step of a few founders. The steps themselves did draw the drift's labels: 13 of 18.

**Fix.** The weight covers every label that preceded the last step, and the close estimates the drawn labels from the steps. The same labels are used up as before.
Those that wait have a weight in two updates.

**Test.** `tests/learning/test_founding_round.py`. [The gain](founding-update.md) is small by itself.
