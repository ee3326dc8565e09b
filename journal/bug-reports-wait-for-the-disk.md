# A hung disk silenced a box that still served

**Found by.** An independent reading of the code and the journal (a model).

**Symptom.** The box stopped reporting within two commits, and logged nothing.

**Cause.** The reporter awaited the witness's write, and the tick awaited the traffic file and wrote the swap log itself.

**Fix.** Tasks of their own write the first two, and a thread the third. A call that takes 30 s logs `disk_stalled`, and an
update's write ends after a period.

**Cost.** One more thread in the agent, which wakes once a tick.

**Test.** `test_box_reports_while_its_disk_hangs`
