# A box at its monthly budget never installed a published model

**Found by** an independent test of clients and connectors (a model).

**Symptom.** After four times the model's size had accrued, the box still served version 1.

**Cause.** Reports and uploads spent all but one or two small model files, so the balance never reached the size of the base file.

**Fix.** While a base file waits, they may spend only a tenth of what accrues. Stopping them was rejected, since the box would not hear of a rollback.

**Test.** `test_reports_leave_most_of_what_accrues_to_a_waiting_download`.

**Cost.** The box reports less often meanwhile. The savings end with the month, so a model of over nine tenths of the budget may never be installed.
