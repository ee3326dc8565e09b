# An outage of all reports swung the task weights

**Found by.** A reading of the journal against the code (a model)

**Symptom.** After 90 s with no report, the weights of 20 boxes moved by up to 0.36, as the boxes expired and as they
returned.

**Cause.** Each box's demand expired 90 s after its own last report, so the controller followed the last few to expire,
and then the first few to return.

**Fix.** `ExpiryClock` stops while no box reports: a gap counts as at most 15 s, which leaves the others about a minute
to return after the first. That alone still swung one seed of six by 0.12, after an outage of 400 s: the first box's 400
s of labels outweighed the error's window. So a report adds at most `error_window_s` of its counts. Then 6 of 60 seeds
still moved by 0.05 to 0.09, since the window had decayed to 300 labels meanwhile. It now decays by the same clock, and
all 60 stay within 0.05. The cost is that a fleet which was parked whole starts with its last boxes' demand for up to 75
s.

**Test.** `tests/coordinator/monitoring/test_demand_expiry.py`, of whose six seeds four failed, and
`test_task_weights_hold_through_an_outage_of_every_report`.
