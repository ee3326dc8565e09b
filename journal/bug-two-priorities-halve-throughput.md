# Two priorities halve an overloaded box's answers

**Found by** independent tests of the request history and of the clients (models).

**Symptom.** After one request of priority 5, an overloaded metered box answered 130 requests/s in place of 317, for 10 s. A native one sent 504 to 11% of those that it had admitted.

**Cause.** Every request above the lowest recent priority skipped the overload's slack and the guard. The queue then filled to the deadline, and no request could join a batch.

**Fix.** [One rule for every priority](one-admission-rule.md). The box answers 318/s, and none is late.

**Tests.** `test_overloaded_box_keeps_its_throughput_with_two_priorities`, `test_overload_by_a_random_mix_keeps_80_percent_of_the_peak`.
