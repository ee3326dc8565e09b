# The runbook's change of the replica count lost versions

**Found by.** An independent test of the fixes of the operator's tools (a model).

**Symptom.** Under traffic, two of three changes lost the versions that were committed after the backup.

**Cause.** The steps did not freeze the fleet. They also did not say to stop the removed replicas, or to deploy
the boxes.

**Fix.** They now do.

**Cost.** No round commits during the change.

**Test.** None in the suite, since only the runbook changed. The steps were run from 3 replicas to 5, 1 and 3.
