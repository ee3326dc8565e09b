# A command was not recorded if the fleet failed just after it

**Found by.** The developer of the restore's records (a model).

**Symptom.** `revoke`, `enroll`, `tag` or `publish` succeeded with a warning, and a restore lacked the change.

**Cause.** The client read its record in a second request.

**Fix.** The command's own reply has the record. Only a replica of 0.3.0 still needs the second request.

**Cost.** A query parameter, `record=true`.

**Test.** `test_command_is_recorded_although_the_fleet_fails_after_its_reply`.
