# A replica with no quorum served a revoked credential

**Found by.** A review of the project's journal and documents (a model).

**Symptom.** A replica that was cut off kept serving models, the list of boxes and the figures to a credential
that the majority had revoked.

**Cause.** Its cache of generations never expired, and the status and monitoring routes ignored a failed check.

**Fix.** The cache expires after 5 s. Without it, `/v1/status` and `/metrics` give only the replica's health,
and every other route 503. A replica that is cut off cannot tell a valid credential from a revoked one, so
serving the figures to one means serving them to both. Figures that need no credential are served as before.

**Cost.** After 5 s with no quorum, valid credentials get no downloads, warnings or fleet-wide figures from that
replica either. The alerts about replicas and blocked rounds still work.

**Test.** `tests/coordinator/api/test_unconfirmed_credentials.py`.
