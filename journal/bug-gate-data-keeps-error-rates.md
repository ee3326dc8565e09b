# Boxes kept the old error rates after new gate data

**Found by** an independent test of open leads (a model).

**How it showed.** Three rounds after `gate-data`, with no commit, boxes were still offered the old rates.

**Cause.** A replica measured the stable model only if it had no reference at all.

**Fix.** It also measures when the gate's data has changed, and offers that result in place of a reference with
another data digest.

**Cost.** One pass over the new data on every replica.

**Tests.** `tests/coordinator/api/test_publishing.py::test_boxes_get_the_error_rates_of_new_gate_data_with_no_commit`.
