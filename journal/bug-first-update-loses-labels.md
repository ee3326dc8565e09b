# A failed first update lost every label at the next start

**Found by.** An independent test of labels and a box's boot (a model).

**Symptom.** After a full disk or a kill at a box's first update, none of its 300 labels counted or was reported.

**Cause.** The position file was deleted before the header was written, and a box with neither took its whole log as used.

**Fix.** With no record, no label is used. The file only decides whether the box warns, and is deleted after the header is
durable.

**Cost.** A box that loses both of its update files trains on its whole log again, and says so.

**Test.** `tests/box/agent/test_label_faults.py`: `fail_first_update`.
