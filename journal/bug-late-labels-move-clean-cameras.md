# Late labels of an ended drift moved clean cameras to its variant

**Found by** an independent test of the clients (a model).

**How it showed.** A night's labels arrived 60 s late, in daylight. The boxes founded a variant and stayed on it, and
day frames went from 15% to over 40% wrong.

**Cause.** Every label was taken as evidence about the present. The move erased the camera's stable signature, and the
day's frames became the variant's.

**Fix.** A camera keeps the statistics of the labelled frames behind a suspected drift. If they are far from its
latest frames, and those are near the stable model's signature, the drift has ended. The variant is still founded, but
gets the labelled frames' signature, so the next frames return the camera and the next night finds the variant.
Further labels of that drift raise no alarm. We rejected the frames' age as the test, since labels of a lasting drift
can be late too.

**Cost.** The variant answers for about a second after the founding.

**Tests.** `tests/learning/test_selection.py::test_late_labels_of_an_ended_drift_found_a_variant_for_its_return`. That
file's labels now carry frames like their camera's.
