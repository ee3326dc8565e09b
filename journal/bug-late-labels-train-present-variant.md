# Late labels of another drift trained the present drift's variant

**Found by** an independent test of labels and the box's storage (a model).

**Symptom.** On a dark box, 95 of 100 late labels of a night with lamps were used up by the dark variant.

**Cause.** The label filter keeps a frame that is nearest to the present drift, however far that is, and a drifted box forgot all ended drifts.

**Fix.** A drifted box adds to the filter up to eight conditions of labels that are far from every known one.

**Test.** `test_late_labels_of_an_unknown_drift_stay_out_of_the_present_drift_s_variant`.

**Cost.** The list is in memory. If the agent and the trainer both restart before the box's next counted update, such labels can still be trained on.
