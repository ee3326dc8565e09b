# `gate-data` always failed if its replication outlasted a round

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** With 39 MB, links of 5 MB/s and rounds of 5 s, the command failed after 130 s and 798 MB of traffic between the replicas.

**Cause.** A decided round fails the command's swap and prunes that round's blobs, so every attempt sent the data again. A published model's base had the same fault.

**Fix.** A repeated attempt stores datasets and bases under a later round, by four times the rounds that the command has taken. The next attempt does not send them again.

**Cost.** Such data is sent twice. If the command fails, it stays on the disks until that later round is decided.

**Test.** `test_gate_data_takes_effect_although_each_transfer_outlasts_a_round`.
