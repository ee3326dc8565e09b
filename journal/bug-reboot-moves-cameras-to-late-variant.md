# A restart gave normal cameras the variant of late labels

**Found by** an independent test of labels and the box's storage (a model).

**Symptom.** A box that was training an ended drift's variant restarted, and answered normal frames with it for 2.5 to 5.6 s.

**Cause.** The stored selection left the variant no task, and an empty set was replaced by all of its tasks.

**Fix.** A selection in which the stable model answers every route stays empty.

**Test.** `test_reboot_during_training_on_late_labels_moves_no_camera`.

**Cost.** None.
