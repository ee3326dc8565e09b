# One refused request costs half of the answers for 10 s

**Found by** independent tests of the request history and of the clients (models).

**Symptom.** After a refused request of priority 1, with 64 rows or a timeout of 5 ms, a box answered 80 to 119 of 250 requests/s.

**Cause.** The request was recorded before admission. Its timeout limited batches to one row, and its size set the reserve of all others.

**Fix.** Only admitted requests set either, and one that no idle device could answer is not even counted as load. An admitted one could do the same harm, so batches
have a floor and the reserve has a cap. The box answers all 250.

**Tests.** `test_requests_that_no_idle_device_could_answer_change_no_other_outcome`, `test_request_that_an_overload_refuses_changes_no_other_outcome`, `test_one_unusual_answer_leaves_80_percent_of_the_peak`.
