# A camera at night can join the variant of fog

**Found by** an independent test of learning (a model).

**Symptom.** Night began on three real boxes and bright fog on three others, both with 22% of the day's contrast. The model was a convolutional network that trains scales. The two drifts founded separate variants in all six runs.
In three of them, one or two boxes that had not yet founded their own joined the other drift's, for up to 13 s, until the next round gave them one. One was right on 24% of 249 frames, against 47% for version 1.
That run was of a build from before the changes to [the first steps](first-steps-of-a-drift.md).

**Cause.** The gate's frames vary much in brightness and little in contrast, so the loss of contrast makes up most of both signatures. Each was 31 from the gate's mean, and they were 7.4 apart.
The radius of a signature is 17% of that distance, widened for the noise of a short view, and 11 to 18% of the night's views of 8 to 32 frames fell within that of fog. None of 64 frames did.
A camera that has joined stays within a larger radius.

**Open.** A smaller radius would divide one drift among several variants. Joining only on a longer view, where the noise decides, was not tried.

**Test.** `tests/known_issues/test_similar_signatures.py`.
