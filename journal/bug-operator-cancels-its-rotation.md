# A stolen operator's credential blocked its own rotation

**Found by:** An independent test of access control (a model).

**How it showed:** While the holder repeated a cancellation, 10 of 10 runs of `rotate operator`
failed, and nothing was logged.

**Cause:** A cancellation rewrites the key whose revision is the rotation's precondition, and the
operator's role could send one for itself.

**Fix:** Only a replica's credential cancels that command, as only it can send one. Cancellations
are logged.

**Cost:** A command of 0.5.0 cannot resolve an interrupted `rotate operator`, and warns instead.

**Test:**
`tests/coordinator/api/test_replaced_credentials.py::test_operator_cannot_cancel_its_rotation_or_renew_a_lease_after_it`
