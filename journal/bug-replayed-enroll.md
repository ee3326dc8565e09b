# A replayed `enroll` returned the current credential

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** The holder of the operator's credential got a box's credential without replacing it, so nothing
showed that the box had to be revoked.

**Cause.** A request with the last command's id counted as a retry, and the generation, which anyone can read,
held that id.

**Fix.** The generation holds an HMAC of the action and the id. A plain hash would not do, since 40 bits can be
searched.

**Cost.** A retry that moves between a 0.3.0 replica and a newer one after its first attempt succeeded gets 409,
and the command must be repeated.

**Test.** `tests/coordinator/api/test_command_lifetime.py`:
`test_stored_generation_does_not_replay_an_enrollment`.
