# A surge evicted frames before their labels came

**Found by.** An independent test of the box (a model).

**Symptom.** At 900 frames a second, labels that were 10 s late were `unknown`.

**Cause.** The default size held 25 s of a surge of 250 frames a second, although `label_timeout_s` is 120 s.

**Fix.** It holds those 120 s. The limit of 256 MiB stays, so large frames still last less.

**Cost.** A surging box of the reference model uses up to 45 MiB for them, not 16.

**Test.** `test_the_default_size_keeps_a_surge_of_small_frames_for_late_labels`.
