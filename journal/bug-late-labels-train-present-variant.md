# Late labels of another drift trained the present drift's variant

**Found by** an independent test of labels and the box's storage (a model).

**Symptom.** On a dark box, 95 of 100 late labels of a night with lamps were used up by the dark variant.

**Cause.** The label filter keeps a frame that is nearest to the present drift, however far that is, and a drifted box forgot all ended drifts.

**Fix.** A drifted box adds to the filter up to eight conditions of labels that are far from every known one.

**Test.** `test_late_labels_of_an_unknown_drift_stay_out_of_the_present_drift_s_variant`.

**After a restart.** The list is in memory, so a restart of the agent and the trainer trained on such labels after all. An agent that starts on a variant now
rebuilds it from the log's unused labels, and sends no job until then: `test_late_labels_stay_out_of_the_present_variant_after_a_reboot`.

**Cost.** One read of the unused labels before the first job.
